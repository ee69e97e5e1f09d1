#include "http/client.h"

#include <sys/resource.h>

#include <deque>
#include <mutex>

#include "common/clock.h"
#include "common/config.h"
#include "http/connection.h"

namespace fta::http {

// Thread-safe.
class ConnectionPool {
 public:
  explicit ConnectionPool(ClientOptions options) : options_(std::move(options)) {}

  const ClientOptions& get_options() const { return options_; }

  std::string get_bearer_token() {
    const std::lock_guard lock(mutex_);
    return bearer_token_;
  }

  void set_bearer_token(std::string token) {
    const std::lock_guard lock(mutex_);
    bearer_token_ = std::move(token);
  }

  // Returns the most recently used connection that is still open, or nullptr.
  std::unique_ptr<Connection> take_connection(const Url& url) {
    while (true) {
      std::unique_lock lock(mutex_);
      const auto found = idle_connections_.find(get_origin(url));
      if (found == idle_connections_.end() || found->second.empty()) return nullptr;
      IdleConnection idle = std::move(found->second.back());
      found->second.pop_back();
      --idle_count_;
      lock.unlock();
      if (idle.is_usable()) return std::move(idle.connection);
    }
  }

  void return_connection(const Url& url, std::unique_ptr<Connection> connection) {
    const double now_s = get_monotonic_s();
    const std::lock_guard lock(mutex_);
    if (idle_count_ >= max_idle_count_) return;
    auto& connections = idle_connections_[get_origin(url)];
    connections.push_back({std::move(connection), now_s + kMaxIdleS});
    if (connections.size() > options_.max_idle_connections_per_host) {
      connections.pop_front();
    } else {
      ++idle_count_;
    }
    if (!sweeper_.joinable()) {
      sweeper_ = run_periodically(kSweepIntervalS, [this](const std::stop_token&) { close_unusable_connections(); });
    }
  }

  Result<std::unique_ptr<Connection>> create_connection(const Url& url, double timeout_s, const std::stop_token& stop) {
    auto socket = FTA_TRY(Socket::connect(url.host, url.port, std::min(timeout_s, options_.connect_timeout_s), stop));
    if (options_.silence_timeout_s) socket->set_silence_timeout(*options_.silence_timeout_s);
    if (url.is_tls) {
      std::call_once(tls_once_, [&] { tls_context_ = create_client_tls_context(options_.tls_ca_file); });
      socket->set_timeout(timeout_s);
      FTA_TRY(socket->start_tls(FTA_TRY(tls_context_), url.host));
    }
    return std::make_unique<Connection>(std::move(socket));
  }

 private:
  // Below the server's default idle timeout, so that a request rarely races with the server's close.
  static constexpr double kMaxIdleS = 20;
  static constexpr double kSweepIntervalS = 2;

  using Origin = std::tuple<bool, std::string, int>;
  struct IdleConnection {
    std::unique_ptr<Connection> connection;
    double expiry_s = 0;

    bool is_usable() const { return get_monotonic_s() < expiry_s && !connection->get_socket().is_readable(); }
  };

  // Leaves most descriptors to files and to the requests in progress.
  static size_t get_max_idle_count() {
    rlimit limit{};
    FTA_CHECK(::getrlimit(RLIMIT_NOFILE, &limit) == 0);
    return limit.rlim_cur / 4;
  }

  static Origin get_origin(const Url& url) { return {url.is_tls, url.host, url.port}; }

  // Without it, a connection that the server has closed would stay in CLOSE_WAIT until the next request to that server.
  void close_unusable_connections() {
    const std::lock_guard lock(mutex_);
    for (auto& entry : idle_connections_)
      idle_count_ -= std::erase_if(entry.second, std::not_fn(&IdleConnection::is_usable));
    std::erase_if(idle_connections_, [](const auto& entry) { return entry.second.empty(); });
  }

  const ClientOptions options_;
  std::once_flag tls_once_;
  Result<TlsContext> tls_context_;
  std::mutex mutex_;
  std::string bearer_token_ = options_.bearer_token;
  std::map<Origin, std::deque<IdleConnection>> idle_connections_;
  const size_t max_idle_count_ = get_max_idle_count();
  size_t idle_count_ = 0;
  std::jthread sweeper_;  // Starts with the first idle connection.
};

namespace {

struct UploadOptions {
  std::optional<int64_t> content_length;
  bool expects_continue = false;
};

class PooledStream final : public Stream {
 public:
  // Without `upload`, request.body is the whole body, and `request` must stay alive until the head has been read.
  static Result<std::unique_ptr<Stream>> open(std::shared_ptr<ConnectionPool> pool, const ClientRequest& request,
                                              std::optional<UploadOptions> upload) {
    const auto is_letter = [](char character) { return character >= 'A' && character <= 'Z'; };
    if (request.method.empty() || !std::ranges::all_of(request.method, is_letter)) {
      return make_error(ErrorCode::invalid_argument, "invalid method '{}'", encode_component(request.method));
    }
    if (request.stop.stop_requested()) return make_error(ErrorCode::cancelled, "the request was cancelled");
    Url url = FTA_TRY(parse_url(request.url));
    auto stream = std::make_unique<PooledStream>(std::move(pool), request, std::move(url), upload);
    stream->connection_ = stream->pool_->take_connection(stream->url_);
    const bool is_idempotent = (request.method != "POST" && request.method != "MOVE" && request.method != "COPY") ||
                               request.headers.find("Idempotency-Key");
    stream->can_resend_ = stream->connection_ != nullptr && is_idempotent;
    FTA_TRY(stream->send_request());
    return stream;
  }

  PooledStream(std::shared_ptr<ConnectionPool> pool, const ClientRequest& request, Url url,
               std::optional<UploadOptions> upload)
      : pool_(std::move(pool)),
        url_(std::move(url)),
        method_(request.method),
        headers_(request.headers),
        body_(request.body),
        upload_(upload),
        stop_(request.stop),
        timeout_s_(request.io_timeout_s.value_or(pool_->get_options().io_timeout_s)),
        is_continue_pending_(upload && upload->expects_continue) {
    const std::string token = pool_->get_bearer_token();
    if (!token.empty() && !headers_.find("Authorization")) headers_.add("Authorization", "Bearer " + token);
  }

  ~PooledStream() override {
    if (!is_request_complete_ || !is_keep_alive_ || connection_->get_unread_bytes() != 0) return;
    connection_->get_socket().set_stop_token({});
    if (stop_.stop_requested() || connection_->has_buffered_input()) return;
    pool_->return_connection(url_, std::move(connection_));
  }

  Result<bool> await_continue() override {
    while (is_continue_pending_ && !has_head_) FTA_TRY(read_next_head());
    return !has_head_;
  }

  Result<bool> await_continue_for(double max_wait_s) override {
    if (!is_continue_pending_) return await_continue();
    const Status input = await_input_for(max_wait_s);
    if (input) return await_continue();
    if (input.error().code == ErrorCode::timeout) return true;
    FTA_TRY(can_resend_ && input.error().code == ErrorCode::unavailable ? resend_request() : input);
    return await_continue_for(max_wait_s);
  }

  Result<bool> poll_response() override {
    while (!has_head_ && await_input_for(0.001)) FTA_TRY(read_next_head());
    return has_head_;
  }

  Status write(std::span<const std::string_view> parts) override {
    FTA_TRY(begin_write());
    return connection_->write_body(parts);
  }

  bool has_server_closed() const override { return connection_->get_socket().is_peer_closed(); }

  Status finish_request() override {
    FTA_TRY(begin_write());
    FTA_TRY(connection_->finish_message());
    is_request_complete_ = true;
    return {};
  }

  Status read_head() override {
    while (!has_head_) FTA_TRY(read_next_head());
    return {};
  }

  const Response& get_head() const override { return head_; }
  std::optional<int64_t> get_content_length() const override { return content_length_; }

  std::optional<int64_t> get_unread_bytes() const override { return connection_->get_unread_bytes(); }
  const Headers& get_trailers() const override { return connection_->get_trailers(); }

  Result<size_t> read_some(std::span<char> buffer) override {
    FTA_TRY(read_head());
    return connection_->read_body(buffer);
  }

  void set_io_timeout(double timeout_s) override { connection_->get_socket().set_timeout(timeout_s_ = timeout_s); }

 private:
  Status await_input_for(double max_wait_s) {
    connection_->get_socket().set_timeout(max_wait_s);
    Status input = connection_->await_input();
    connection_->get_socket().set_timeout(timeout_s_);
    return input;
  }

  Status begin_write() {
    can_resend_ = false;
    if (is_request_complete_) return make_error(ErrorCode::internal, "the request body has already ended");
    return {};
  }

  // Connects if necessary, and sends the head and any complete body.
  Status send_request() {
    if (!connection_) connection_ = FTA_TRY(pool_->create_connection(url_, timeout_s_, stop_));
    connection_->get_socket().set_timeout(timeout_s_);
    connection_->get_socket().set_stop_token(stop_);
    std::string start =
        fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\n{}", method_, url_.target, format_address(url_.host, url_.port),
                    is_continue_pending_ ? "Expect: 100-continue\r\n" : "");
    std::optional<int64_t> length = upload_ ? upload_->content_length : std::ssize(body_);
    const Framing framing = length ? Framing::content_length : Framing::chunked;
    if (length == 0 && (method_ == "GET" || method_ == "HEAD")) length.reset();
    FTA_TRY(connection_->begin_message(std::move(start), headers_, framing, length));

    Status status = upload_ ? connection_->flush() : connection_->write_body({&body_, 1});
    if (status && !upload_) status = connection_->finish_message();
    is_request_complete_ = status && !upload_;
    if (status || status.error().code != ErrorCode::unavailable) return status;
    // The server has closed the connection: read_next_head finds its refusal, resends the request, or fails.
    return upload_ && can_resend_ ? resend_request() : Status();
  }

  Status resend_request() {
    can_resend_ = false;
    auto connection = FTA_TRY(pool_->create_connection(url_, timeout_s_, stop_));
    connection_ = std::move(connection);
    return send_request();
  }

  // Reads one interim or final head.
  Status read_next_head() {
    if (Status status = connection_->await_input(); !status) {
      return can_resend_ && status.error().code == ErrorCode::unavailable ? resend_request() : status;
    }
    can_resend_ = false;
    Head head = FTA_TRY(connection_->read_response_head(method_ == "HEAD").map_error([&](const Error& error) {
      const bool is_malformed = error.code == ErrorCode::invalid_argument || error.code == ErrorCode::too_large;
      return is_malformed ? Error{ErrorCode::unavailable, fmt::format("{}: {}", url_.host, error.message)} : error;
    }));
    if (head.status == 100) is_continue_pending_ = false;
    if (head.status < 200) return {};
    has_head_ = true;
    is_keep_alive_ = head.is_keep_alive;
    content_length_ = head.content_length;
    head_ = {head.status, std::move(head.headers)};
    return {};
  }

  const std::shared_ptr<ConnectionPool> pool_;
  const Url url_;
  const std::string method_;
  Headers headers_;
  const std::string_view body_;
  const std::optional<UploadOptions> upload_;
  const std::stop_token stop_;
  double timeout_s_;
  std::unique_ptr<Connection> connection_;
  bool is_continue_pending_;
  bool can_resend_ = false;
  bool is_request_complete_ = false;
  bool has_head_ = false;
  bool is_keep_alive_ = false;
  Response head_;
  std::optional<int64_t> content_length_;
};

}  // namespace

Result<size_t> Stream::read(std::span<char> buffer) {
  return fill_buffer([this](auto part) { return read_some(part); }, buffer);
}

Result<size_t> Stream::read_batch(std::span<char> buffer) {
  return fill_buffer([this](auto part) { return read_some(part); }, buffer, kMaxBatchDelayS);
}

Result<Response> Stream::read_response(size_t max_bytes) {
  FTA_TRY(read_head());
  Response response = get_head();
  response.body = FTA_TRY(read_to_end([this](auto part) { return read_some(part); }, get_unread_bytes(), max_bytes));
  return response;
}

Client::Client(ClientOptions options) : pool_(std::make_shared<ConnectionPool>(std::move(options))) {}

void Client::set_bearer_token(std::string token) { pool_->set_bearer_token(std::move(token)); }

Result<Response> Client::send(const ClientRequest& request) const {
  return FTA_TRY(open_download(request))->read_response();
}

Result<std::unique_ptr<Stream>> Client::open_download(const ClientRequest& request) const {
  auto stream = FTA_TRY(PooledStream::open(pool_, request, {}));
  FTA_TRY(stream->read_head());
  return stream;
}

Result<std::unique_ptr<Stream>> Client::open_upload(const ClientRequest& request, std::optional<int64_t> content_length,
                                                    bool expect_continue) const {
  return PooledStream::open(pool_, request, UploadOptions{content_length, expect_continue});
}

}  // namespace fta::http
