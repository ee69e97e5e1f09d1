#include "http/socket.h"

#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <climits>
#include <cmath>
#include <system_error>

#include "common/clock.h"
#include "common/progress.h"
#include "http/tcp_tuning.h"

namespace fta::http {
namespace {

constexpr int kSocketType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr size_t kTlsRecordBytes = 16 << 10;

using AddressList = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

std::string describe_errno(int number = errno) { return std::generic_category().message(number); }

void enable_option(int descriptor, int level, int option) {
  const int enabled = 1;
  setsockopt(descriptor, level, option, &enabled, sizeof enabled);
}

bool has_event(int descriptor, short events) {
  pollfd request{descriptor, events, 0};
  return poll(&request, 1, 0) > 0;
}

int get_unacknowledged_bytes(int descriptor) {
  int byte_count = 0;
  return ioctl(descriptor, SIOCOUTQ, &byte_count) == 0 ? byte_count : 0;
}

// The time since the peer's last segment, or 0 unless a retransmission or two probes have gone unanswered since then.
double get_silence_s(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return 0;
  const uint32_t silence_ms = std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv);
  const bool is_unanswered =
      info.tcpi_probes >= 2 || (info.tcpi_retransmits > 0 && info.tcpi_last_data_sent < silence_ms);
  return is_unanswered ? silence_ms / 1000.0 : 0;
}

Result<AddressList> resolve_host(const std::string& host, int port) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  const ExpectedWait wait;
  const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &addresses);
  if (error != 0) return make_error(ErrorCode::unavailable, "resolve {}: {}", host, gai_strerror(error));
  return AddressList(addresses, freeaddrinfo);
}

Result<std::unique_ptr<Socket>> create_socket(const addrinfo& address, const std::string& name, int& descriptor) {
  descriptor = ::socket(address.ai_family, kSocketType, 0);
  if (descriptor < 0) return make_error(ErrorCode::unavailable, "create socket for {}: {}", name, describe_errno());
  tune_new_socket(descriptor);
  return std::make_unique<Socket>(descriptor, name);
}

// Returns the numeric host and port, or empty values after a reset. `get_name` is getsockname or getpeername.
std::pair<std::string, int> get_address(int descriptor, decltype(&getsockname) get_name) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (get_name(descriptor, address, &size) != 0) return {};
  FTA_CHECK(getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                        NI_NUMERICHOST | NI_NUMERICSERV) == 0);
  return {host.data(), std::stoi(port.data())};
}

}  // namespace

Result<std::unique_ptr<Socket>> Socket::connect(const std::string& host, int port, double timeout_s,
                                                const std::stop_token& stop) {
  const auto connect_to = [&](const addrinfo& address) -> Result<std::unique_ptr<Socket>> {
    int descriptor = -1;
    auto socket = FTA_TRY(create_socket(address, fmt::format("{}:{}", host, port), descriptor));
    if (::connect(descriptor, address.ai_addr, address.ai_addrlen) != 0 && errno != EINPROGRESS) {
      return socket->make_failure("connect to", describe_errno());
    }
    socket->set_timeout(timeout_s, timeout_s);
    socket->set_stop_token(stop);
    FTA_TRY(socket->wait_for(POLLOUT, "connect to"));
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) return socket->make_failure("connect to", describe_errno(error));
    tune_connection(descriptor);
    return socket;
  };
  const AddressList addresses = FTA_TRY(resolve_host(host, port));
  for (const addrinfo* address = addresses.get();; address = address->ai_next) {
    auto socket = connect_to(*address);
    if (socket || address->ai_next == nullptr) return socket;
  }
}

Result<std::unique_ptr<Socket>> Socket::bind(const std::string& address, int port) {
  const AddressList addresses = FTA_TRY(resolve_host(address, port));
  int descriptor = -1;
  auto socket = FTA_TRY(create_socket(*addresses, fmt::format("{}:{}", address, port), descriptor));
  enable_option(descriptor, SOL_SOCKET, SO_REUSEADDR);
  if (::bind(descriptor, addresses->ai_addr, addresses->ai_addrlen) != 0) {
    return socket->make_failure("listen on", describe_errno());
  }
  return socket;
}

Result<std::unique_ptr<Socket>> Socket::listen(const std::string& address, int port) {
  auto socket = FTA_TRY(bind(address, port));
  if (::listen(socket->descriptor_, SOMAXCONN) != 0) return socket->make_failure("listen on", describe_errno());
  return socket;
}

Socket::Socket(int descriptor, std::string peer_name) : descriptor_(descriptor), peer_name_(std::move(peer_name)) {
  enable_option(descriptor_, IPPROTO_TCP, TCP_NODELAY);
}

Socket::~Socket() {
  stop_callback_.reset();
  SSL_free(tls_);
  close(descriptor_);
}

Result<std::unique_ptr<Socket>> Socket::accept() {
  const auto accept_connection = [&] { return accept4(descriptor_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); };
  const auto descriptor = static_cast<int>(FTA_TRY(run_system_call(POLLIN, "accept on", accept_connection)));
  tune_connection(descriptor);
  return std::make_unique<Socket>(descriptor, "the client");
}

int Socket::get_local_port() const { return get_address(descriptor_, getsockname).second; }

const std::string& Socket::get_peer_address() {
  if (!peer_address_.empty()) return peer_address_;
  return peer_address_ = get_address(descriptor_, getpeername).first;
}

bool Socket::is_bound_to_loopback() const {
  const std::string host = get_address(descriptor_, getsockname).first;
  return host.starts_with("127.") || host == "::1";
}

Status Socket::start_tls(const TlsContext& context, const std::string& expected_host) {
  tls_ = SSL_new(context->get_snapshot().get());
  FTA_CHECK(tls_ != nullptr && SSL_set_fd(tls_, descriptor_) == 1);
  const bool is_client = !expected_host.empty();
  if (is_client && !expect_tls_host(tls_, expected_host)) {
    return make_failure("TLS handshake with", "invalid host name");
  }
  const auto result =
      run_tls_call("TLS handshake with", [&] { return is_client ? SSL_connect(tls_) : SSL_accept(tls_); });
  if (const long verify_result = SSL_get_verify_result(tls_); verify_result != X509_V_OK) {
    return make_error(ErrorCode::unavailable, "{}{}: {}", kCertificateErrorPrefix, peer_name_,
                      X509_verify_cert_error_string(verify_result));
  }
  if (!result) return tl::unexpected(result.error());
  if (*result == 0) return make_failure("TLS handshake with", "connection closed");
  return {};
}

void Socket::set_timeout(double timeout_s, double total_s) {
  timeout_s_ = timeout_s;
  deadline_s_ = get_monotonic_s() + total_s;
}

void Socket::set_silence_timeout(double timeout_s) {
  constexpr int kProbesPerTimeout = 4;
  silence_timeout_s_ = timeout_s;
  const int interval_s = std::max(1, static_cast<int>(timeout_s / kProbesPerTimeout));
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) {
    setsockopt(descriptor_, IPPROTO_TCP, option, &interval_s, sizeof interval_s);
  }
  enable_option(descriptor_, SOL_SOCKET, SO_KEEPALIVE);
}

void Socket::set_stop_token(const std::stop_token& stop) {
  stop_callback_.reset();
  stop_ = stop;
  if (stop.stop_possible()) stop_callback_.emplace(stop, [this] { shutdown(descriptor_, SHUT_RDWR); });
}

Result<size_t> Socket::read_some(std::span<char> buffer) {
  if (get_monotonic_s() > deadline_s_) return make_error(ErrorCode::timeout, "read from {}: timed out", peer_name_);
  const int size = static_cast<int>(std::min<size_t>(buffer.size(), INT_MAX));
  auto result = tls_ != nullptr
                    ? run_tls_call("read from", [&] { return SSL_read(tls_, buffer.data(), size); })
                    : run_system_call(POLLIN, "read from", [&] { return recv(descriptor_, buffer.data(), size, 0); });
  if (stop_.stop_requested()) return make_failure("read from", {});
  return result;
}

Status Socket::write(std::span<const std::string_view> parts) {
  if (tls_ != nullptr) return write_tls(parts);
  boost::container::small_vector<iovec, 8> vectors;
  for (const std::string_view part : parts) {
    if (!part.empty()) vectors.push_back({const_cast<char*>(part.data()), part.size()});
  }
  for (size_t index = 0; index < vectors.size();) {
    const msghdr message{.msg_iov = &vectors[index], .msg_iovlen = std::min<size_t>(vectors.size() - index, IOV_MAX)};
    size_t sent_bytes =
        FTA_TRY(run_system_call(POLLOUT, "write to", [&] { return sendmsg(descriptor_, &message, MSG_NOSIGNAL); }));
    while (index < vectors.size() && sent_bytes >= vectors[index].iov_len) sent_bytes -= vectors[index++].iov_len;
    if (sent_bytes > 0) {
      vectors[index] = {static_cast<char*>(vectors[index].iov_base) + sent_bytes, vectors[index].iov_len - sent_bytes};
    }
  }
  return {};
}

// Small parts are joined, so that a head and a short body form one record.
Status Socket::write_tls(std::span<const std::string_view> parts) {
  const auto write_all = [&](std::string_view data) -> Status {
    while (!data.empty()) {
      const int size = static_cast<int>(std::min<size_t>(data.size(), INT_MAX));
      const size_t sent_bytes = FTA_TRY(run_tls_call("write to", [&] { return SSL_write(tls_, data.data(), size); }));
      if (sent_bytes == 0) return make_failure("write to", "connection closed");
      data.remove_prefix(sent_bytes);
    }
    return {};
  };
  std::string joined;
  for (const std::string_view part : parts) {
    if (joined.size() + part.size() <= kTlsRecordBytes) {
      joined += part;
      continue;
    }
    FTA_TRY(write_all(std::exchange(joined, {})));
    FTA_TRY(write_all(part));
  }
  return write_all(joined);
}

void Socket::shut_down_writing() {
  if (tls_ != nullptr) SSL_shutdown(tls_);
  shutdown(descriptor_, SHUT_WR);
}

bool Socket::is_peer_closed() const { return has_event(descriptor_, POLLRDHUP); }

bool Socket::is_readable() const { return has_event(descriptor_, POLLIN | POLLRDHUP); }

tl::unexpected<Error> Socket::make_failure(std::string_view operation, std::string_view cause) const {
  if (stop_.stop_requested()) return make_error(ErrorCode::cancelled, "{} {}: cancelled", operation, peer_name_);
  return make_error(ErrorCode::unavailable, "{} {}: {}", operation, peer_name_, cause);
}

// The kernel reports POLLOUT only when a third of the send buffer is free, which can take a slow reader many timeouts.
// So a long wait samples the send queue.
Status Socket::wait_for(short events, std::string_view operation) const {
  constexpr int kSamplesPerTimeout = 8;
  const ExpectedWait wait;
  int previous_bytes = 0;
  double now_s = get_monotonic_s();
  double expiry_s = std::min(now_s + timeout_s_, deadline_s_);
  do {
    const double interval_s = std::min(timeout_s_, silence_timeout_s_) / kSamplesPerTimeout;
    const double wait_ms = std::ceil(1000 * std::min(interval_s, expiry_s - now_s));
    pollfd request{descriptor_, events, 0};
    const int ready_count = poll(&request, 1, static_cast<int>(std::clamp<double>(wait_ms, 0, INT_MAX)));
    if ((ready_count < 0 && errno != EINTR) || stop_.stop_requested()) return make_failure(operation, describe_errno());
    if (ready_count > 0) return {};
    if (get_silence_s(descriptor_) > silence_timeout_s_) {
      return make_error(ErrorCode::timeout, "{} {}: the machine has been silent for {:.3g} s", operation, peer_name_,
                        silence_timeout_s_);
    }
    now_s = get_monotonic_s();
    const int queued_bytes = get_unacknowledged_bytes(descriptor_);
    if (queued_bytes < previous_bytes || (queued_bytes > 0 && is_reader_alive_ && is_reader_alive_())) {
      expiry_s = std::min(now_s + timeout_s_, deadline_s_);
    }
    previous_bytes = queued_bytes;
  } while (now_s < expiry_s);
  return make_error(ErrorCode::timeout, "{} {}: timed out after {:.3g} s", operation, peer_name_, timeout_s_);
}

Result<size_t> Socket::run_system_call(short events, std::string_view operation, const std::function<ssize_t()>& call) {
  report_progress();
  while (true) {
    const ssize_t result = call();
    if (result >= 0) return result;
    if (errno != EAGAIN && errno != EINTR) return make_failure(operation, describe_errno());
    FTA_TRY(wait_for(events, operation));
  }
}

Result<size_t> Socket::run_tls_call(std::string_view operation, const std::function<int()>& call) {
  report_progress();
  while (true) {
    ERR_clear_error();
    const int result = call();
    if (result > 0) return result;
    const int error = SSL_get_error(tls_, result);
    if (error == SSL_ERROR_ZERO_RETURN) return 0;
    if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) {
      return make_failure(operation, describe_tls_error());
    }
    FTA_TRY(wait_for(error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT, operation));
  }
}

}  // namespace fta::http
