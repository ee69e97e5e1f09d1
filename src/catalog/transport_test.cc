// The client against scripted servers on loopback.
#include "catalog/transport.h"

#include <gtest/gtest.h>

#include <future>

#include "common/clock.h"

namespace fta::catalog {
namespace {

constexpr const char* kPassword = "password";
constexpr const char* kHost = "127.0.0.1";

// Serves one connection. It answers each call with its term, except `hang` in term 1.
class FakeServer {
 public:
  explicit FakeServer(const std::string& password = kPassword) {
    handler_->password = password;
    port_ = loop_.listen({kHost}, [this] { return handler_; }).value();
  }

  ServerAddress get_address() const { return {kHost, port_}; }

  void announce(const ServerStatus& status) {
    loop_.schedule(0, [handler = handler_, status] {
      handler->status = status;
      if (handler->has_hello) handler->send_status();
    });
  }

  void wait_for_hanging_call() { handler_->has_hanging_call.wait(false); }

 private:
  struct Handler : http::ChannelHandler {
    void handle_open(http::Channel opened) override {
      channel = std::move(opened);
      channel.send(encode_message({MessageKind::challenge}, "nonce"));
    }

    Status handle_data(std::string_view data) override {
      return decode_messages(data, [this](const MessageHeader& header, std::string_view body) -> Status {
        MessageHeader reply{.kind = MessageKind::answer,
                            .name = header.name,
                            .call_id = header.call_id,
                            .term_id = status.term_id,
                            .lsn = 100 - status.term};
        if (header.kind == MessageKind::hello) {
          const std::string proof =
              compute_proof(MessageKind::welcome, password, "nonce", FTA_TRY(parse_json<Hello>(body)).nonce);
          channel.mark_authenticated();
          channel.send(encode_message({MessageKind::welcome}, proof));
          has_hello = true;
          send_status();
        } else if (header.kind == MessageKind::subscribe) {
          reply.kind = MessageKind::push;
          channel.send(encode_message(reply));
        } else if (header.name == "hang" && status.term == 1) {
          has_hanging_call = true;
          has_hanging_call.notify_all();
        } else {
          channel.send(encode_message(reply, header.name == "echo" ? body : std::to_string(status.term)));
        }
        return {};
      });
    }

    void handle_close(const std::string&) override { has_hello = false; }
    void send_status() const { channel.send(encode_message({MessageKind::status}, format_json(status))); }

    std::string password;
    http::Channel channel;
    ServerStatus status;
    bool has_hello = false;
    std::atomic<bool> has_hanging_call = false;
  };

  std::shared_ptr<Handler> handler_ = std::make_shared<Handler>();
  http::EventLoop loop_{1};
  int port_ = 0;
};

ClusterConfig make_config(std::initializer_list<const FakeServer*> servers) {
  ClusterConfig config{.catalog_password = kPassword};
  for (const FakeServer* server : servers) {
    config.nodes.push_back(
        {.role = Role::catalog, .host = kHost, .port = server->get_address().port - kCatalogServerPort});
  }
  return config;
}

TEST(TransportTest, CallAndSubscriptionMoveFromASilentPrimaryToAHigherTerm) {
  FakeServer first;
  FakeServer second;
  first.announce({1, "one", {first.get_address(), second.get_address()}});
  Catalog catalog(make_config({&first, &second}), {.seen_position = {.transaction_id = 7}});
  std::atomic<int> push_count = 0;
  const Subscription subscription = catalog.subscribe("topic", [&](std::string_view) { ++push_count; });
  auto response = std::async([&] { return catalog.call_function("hang", Lane::single, "{}"); });
  first.wait_for_hanging_call();
  EXPECT_EQ(catalog.call_function("get_term", Lane::single, "{}").value(), 1);
  EXPECT_EQ(catalog.get_position(), (CatalogPosition{"one", 99}));
  second.announce({2, "two", {first.get_address(), second.get_address()}});
  EXPECT_EQ(response.get().value(), 2);
  EXPECT_EQ(catalog.get_position(), (CatalogPosition{"two", 98}));
  EXPECT_EQ(push_count, 2);
}

TEST(TransportTest, StandbyLeadsToAPrimaryThatTheConfigurationLacks) {
  FakeServer standby;
  FakeServer primary;
  standby.announce({0, "", {standby.get_address(), primary.get_address()}});
  primary.announce({3, "three", {primary.get_address()}});
  EXPECT_EQ(Catalog(make_config({&standby})).call_function("get_term", Lane::single, "{}").value(), 3);
}

TEST(TransportTest, ConcurrentCallsGetTheirOwnAnswers) {
  FakeServer server;
  server.announce({1, "one"});
  Catalog catalog(make_config({&server}));
  std::vector<std::jthread> threads(23);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, text = std::string(size_t{1} << index, 'x')] {
      EXPECT_TRUE(catalog.call_function("echo", Lane::batched, format_json(text)).value() == to_json(text));
    });
  }
}

TEST(TransportTest, ServerWithAnotherPasswordIsNotFollowed) {
  FakeServer server("other");
  server.announce({1, "one"});
  const auto response = Catalog(make_config({&server})).call_function("get_term", Lane::single, "{}", 1);
  ASSERT_FALSE(response);
  EXPECT_NE(response.error().message.find("does not know catalog_password"), std::string::npos);
}

}  // namespace
}  // namespace fta::catalog
