// TCP sockets with optional TLS, timeouts and cancellation. Internal to this module.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>

#include "http/tls_context.h"

namespace fta::http {

// Used by one thread at a time. Failures are `unavailable`, `timeout` or `cancelled`.
class Socket {
 public:
  static Result<std::unique_ptr<Socket>> connect(const std::string& host, int port, double timeout_s,
                                                 const std::stop_token& stop);
  static Result<std::unique_ptr<Socket>> listen(const std::string& address, int port);
  // Like `listen`, and fails if another socket listens on `port`, but connections are refused.
  static Result<std::unique_ptr<Socket>> bind(const std::string& address, int port);

  // Takes ownership of the non-blocking `descriptor`. `peer_name` appears in errors.
  Socket(int descriptor, std::string peer_name);
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket();

  Result<std::unique_ptr<Socket>> accept();
  int get_local_port() const;
  const std::string& get_peer_address();  // Numeric, without the port.
  bool is_bound_to_loopback() const;

  // Performs the server's handshake if `expected_host` is empty, and otherwise the client's.
  Status start_tls(const TlsContext& context, const std::string& expected_host = {});

  // Each later wait ends after `timeout_s` without progress, and none goes beyond `total_s` from now. The peer's
  // acknowledgment of sent bytes is progress.
  void set_timeout(double timeout_s, double total_s = std::numeric_limits<double>::infinity());
  // Ends later waits once the peer's kernel has answered nothing for `timeout_s`, as after a power loss. A process that
  // is paused or does not read is not silent. That is why TCP_USER_TIMEOUT, which also limits a zero window, is not
  // used.
  void set_silence_timeout(double timeout_s);
  // While sent bytes are unacknowledged, `is_alive` returning true counts as progress too.
  void set_reader_liveness_check(std::function<bool()> is_alive) { is_reader_alive_ = std::move(is_alive); }
  // Shuts the socket down when `stop` is requested. Replaces the previous token.
  void set_stop_token(const std::stop_token& stop);

  // Returns 0 at the end of the stream.
  Result<size_t> read_some(std::span<char> buffer);
  Status write(std::span<const std::string_view> parts);
  void shut_down_writing();

  // Neither blocks.
  bool is_peer_closed() const;
  bool is_readable() const;

  tl::unexpected<Error> make_failure(std::string_view operation, std::string_view cause) const;

 private:
  Status wait_for(short events, std::string_view operation) const;
  // Each repeats the non-blocking `call` until it makes progress, and returns its byte count.
  Result<size_t> run_system_call(short events, std::string_view operation, const std::function<ssize_t()>& call);
  Result<size_t> run_tls_call(std::string_view operation, const std::function<int()>& call);
  Status write_tls(std::span<const std::string_view> parts);

  int descriptor_;
  std::string peer_name_;
  std::string peer_address_;
  SSL* tls_ = nullptr;
  double timeout_s_ = std::numeric_limits<double>::infinity();
  double deadline_s_ = std::numeric_limits<double>::infinity();
  double silence_timeout_s_ = std::numeric_limits<double>::infinity();
  std::function<bool()> is_reader_alive_;
  std::stop_token stop_;
  std::optional<std::stop_callback<std::function<void()>>> stop_callback_;
};

}  // namespace fta::http
