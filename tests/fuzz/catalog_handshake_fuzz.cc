// Sends the input to both ends of a catalog connection that has not authenticated, over loopback.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include "catalog/protocol.h"
#include "common/clock.h"
#include "fragments.h"
#include "fuzz.h"
#include "http/channel.h"

namespace {

using namespace fta;

// Parses what the catalog's server and client parse before they have verified a proof.
class HandshakeHandler : public http::ChannelHandler {
  void handle_open(http::Channel) override {}
  Status handle_data(std::string_view data) override {
    return catalog::decode_messages(data, [](catalog::MessageHeader& header, std::string_view body) -> Status {
      const auto hello = parse_json<catalog::Hello>(body);
      catalog::compute_proof(header.kind, "password", body, hello ? hello->nonce : "");
      return {};
    });
  }
  void handle_close(const std::string&) override {}
};

sockaddr_in make_loopback_address(int port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}; }

// Returns once the peer has closed the connection.
void send_fragments(int descriptor, std::string_view input) {
  constexpr size_t kMaxFragmentCount = 8;
  constexpr double kReadDelayS = 300e-6;
  constexpr int kEnabled = 1;
  constexpr linger kResetOnClose{1, 0};
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &kEnabled, sizeof kEnabled);
  ::setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &kResetOnClose, sizeof kResetOnClose);
  for (const std::string& fragment : split_fragments(input, kMaxFragmentCount)) {
    ::send(descriptor, fragment.data(), fragment.size(), MSG_NOSIGNAL);
    sleep_for(kReadDelayS);
  }
  ::shutdown(descriptor, SHUT_WR);
  for (std::array<char, 4096> buffer{}; ::read(descriptor, buffer.data(), buffer.size()) > 0;) continue;
  ::close(descriptor);
}

void check_server(http::EventLoop& loop, std::string_view input) {
  static const int port =
      loop.listen({.listen_address = "127.0.0.1"}, [] { return std::make_shared<HandshakeHandler>(); }).value();
  const sockaddr_in address = make_loopback_address(port);
  const int descriptor = ::socket(AF_INET, SOCK_STREAM, 0);
  FTA_CHECK(::connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  send_fragments(descriptor, input);
}

void check_client(http::EventLoop& loop, std::string_view input) {
  static sockaddr_in address = make_loopback_address(0);
  static const int listener = [] {
    const int descriptor = ::socket(AF_INET, SOCK_STREAM, 0);
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    FTA_CHECK(::bind(descriptor, generic_address, size) == 0 && ::listen(descriptor, 1) == 0 &&
              ::getsockname(descriptor, generic_address, &size) == 0);
    return descriptor;
  }();
  loop.connect({"127.0.0.1", ntohs(address.sin_port)}, std::make_shared<HandshakeHandler>());
  send_fragments(::accept(listener, nullptr, nullptr), input);
}

}  // namespace

void check_input(std::string_view input) {
  OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);  // So that its cleanup at exit follows that of the loop.
  static http::EventLoop loop(1);
  check_server(loop, input);
  check_client(loop, input);
}
