#include <sys/socket.h>
#include <unistd.h>

#include "fragments.h"
#include "fuzz.h"
#include "http/connection.h"

void check_input(std::string_view input) {
  constexpr size_t kMaxFragmentCount = 64;
  for (const bool is_request : {true, false}) {
    // With SOCK_SEQPACKET, each read returns one fragment.
    std::array<int, 2> descriptors{};
    FTA_CHECK(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
    for (const std::string& fragment : split_fragments(input, kMaxFragmentCount)) {
      ::send(descriptors[1], fragment.data(), fragment.size(), 0);
    }
    ::close(descriptors[1]);
    fta::http::Connection connection(std::make_unique<fta::http::Socket>(descriptors[0], "peer"));
    if (!(is_request ? connection.read_request_head() : connection.read_response_head(false))) continue;
    const auto body = fta::http::read_to_end([&](auto buffer) { return connection.read_body(buffer); },
                                             connection.get_unread_bytes(), 2 * input.size());
    FTA_CHECK(!body || body->size() < input.size());
  }
}
