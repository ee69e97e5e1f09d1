#include "http/server.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <list>
#include <mutex>

#include "common/clock.h"
#include "common/progress.h"
#include "http/exchange.h"

namespace fta::http {
namespace {

// This many connections beyond max_connections get an error response. Further ones are closed unanswered.
constexpr size_t kMaxRefusingConnections = 256;
constexpr double kReapIntervalS = 1;
constexpr double kAcceptRetryDelayS = 0.1;

class ThreadedServer final : public Server {
 public:
  ThreadedServer(ServerOptions options, Handler handler, std::unique_ptr<Socket> listener, TlsContext tls_context)
      : options_(std::move(options)),
        handler_(std::move(handler)),
        listener_(std::move(listener)),
        tls_context_(std::move(tls_context)),
        port_(listener_->get_local_port()),
        acceptor_([this](const std::stop_token& stop) { accept_connections(stop); }) {}

  int get_port() const override { return port_; }

  size_t get_connection_count() const override {
    const std::lock_guard lock(mutex_);
    return running_threads_.size();
  }

  std::vector<std::string> list_tls_alarms() const override {
    return tls_context_ ? tls_context_->list_alarms() : std::vector<std::string>();
  }

 private:
  struct ConnectionThread {
    std::stop_source socket_stop;
    std::atomic<bool> is_evictable = true;
    std::jthread thread;
  };

  void accept_connections(const std::stop_token& stop) {
    listener_->set_timeout(kReapIntervalS);
    listener_->set_stop_token(stop);
    while (!stop.stop_requested()) {
      auto socket = listener_->accept();
      const ProgressWatch watch("the accept loop");
      if (socket) {
        start_connection_thread(std::move(*socket), stop);
      } else if (socket.error().code == ErrorCode::unavailable) {
        spdlog::warn("{}", socket.error().message);
        sleep_for(kAcceptRetryDelayS, stop);
      }
      join_finished_threads();
    }
    std::unique_lock lock(mutex_);
    thread_finished_.wait(lock, [&] { return running_threads_.empty(); });
    lock.unlock();
    join_finished_threads();
  }

  void join_finished_threads() {
    std::list<ConnectionThread> threads;  // Joined after the lock is released.
    const std::lock_guard lock(mutex_);
    threads.swap(finished_threads_);
  }

  // Requires mutex_. Returns false if every connection has to stay.
  bool evict_connection() {
    if (!options_.evicts_unauthenticated_connections) return false;
    return std::ranges::any_of(running_threads_, [](ConnectionThread& connection) {
      return connection.is_evictable && connection.socket_stop.request_stop();
    });
  }

  void start_connection_thread(std::unique_ptr<Socket> socket, const std::stop_token& stop) {
    const std::lock_guard lock(mutex_);
    const auto max_connections = static_cast<size_t>(options_.max_connections);
    if (running_threads_.size() >= max_connections + kMaxRefusingConnections) return;
    const bool is_refused = running_threads_.size() >= max_connections && !evict_connection();
    const auto position = running_threads_.emplace(running_threads_.end());
    try {
      position->thread = std::jthread([this, position, stop, is_refused, socket = std::move(socket)]() mutable {
        serve_connection(std::move(socket), *position, stop, is_refused);
        const std::lock_guard finish_lock(mutex_);
        finished_threads_.splice(finished_threads_.end(), running_threads_, position);
        thread_finished_.notify_one();
      });
    } catch (const std::system_error& error) {
      running_threads_.erase(position);
      spdlog::warn("closed a connection, because its thread did not start: {}", error.what());
    }
  }

  void serve_connection(std::unique_ptr<Socket> socket, ConnectionThread& thread, const std::stop_token& stop,
                        bool is_refused) const {
    const auto close_connection = [&] { thread.socket_stop.request_stop(); };
    const std::stop_callback forward_stop(stop, close_connection);
    const ProgressWatch watch("a request", Waits::exempt, close_connection);
    socket->set_stop_token(thread.socket_stop.get_token());
    socket->set_timeout(options_.head_timeout_s, options_.head_timeout_s);
    if (const Status status = tls_context_ ? socket->start_tls(tls_context_) : Status(); !status) {
      spdlog::debug("{}", status.error().message);
      return;
    }
    Connection connection(std::move(socket));
    if (is_refused) {
      const Handler refuse_request = [this](Exchange&) -> Status {
        return make_error(ErrorCode::unavailable, "max_connections ({}) is reached", options_.max_connections);
      };
      ServerOptions options = options_;
      options.idle_timeout_s = options.head_timeout_s;
      serve_request(connection, refuse_request, options, stop, false, budgets_);
      return;
    }
    const Handler handle_request = [&](Exchange& exchange) {
      return handler_(exchange).map([&] { thread.is_evictable = false; });
    };
    while (serve_request(connection, handle_request, options_, stop, true, budgets_)) continue;
  }

  const ServerOptions options_;
  const Handler handler_;
  const std::unique_ptr<Socket> listener_;
  const TlsContext tls_context_;
  const int port_;
  mutable MemoryBudgets budgets_{MemoryBudget(options_.max_buffered_body_bytes),
                                 MemoryBudget(options_.max_parsed_body_bytes)};
  mutable std::mutex mutex_;
  std::condition_variable thread_finished_;
  std::list<ConnectionThread> running_threads_;
  std::list<ConnectionThread> finished_threads_;
  std::jthread acceptor_;  // Last: its destructor stops and joins every thread.
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(ServerOptions options, Handler handler) {
  TlsContext tls_context;
  if (!options.tls_certificate_file.empty() || !options.tls_key_file.empty()) {
    tls_context = FTA_TRY(create_server_tls_context(options.tls_certificate_file, options.tls_key_file));
  }
  auto listener = FTA_TRY(Socket::listen(options.listen_address, options.port));
  if (!tls_context && !options.allow_plaintext && !listener->is_bound_to_loopback()) {
    return make_error(
        ErrorCode::invalid_argument,
        "listen_address {} is not loopback: set tls_certificate_file and tls_key_file, or allow_plaintext",
        options.listen_address);
  }
  return std::make_unique<ThreadedServer>(std::move(options), std::move(handler), std::move(listener), tls_context);
}

}  // namespace fta::http
