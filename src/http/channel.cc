#include "http/channel.h"

#ifdef __SANITIZE_THREAD__
#define BOOST_ASIO_DISABLE_FENCED_BLOCK  // ThreadSanitizer does not support fences. Mutexes order all handlers here.
#endif

#include <fcntl.h>
#include <netinet/tcp.h>

#include <boost/asio/bind_executor.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <deque>
#include <map>
#include <mutex>

#include "common/clock.h"
#include "http/tls_context.h"

namespace fta::http {

class ChannelEndpoint {
 public:
  virtual ~ChannelEndpoint() = default;
  virtual void send(std::string_view data) = 0;
  virtual void request_close(const char* reason) = 0;
  virtual void mark_authenticated() = 0;
  virtual bool is_authenticated() const = 0;
};

namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using Tcp = asio::ip::tcp;
using Executor = asio::io_context::executor_type;
using AsioSocket = Tcp::socket::rebind_executor<Executor>::other;

// Asio wakes the loop's thread to complete each write, even one that succeeded at once. This socket can complete it on
// the writer's thread instead.
class TcpSocket : public AsioSocket {
 public:
  using AsioSocket::AsioSocket;

  // Applies to the next write only, which bounds the recursion. Its handler must be safe to call on this thread.
  void set_inline_completion(bool is_allowed) { may_complete_inline_ = is_allowed; }

  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (std::exchange(may_complete_inline_, false) && non_blocking()) {
      beast::error_code error;
      const size_t byte_count = write_some(buffers, error);
      if (!error) return std::decay_t<Handler>(std::forward<Handler>(handler))(error, byte_count);
    }
    AsioSocket::async_write_some(buffers, std::forward<Handler>(handler));
  }

 private:
  bool may_complete_inline_ = false;
};

// Beast finds it by argument-dependent lookup.
template <class Handler>
void async_teardown(beast::role_type role, TcpSocket& socket, Handler&& handler) {
  beast::websocket::async_teardown(role, static_cast<AsioSocket&>(socket), std::forward<Handler>(handler));
}

using TlsSocket = beast::ssl_stream<TcpSocket>;

// Beast's handshake parses the body of a response that declines the upgrade, and fails an assertion on some chunked
// ones (see BeastParser::parse). This layer fails the read at the status line instead.
template <class Socket>
class UpgradeFilter : public Socket {
 public:
  template <class... Arguments>
  explicit UpgradeFilter(TcpSocket socket, Arguments&... arguments) : Socket(std::move(socket), arguments...) {}

  void expect_upgrade_response() { expected_prefix_ = "HTTP/1.1 101"; }

  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (expected_prefix_.empty()) return Socket::async_read_some(buffers, std::forward<Handler>(handler));
    const auto executor = asio::get_associated_executor(handler, this->get_executor());
    auto check_prefix = [this, buffers, handler = std::forward<Handler>(handler)](beast::error_code error,
                                                                                  size_t byte_count) mutable {
      const std::string prefix =
          beast::buffers_to_string(beast::buffers_prefix(std::min(byte_count, expected_prefix_.size()), buffers));
      if (!expected_prefix_.starts_with(prefix)) return handler(beast::websocket::error::upgrade_declined, 0);
      expected_prefix_.remove_prefix(prefix.size());
      handler(error, byte_count);
    };
    Socket::async_read_some(buffers, asio::bind_executor(executor, std::move(check_prefix)));
  }

 private:
  std::string_view expected_prefix_;
};

template <class Socket, class Handler>
void async_teardown(beast::role_type role, UpgradeFilter<Socket>& socket, Handler&& handler) {
  async_teardown(role, static_cast<Socket&>(socket), std::forward<Handler>(handler));
}

constexpr double kConnectTimeoutS = 3;
constexpr double kAuthenticationTimeoutS = 15;
constexpr double kContendedAuthenticationTimeoutS = 2;
constexpr double kAcceptRetryDelayS = 0.05;
constexpr size_t kMaxUnauthenticatedBytes = 16 << 10;
constexpr size_t kMaxMessageBytes = size_t{1} << 30;
constexpr size_t kMaxUnsentBytes = 256 << 20;
constexpr size_t kRetainedBufferBytes = 64 << 10;

auto to_duration(double duration_s) {
  return std::chrono::duration_cast<asio::steady_timer::duration>(Seconds(duration_s));
}

// The kernel detects a lost peer, so that an idle connection costs neither process a wake-up. The short timeout also
// limits the retransmission backoff that outlasts a partition.
void configure_socket(int descriptor) {
  constexpr std::array<std::array<int, 3>, 5> kOptions{{{IPPROTO_TCP, TCP_NODELAY, 1},
                                                        {SOL_SOCKET, SO_KEEPALIVE, 1},
                                                        {IPPROTO_TCP, TCP_KEEPIDLE, 3},
                                                        {IPPROTO_TCP, TCP_KEEPINTVL, 1},
                                                        {IPPROTO_TCP, TCP_USER_TIMEOUT, 6'000}}};
  for (const auto& [level, name, value] : kOptions) ::setsockopt(descriptor, level, name, &value, sizeof value);
  ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
}

// Runs handlers under a mutex. Unlike a strand, that lets a thread outside the loop start an operation itself.
struct LockingExecutor {
  Executor inner;
  std::shared_ptr<std::recursive_mutex> mutex = std::make_shared<std::recursive_mutex>();

  bool operator==(const LockingExecutor&) const = default;
  asio::io_context& context() const { return inner.context(); }
  void on_work_started() const {}  // The loop runs until it is stopped.
  void on_work_finished() const {}

  auto add_lock(auto handler) const {
    return [mutex = mutex, handler = std::move(handler)]() mutable {
      const std::lock_guard lock(*mutex);
      handler();
    };
  }

  void dispatch(auto handler, const auto& allocator) const { inner.dispatch(add_lock(std::move(handler)), allocator); }
  void post(auto handler, const auto& allocator) const { inner.post(add_lock(std::move(handler)), allocator); }
  void defer(auto handler, const auto& allocator) const { inner.defer(add_lock(std::move(handler)), allocator); }
};

// True unless this thread has just sent. A single message is written by its sender, which saves the latency of waking
// the loop. A burst is left to the loop, which concatenates it.
bool should_write_directly() {
  constexpr double kBurstGapS = 100e-6;
  thread_local double sent_at_s = 0;
  const double now_s = get_monotonic_s();
  return now_s > std::exchange(sent_at_s, now_s) + kBurstGapS;
}

// Its pending operations own it.
template <class Socket>
class WebSocket final : public ChannelEndpoint, public std::enable_shared_from_this<WebSocket<Socket>> {
 public:
  template <class... Arguments>
  explicit WebSocket(std::shared_ptr<ChannelHandler> handler, Arguments&&... arguments)
      : stream_(std::forward<Arguments>(arguments)...), handler_(std::move(handler)) {
    stream_.binary(true);
    stream_.auto_fragment(false);
    stream_.write_buffer_bytes(kRetainedBufferBytes);
    stream_.read_message_max(kMaxUnauthenticatedBytes);
  }

  void accept() {
    secure_socket(asio::ssl::stream_base::server, [this] { read_upgrade_request(); });
  }

  void connect(const ChannelTarget& target) {
    host_ = target.host;
    stream_.next_layer().expect_upgrade_response();
    if constexpr (kHasTls) {
      if (!expect_tls_host(stream_.next_layer().native_handle(), host_)) return close("invalid host name");
    }
    resolver_.async_resolve(host_, std::to_string(target.port), Tcp::resolver::numeric_service,
                            [self = this->shared_from_this()](beast::error_code error, const auto& addresses) {
                              error ? self->close(error.message()) : self->connect_socket(addresses);
                            });
  }

  void send(std::string_view data) override {
    std::unique_lock lock(mutex_);
    if (unsent_.size() > kMaxUnsentBytes) return request_close("the peer does not read");
    unsent_.append(data);
    if (std::exchange(is_writing_, true)) return;
    lock.unlock();
    if (!executor_.inner.running_in_this_thread() && should_write_directly()) {
      if (const std::unique_lock stream_lock(*executor_.mutex, std::try_to_lock); stream_lock) return write_directly();
    }
    asio::post(executor_, [self = this->shared_from_this()] { self->write_message(); });
  }

  void request_close(const char* reason) override {
    asio::post(executor_, [self = this->shared_from_this(), reason] { self->close(reason); });
  }

  void mark_authenticated() override {
    stream_.read_message_max(kMaxMessageBytes);
    timer_.cancel();
    is_authenticated_ = true;
  }

  bool is_authenticated() const override { return is_authenticated_; }

 private:
  static constexpr bool kHasTls = std::is_same_v<Socket, TlsSocket>;

  // Returns a completion handler that runs `step`, or closes the connection after an error.
  template <class Step>
  auto continue_with(Step step) {
    return asio::bind_executor(executor_,
                               [self = this->shared_from_this(), step](beast::error_code error, const auto&...) {
                                 if (error) self->close(error.message());
                                 if (self->handler_) step();
                               });
  }

  void set_timeout(double timeout_s) {
    timer_.expires_after(to_duration(timeout_s));
    timer_.async_wait([self = this->shared_from_this()](beast::error_code error) {
      if (!error) self->close("the connection attempt timed out");
    });
  }

  void connect_socket(const Tcp::resolver::results_type& addresses) {
    set_timeout(kConnectTimeoutS);
    const auto upgrade = [this] { stream_.async_handshake(host_, "/", continue_with([this] { open(); })); };
    asio::async_connect(beast::get_lowest_layer(stream_), addresses,
                        continue_with([this, upgrade] { secure_socket(asio::ssl::stream_base::client, upgrade); }));
  }

  void secure_socket([[maybe_unused]] asio::ssl::stream_base::handshake_type side, const std::function<void()>& step) {
    set_timeout(kAuthenticationTimeoutS);
    configure_socket(beast::get_lowest_layer(stream_).native_handle());
    beast::error_code error;
    beast::get_lowest_layer(stream_).non_blocking(true, error);
    if (error) return close(error.message());
    if constexpr (kHasTls) {
      stream_.next_layer().async_handshake(side, continue_with(step));
    } else {
      step();
    }
  }

  // Reads only the head, because async_accept alone would parse a body too (see BeastParser::parse).
  void read_upgrade_request() {
    const auto parser = std::make_shared<beast::http::request_parser<beast::http::empty_body>>();
    const auto accept_request = [this, parser] {
      if (!parser->is_done() || received_.size() > 0) return close("data follows the head of the upgrade request");
      stream_.async_accept(parser->get(), continue_with([this] { open(); }));
    };
    beast::http::async_read_header(stream_.next_layer(), received_, *parser, continue_with(accept_request));
  }

  void open() {
    handler_->handle_open(Channel(this->weak_from_this()));
    read_message();
  }

  void read_message() {
    stream_.async_read(received_, continue_with([this] { deliver_message(); }));
  }

  void deliver_message() {
    const Status status = handler_->handle_data({static_cast<const char*>(received_.data().data()), received_.size()});
    if (!status) return close(status.error().message);
    received_.clear();
    if (received_.capacity() > kRetainedBufferBytes) received_.shrink_to_fit();
    read_message();
  }

  void write_directly() {
    beast::get_lowest_layer(stream_).set_inline_completion(true);
    write_message();
    beast::get_lowest_layer(stream_).set_inline_completion(false);
  }

  void write_message() {
    written_.clear();
    if (written_.capacity() > kRetainedBufferBytes) written_.shrink_to_fit();
    {
      const std::lock_guard lock(mutex_);
      written_.swap(unsent_);
      is_writing_ = !written_.empty();
    }
    if (written_.empty() || !handler_) return;
    stream_.async_write(asio::buffer(written_), continue_with([this] { write_message(); }));
  }

  void close(const std::string& reason) {
    const std::lock_guard lock(*executor_.mutex);
    if (!handler_) return;
    beast::close_socket(beast::get_lowest_layer(stream_));
    timer_.cancel();
    std::exchange(handler_, nullptr)->handle_close(reason);
  }

  beast::websocket::stream<UpgradeFilter<Socket>, false> stream_;
  const LockingExecutor executor_{stream_.get_executor()};  // Guards the members before mutex_.
  Tcp::resolver resolver_{executor_.inner};
  asio::steady_timer timer_{executor_.inner};
  std::shared_ptr<ChannelHandler> handler_;  // Null once closed.
  std::string host_;
  beast::flat_buffer received_;
  std::string written_;

  std::mutex mutex_;
  std::string unsent_;
  bool is_writing_ = false;
  std::atomic<bool> is_authenticated_ = false;
};

// Wraps `socket`, with TLS unless `tls` is null, and passes the result to `start` on the socket's thread.
template <class Start>
std::shared_ptr<ChannelEndpoint> start_web_socket(TcpSocket socket, const TlsContext& tls,
                                                  std::shared_ptr<ChannelHandler> handler, Start start) {
  const Executor executor = socket.get_executor();
  const auto post_start = [&](auto endpoint) {
    asio::post(executor, [=] { start(*endpoint); });
    return endpoint;
  };
  if (!tls) return post_start(std::make_shared<WebSocket<TcpSocket>>(std::move(handler), std::move(socket)));
  const auto snapshot = tls->get_snapshot();
  SSL_CTX_up_ref(snapshot.get());
  asio::ssl::context context(snapshot.get());  // The stream takes its own reference.
  return post_start(std::make_shared<WebSocket<TlsSocket>>(std::move(handler), std::move(socket), context));
}

}  // namespace

void Channel::send(std::string_view data) const {
  if (const auto endpoint = endpoint_.lock()) endpoint->send(data);
}

void Channel::close() const {
  if (const auto endpoint = endpoint_.lock()) endpoint->request_close("this process closed the connection");
}

void Channel::mark_authenticated() const {
  if (const auto endpoint = endpoint_.lock()) endpoint->mark_authenticated();
}

struct EventLoop::Implementation {
  struct Handshake {
    std::weak_ptr<ChannelEndpoint> endpoint;
    double accepted_at_s = 0;
  };

  void remove_finished_handshakes() {
    std::erase_if(handshakes, [](const Handshake& handshake) {
      const auto endpoint = handshake.endpoint.lock();
      return !endpoint || endpoint->is_authenticated();
    });
  }

  // Does nothing if one has finished meanwhile.
  void close_oldest_handshake() {
    remove_finished_handshakes();
    if (handshakes.size() < max_handshake_count) return;
    Channel(handshakes.front().endpoint).close();
    handshakes.pop_front();
  }

  // At the limit, further connections wait in the kernel's backlog, and the oldest makes room once it has had time for
  // a handshake. So silent peers cannot hold the port, and many nodes that connect at once do not displace each other.
  bool can_accept_connection() {
    if (handshakes.size() < max_handshake_count) return true;
    remove_finished_handshakes();
    return handshakes.size() < max_handshake_count ||
           get_monotonic_s() >= handshakes.front().accepted_at_s + kContendedAuthenticationTimeoutS;
  }

  void accept_connection(EventLoop& loop) {
    if (!can_accept_connection()) return loop.schedule(kAcceptRetryDelayS, [this, &loop] { accept_connection(loop); });
    acceptor->async_accept([this, &loop](beast::error_code error, Tcp::socket socket) {
      if (error) return loop.schedule(kAcceptRetryDelayS, [this, &loop] { accept_connection(loop); });
      asio::io_context& context = contexts[accepted_count++ % contexts.size()];
      const auto accepted =
          start_web_socket(TcpSocket(context, acceptor->local_endpoint().protocol(), socket.release()), server_tls,
                           create_handler(), [](auto& endpoint) { endpoint.accept(); });
      if (handshakes.size() == max_handshake_count) close_oldest_handshake();
      handshakes.push_back({accepted, get_monotonic_s()});
      accept_connection(loop);
    });
  }

  std::deque<asio::io_context> contexts;  // One for each thread, so a connection needs no strand.
  std::optional<Tcp::acceptor> acceptor;
  TlsContext server_tls;
  std::function<std::shared_ptr<ChannelHandler>()> create_handler;
  size_t accepted_count = 0;
  size_t max_handshake_count = 0;
  std::deque<Handshake> handshakes;  // For thread 0. Includes each accepted connection that has not authenticated.
  std::map<std::string, TlsContext> client_tls_by_ca_file;  // For thread 0.
  std::vector<std::jthread> threads;
};

EventLoop::EventLoop(int thread_count) : implementation_(std::make_unique<Implementation>()) {
  for (int index = 0; index < thread_count; ++index) {
    implementation_->threads.emplace_back([&context = implementation_->contexts.emplace_back(1)] {
      const auto work = asio::make_work_guard(context);
      context.run();
    });
  }
}

EventLoop::~EventLoop() { stop(); }

void EventLoop::stop() {
  for (asio::io_context& context : implementation_->contexts) context.stop();
  implementation_->threads.clear();
}

void EventLoop::connect(const ChannelTarget& target, std::shared_ptr<ChannelHandler> handler) {
  schedule(0, [&self = *implementation_, target, handler = std::move(handler)] {
    TlsContext& tls = self.client_tls_by_ca_file[target.tls_ca_file];
    if (target.has_tls && !tls) {
      const Result<TlsContext> created = create_client_tls_context(target.tls_ca_file);
      if (!created) return handler->handle_close(created.error().message);
      tls = *created;
    }
    start_web_socket(TcpSocket(self.contexts.front()), target.has_tls ? tls : nullptr, handler,
                     [target](auto& endpoint) { endpoint.connect(target); });
  });
}

Result<int> EventLoop::listen(const ChannelListenOptions& options,
                              std::function<std::shared_ptr<ChannelHandler>()> create_handler) {
  Implementation& self = *implementation_;
  if (!options.tls_certificate_file.empty()) {
    self.server_tls = FTA_TRY(create_server_tls_context(options.tls_certificate_file, options.tls_key_file));
  }
  self.max_handshake_count = options.max_unauthenticated_count;
  self.create_handler = std::move(create_handler);
  try {
    asio::io_context& context = self.contexts.front();
    const auto addresses =
        Tcp::resolver(context).resolve(options.listen_address, std::to_string(options.port), Tcp::resolver::passive);
    self.acceptor.emplace(context, addresses.begin()->endpoint());
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::io_error, "listen on {} port {}: {}", options.listen_address, options.port,
                      error.code().message());
  }
  ::fcntl(self.acceptor->native_handle(), F_SETFD, FD_CLOEXEC);
  const int port = self.acceptor->local_endpoint().port();
  schedule(0, [this] { implementation_->accept_connection(*this); });
  return port;
}

void EventLoop::schedule(double delay_s, std::function<void()> task, int thread_index) {
  auto timer = std::make_shared<asio::steady_timer>(implementation_->contexts.at(thread_index), to_duration(delay_s));
  timer->async_wait([timer, task = std::move(task)](beast::error_code) { task(); });
}

}  // namespace fta::http
