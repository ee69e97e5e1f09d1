#include "http/exchange.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <strings.h>

#include "common/checksum.h"
#include "common/clock.h"
#include "http/digests.h"

namespace fta::http {
namespace {

// An unread body up to this size is discarded, and the connection is kept.
constexpr int64_t kMaxDiscardedBytes = 64 << 10;
constexpr int64_t kUnchargedBodyBytes = 64 << 10;
constexpr int64_t kUnchargedParsedBytes = 256 << 10;
constexpr int64_t kMinTrimmedBytes = 8 << 20;
constexpr double kLingerIdleTimeoutS = 2;
constexpr double kLingerTotalTimeoutS = 30;

class ConnectionExchange final : public Exchange {
 public:
  ConnectionExchange(Connection& connection, const ServerOptions& options, std::stop_token stop, MemoryBudgets& budgets)
      : connection_(connection),
        options_(options),
        stop_(std::move(stop)),
        buffered_charge_(budgets.buffered, kUnchargedBodyBytes),
        parsed_charge_(budgets.parsed, kUnchargedParsedBytes) {}

  Status set_request(Head head, bool allows_keep_alive) {
    is_http_1_1_ = head.is_http_1_1;
    is_keep_alive_ = head.is_keep_alive && allows_keep_alive;
    request_ = {.method = std::move(head.method),
                .target = std::move(head.target),
                .headers = std::move(head.headers),
                .content_length = head.content_length};
    const std::string expectation(request_.headers.get("Expect"));
    request_.expects_continue = is_http_1_1_ && strcasecmp(expectation.c_str(), "100-continue") == 0;
    is_continue_pending_ = request_.expects_continue;

    if (request_.target == "*") request_.target = "/";
    if (!request_.target.starts_with('/')) request_.target = FTA_TRY(parse_url(request_.target)).target;
    const std::string_view target = request_.target;
    if (target.find('#') != target.npos) return make_error(ErrorCode::invalid_argument, "the target has a fragment");
    const size_t query_offset = target.find('?');
    request_.path = FTA_TRY(decode_percent(target.substr(0, query_offset)));
    if (query_offset != target.npos) request_.query = FTA_TRY(parse_query(target.substr(query_offset + 1)));
    return {};
  }

  const Request& get_request() const override { return request_; }
  ExchangeRecord& get_record() override { return record_; }

  Status accept_body() override {
    if (!is_continue_pending_) return {};
    if (has_begun_response()) return make_error(ErrorCode::internal, "the response has replaced 100 Continue");
    is_continue_pending_ = false;
    return connection_.get_socket().write(std::array<std::string_view, 1>{"HTTP/1.1 100 Continue\r\n\r\n"});
  }

  Result<size_t> read_some(std::span<char> buffer) override {
    FTA_TRY(accept_body());
    auto size = connection_.read_body(buffer);
    if (!size) is_keep_alive_ = false;
    record_.received_bytes += static_cast<int64_t>(size.value_or(0));
    return size;
  }

  Status begin_response(int status, const Headers& headers, std::optional<int64_t> content_length) override {
    if (has_begun_response()) return make_error(ErrorCode::internal, "the response has already begun");
    // After a response in place of 100 Continue, it is unknown whether the body follows.
    const std::optional<int64_t> unread_bytes = connection_.get_unread_bytes();
    if (!unread_bytes || *unread_bytes > (is_continue_pending_ ? 0 : kMaxDiscardedBytes)) is_keep_alive_ = false;

    Framing framing = is_http_1_1_ ? Framing::chunked : Framing::connection_close;
    if (content_length) framing = Framing::content_length;
    if (status == 204 || status == 304) content_length.reset();
    if (status == 204 || status == 304 || request_.method == "HEAD") framing = Framing::discarded;
    std::string start = fmt::format("HTTP/1.1 {} {}\r\nDate: {}\r\n{}", status, get_reason_phrase(status),
                                    format_http_date(get_unix_time_s()), is_keep_alive_ ? "" : "Connection: close\r\n");
    FTA_TRY(connection_.begin_message(std::move(start), headers, framing, content_length));
    record_.status = status;
    return framing == Framing::chunked ? connection_.flush() : Status();
  }

  Status write(std::span<const std::string_view> parts) override {
    FTA_CHECK(has_begun_response());
    FTA_TRY(connection_.write_body(parts));
    if (request_.method == "HEAD") return {};
    for (const std::string_view part : parts) record_.sent_bytes += std::ssize(part);
    return {};
  }

  bool has_begun_response() const override { return record_.status != 0; }
  bool is_peer_closed() const override { return connection_.get_socket().is_peer_closed(); }
  std::stop_token get_stop_token() const override { return stop_; }
  void set_io_timeout(double timeout_s) override { connection_.get_socket().set_timeout(timeout_s); }
  void set_reader_liveness_check(std::function<bool()> is_alive) override {
    connection_.get_socket().set_reader_liveness_check(std::move(is_alive));
  }
  const Headers& get_trailers() const override { return connection_.get_trailers(); }

  // Completes or aborts the response after a handler returned `result`. Returns true if another request can follow.
  bool finish_response(Status result) {
    release_memory();
    if (result && !has_begun_response()) result = make_error(ErrorCode::internal, "the handler sent no response");
    if (!result) record_error(result.error());
    if (!result && !has_begun_response()) result = respond_with_error(result.error());
    if (!result) {
      static_cast<void>(connection_.flush());  // The client sees the head, and then the truncation.
      return false;
    }
    if (!connection_.finish_message()) return false;
    if (is_keep_alive_) {
      return connection_.get_unread_bytes() == 0 ||
             read_to_end([&](auto buffer) { return connection_.read_body(buffer); }, {}, kMaxDiscardedBytes);
    }
    drain_input();
    return false;
  }

 private:
  // Charging bytes as they arrive lets an idle sender hold nothing, and refusing instead of waiting cannot deadlock.
  Status charge_buffered_bytes(size_t byte_count) override {
    return buffered_charge_.add_bytes(byte_count) ? Status() : make_overload_error();
  }

  Status charge_parsed_bytes(size_t byte_count) override {
    if (parsed_charge_.add_bytes(byte_count)) return {};
    if (std::cmp_less_equal(parsed_charge_.get_used_bytes(), options_.max_parsed_body_bytes))
      return make_overload_error();
    return make_error(ErrorCode::too_large, "processing the body needs more than {} bytes of memory; send fewer items",
                      options_.max_parsed_body_bytes);
  }

  static Status make_overload_error() {
    return make_error(ErrorCode::unavailable, "the node is processing too many large request bodies");
  }

  void release_memory() {
    // glibc keeps freed memory in the arena of each thread, where the requests of other connections cannot use it.
    if (buffered_charge_.get_used_bytes() + parsed_charge_.get_used_bytes() >= kMinTrimmedBytes) ::malloc_trim(0);
    buffered_charge_.release_bytes();
    parsed_charge_.release_bytes();
  }

  void record_error(const Error& error) {
    record_.error = error.code;
    const auto level = get_http_status(error.code) == 500 ? spdlog::level::err : spdlog::level::debug;
    spdlog::log(level, "{} {} failed: {}", request_.method, request_.path, error.message);
  }

  // gfal-copy exits with status 0 when its upload gets 500 or 503, so a failed PUT or COPY gets 504 instead.
  Status respond_with_error(const Error& error) {
    const int status = get_http_status(error.code);
    const bool is_masked_by_client =
        (request_.method == "PUT" || request_.method == "COPY") && (status == 500 || status == 503);
    return send_response(make_problem_response(error, is_masked_by_client ? 504 : status));
  }

  // Closing with unread input resets the connection, and a client that is still sending would not see the response.
  void drain_input() {
    Socket& socket = connection_.get_socket();
    socket.shut_down_writing();
    if (connection_.get_unread_bytes() == 0) return;
    socket.set_timeout(kLingerIdleTimeoutS, kLingerTotalTimeoutS);
    std::vector<char> buffer(kMaxDiscardedBytes);
    while (socket.read_some(buffer).value_or(0) > 0) continue;
  }

  Connection& connection_;
  const ServerOptions& options_;
  std::stop_token stop_;
  MemoryCharge buffered_charge_;
  MemoryCharge parsed_charge_;
  Request request_;
  ExchangeRecord record_{.client_address = connection_.get_socket().get_peer_address()};
  bool is_http_1_1_ = true;
  bool is_keep_alive_ = false;
  bool is_continue_pending_ = false;
};

Status call_handler(const Handler& handler, Exchange& exchange) {
  try {
    return handler(exchange);
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::internal, "unexpected exception: {}", exception.what());
  }
}

Status reject_head(Exchange& exchange, const Error& error) {
  if (error.code == ErrorCode::too_large) return exchange.send_response(make_problem_response(error, 431));
  if (error.code == ErrorCode::timeout) return exchange.send_response(make_problem_response(error, 408));
  return tl::unexpected(error);
}

}  // namespace

Result<size_t> Exchange::read_batch(std::span<char> buffer) {
  return fill_buffer([this](auto part) { return read_some(part); }, buffer, kMaxBatchDelayS);
}

Result<std::string> Exchange::read_body(size_t max_bytes) {
  const auto read_part = [this](std::span<char> part) -> Result<size_t> {
    const size_t byte_count = FTA_TRY(read_some(part));
    FTA_TRY(charge_buffered_bytes(byte_count));
    return byte_count;
  };
  const IntegrityClaims claims = FTA_TRY(parse_integrity_claims(get_request().headers, MessageKind::request));
  std::string body = FTA_TRY(read_to_end(read_part, get_request().content_length, max_bytes));
  const IntegrityClaims trailer_claims = FTA_TRY(parse_trailer_claims(claims, get_trailers(), MessageKind::request));
  DigestVerifier verifier(claims);
  verifier.add_content(body);
  FTA_TRY(verifier.verify_content(compute_adler32(body), trailer_claims));
  FTA_TRY(check_credential());
  return body;
}

// One of the counted characters precedes each key and value, which the parser's stack, the tree and a struct then hold.
size_t Exchange::estimate_parsed_bytes(std::string_view json_text) {
  constexpr size_t kBytesPerValue = 128;
  constexpr size_t kTextCopyCount = 3;
  const size_t value_count = std::ranges::count_if(
      json_text, [](char byte) { return byte == '[' || byte == '{' || byte == ',' || byte == ':'; });
  return kBytesPerValue * value_count + kTextCopyCount * json_text.size();
}

Status Exchange::send_response(const Response& response) {
  FTA_TRY(begin_response(response.status, response.headers, static_cast<int64_t>(response.body.size())));
  return write(response.body);
}

bool serve_request(Connection& connection, const Handler& handler, const ServerOptions& options,
                   const std::stop_token& stop, bool allows_keep_alive, MemoryBudgets& budgets) {
  connection.get_socket().set_timeout(options.idle_timeout_s);
  if (!connection.await_input()) return false;
  const double start_s = get_monotonic_s();
  connection.get_socket().set_timeout(options.head_timeout_s, options.head_timeout_s);
  Result<Head> head = connection.read_request_head();
  connection.get_socket().set_timeout(options.io_timeout_s);

  ConnectionExchange exchange(connection, options, stop, budgets);
  Status result =
      head ? exchange.set_request(std::move(*head), allows_keep_alive) : reject_head(exchange, head.error());
  if (head && result) result = call_handler(handler, exchange);
  const bool is_reusable = exchange.finish_response(std::move(result));
  exchange.get_record().duration_s = get_monotonic_s() - start_s;
  if (options.on_exchange) options.on_exchange(exchange.get_request(), exchange.get_record());
  return is_reusable;
}

}  // namespace fta::http
