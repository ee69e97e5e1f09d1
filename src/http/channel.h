// Long-lived WebSocket connections that carry messages in both directions, many on one thread.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/result.h"

namespace fta::http {

class ChannelEndpoint;

// A handle of one connection. Thread-safe, and never waits. It does nothing once the connection has closed.
class Channel {
 public:
  Channel() = default;
  explicit Channel(std::weak_ptr<ChannelEndpoint> endpoint) : endpoint_(std::move(endpoint)) {}

  // Data that is sent while a write is in progress is concatenated into the next message, so it must delimit itself.
  // Closes the connection if the peer has stopped reading.
  void send(std::string_view data) const;

  void close() const;

  // Until then a message is limited to a few kilobytes, and the connection to a few seconds. Only for the handler.
  void mark_authenticated() const;

 private:
  std::weak_ptr<ChannelEndpoint> endpoint_;
};

// One thread of the EventLoop makes all calls of a handler. They must not block.
class ChannelHandler {
 public:
  virtual ~ChannelHandler() = default;
  virtual void handle_open(Channel channel) = 0;
  // An error closes the connection.
  virtual Status handle_data(std::string_view data) = 0;
  // The last call for a connection, also if it never opened. Not called once the loop has stopped.
  virtual void handle_close(const std::string& reason) = 0;
};

struct ChannelTarget {
  std::string host;
  int port = 0;
  bool has_tls = false;
  std::string tls_ca_file;  // Empty for the system's authorities.
};

struct ChannelListenOptions {
  std::string listen_address;
  int port = 0;                      // Zero selects a free one.
  std::string tls_certificate_file;  // Empty for no TLS.
  std::string tls_key_file;
  size_t max_unauthenticated_count = 512;  // Connections before mark_authenticated. At least 1.
};

// Thread-safe. Its destruction closes all its connections.
class EventLoop {
 public:
  explicit EventLoop(int thread_count);
  ~EventLoop();

  void connect(const ChannelTarget& target, std::shared_ptr<ChannelHandler> handler);

  // Returns the port. At most once for each loop.
  Result<int> listen(const ChannelListenOptions& options,
                     std::function<std::shared_ptr<ChannelHandler>()> create_handler);

  // Runs `task` after `delay_s`. Thread 0 also runs the handlers of connect().
  void schedule(double delay_s, std::function<void()> task, int thread_index = 0);

  // Returns once no handler or task is running, and none will.
  void stop();

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fta::http
