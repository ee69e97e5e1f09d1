// A loopback server and raw sockets for this module's tests.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/clock.h"
#include "http/client.h"
#include "http/server.h"
#include "http/socket.h"

namespace fta::http {

template <class T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

inline std::string generate_bytes(size_t size) {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<char>(index * 31 % 251);
  return bytes;
}

inline bool wait_until(const std::function<bool()>& condition) {
  const double deadline_s = get_monotonic_s() + 10;
  while (!condition() && get_monotonic_s() < deadline_s) sleep_for(0.002);
  return condition();
}

inline Status write_text(Socket& socket, std::string_view text) { return socket.write({&text, 1}); }

// Reads until the input ends in `terminator`, or to the end of the stream if that is empty.
inline std::string read_text(Socket& socket, std::string_view terminator = {}) {
  std::string text;
  std::array<char, 4096> buffer{};
  while (terminator.empty() || !text.ends_with(terminator)) {
    const size_t size = socket.read_some(buffer).value();
    if (size == 0) break;
    text.append(buffer.data(), size);
  }
  return text;
}

class LoopbackTest : public testing::Test {
 protected:
  LoopbackTest() {
    router.add_route("*", "/echo", [](Exchange& exchange) -> Status {
      return exchange.send_response({.body = FTA_TRY(exchange.read_body())});
    });
    router.add_route("*", "/refuse", [](Exchange&) -> Status { return make_error(ErrorCode::buffer_full, "full"); });
    restart_server({});
  }

  void restart_server(const ServerOptions& options) {
    server.reset();
    server = Server::start(options, router).value();
  }

  std::string get_url(std::string_view target) const {
    return fmt::format("http://127.0.0.1:{}{}", server->get_port(), target);
  }

  std::unique_ptr<Socket> connect_socket() const {
    auto socket = Socket::connect("127.0.0.1", server->get_port(), 10, {}).value();
    socket->set_timeout(10);
    return socket;
  }

  // Sends `request` as the whole input of a connection, and returns its whole output.
  std::string send_raw_request(std::string_view request) const {
    const auto socket = connect_socket();
    EXPECT_TRUE(write_text(*socket, request));
    socket->shut_down_writing();
    return read_text(*socket);
  }

  Router router;
  Client client;
  std::unique_ptr<Server> server;
};

}  // namespace fta::http
