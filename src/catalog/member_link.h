// A client's connection to one member's catalog server.
#pragma once

#include "catalog/protocol.h"
#include "common/config.h"
#include "http/channel.h"

namespace fta::catalog {

// Connects, authenticates both sides, and connects again after each failure. Only for the thread of its loop.
class MemberLink final : public http::ChannelHandler, public std::enable_shared_from_this<MemberLink> {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Called after each change of get_status() or get_problem().
    virtual void handle_status(MemberLink& link) = 0;
    virtual void handle_message(MemberLink& link, MessageHeader& header, std::string_view body) = 0;
  };

  // The references must stay valid until `loop` stops.
  MemberLink(const ClusterConfig& config, ServerAddress address, Hello hello, http::EventLoop& loop, Listener& listener)
      : config_(config), address_(std::move(address)), hello_(std::move(hello)), loop_(loop), listener_(listener) {}

  void connect();
  // Closes it for good, without a call of the listener.
  void disconnect();

  const ServerAddress& get_address() const { return address_; }
  const http::Channel& get_channel() const { return channel_; }
  // Empty while there is no connection.
  const ServerStatus& get_status() const { return status_; }
  // Why the member takes no calls, if it does not.
  const std::string& get_problem() const { return problem_; }

 private:
  void handle_open(http::Channel channel) override;
  Status handle_data(std::string_view data) override;
  void handle_close(const std::string& reason) override;
  Status authenticate_server(MessageKind kind, std::string_view body);

  const ClusterConfig& config_;
  const ServerAddress address_;
  Hello hello_;
  http::EventLoop& loop_;
  Listener& listener_;

  http::Channel channel_;
  std::string expected_proof_;
  bool is_authenticated_ = false;
  bool is_disconnected_ = false;
  double retry_delay_s_ = 0;
  ServerStatus status_;
  std::string problem_ = "no answer";
};

}  // namespace fta::catalog
