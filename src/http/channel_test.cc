#include "http/channel.h"

#include <gtest/gtest.h>

#include <atomic>
#include <vector>

#include "common/clock.h"

namespace fta::http {
namespace {

// Any message authenticates its sender, and is echoed.
class EchoHandler : public ChannelHandler {
  void handle_open(Channel channel) override { channel_ = std::move(channel); }
  Status handle_data(std::string_view data) override {
    channel_.mark_authenticated();
    channel_.send(data);
    return {};
  }
  void handle_close(const std::string&) override {}

  Channel channel_;
};

struct TestClient : ChannelHandler {
  void handle_open(Channel opened_channel) override {
    opened_channel.mark_authenticated();
    channel = std::move(opened_channel);
    is_open = true;
  }
  Status handle_data(std::string_view data) override {
    received_bytes += data.size();
    return {};
  }
  void handle_close(const std::string&) override { is_closed = true; }

  Channel channel;
  std::atomic<bool> is_open = false;
  std::atomic<bool> is_closed = false;
  std::atomic<size_t> received_bytes = 0;
};

// The timeout is shorter than the one after which any unauthenticated connection closes.
bool wait_until(const std::function<bool()>& condition) {
  for (const double deadline_s = get_monotonic_s() + 10; !condition() && get_monotonic_s() < deadline_s;)
    sleep_for(0.002);
  return condition();
}

TEST(ChannelTest, UnauthenticatedConnectionsAreLimited) {
  EventLoop server_loop(1);
  EventLoop client_loop(1);
  const auto create_handler = [] { return std::make_shared<EchoHandler>(); };
  const int port =
      server_loop.listen({.listen_address = "127.0.0.1", .max_unauthenticated_count = 2}, create_handler).value();
  const auto connect_client = [&] {
    auto client = std::make_shared<TestClient>();
    client_loop.connect({"127.0.0.1", port}, client);
    EXPECT_TRUE(wait_until([&] { return client->is_open.load(); }));
    return client;
  };
  const auto exchange_message = [](TestClient& client) {
    client.received_bytes = 0;
    client.channel.send("text");
    return wait_until([&] { return client.received_bytes == 4; });
  };
  std::vector<std::shared_ptr<TestClient>> authenticated;
  for (int index = 0; index < 4; ++index) ASSERT_TRUE(exchange_message(*authenticated.emplace_back(connect_client())));

  const auto oldest = connect_client();
  const auto newer = connect_client();
  EXPECT_TRUE(exchange_message(*connect_client()));
  EXPECT_TRUE(wait_until([&] { return oldest->is_closed.load(); }));
  EXPECT_TRUE(exchange_message(*newer));
  for (const auto& client : authenticated) EXPECT_TRUE(exchange_message(*client));
}

}  // namespace
}  // namespace fta::http
