// HTTP/1.1 message framing on one socket, for both the server and the client. Internal to this module.
#pragma once

#include "http/message.h"
#include "http/socket.h"

namespace fta::http {

inline constexpr size_t kMaxHeadBytes = 64 << 10;
// Waiting for a full buffer from a slow sender would make the next hop time out.
inline constexpr double kMaxBatchDelayS = 0.05;

struct Head {
  std::string method;  // Requests only.
  std::string target;  // Requests only.
  int status = 0;      // Responses only.
  bool is_http_1_1 = true;
  bool is_keep_alive = false;
  Headers headers;
  std::optional<int64_t> content_length;  // As declared; 0 for a request without a body.
};

// How the end of an outgoing body is marked. `discarded` drops the body, for a response to HEAD.
enum class Framing { content_length, chunked, connection_close, discarded };

class MessageParser;

// Beast parses heads and chunked bodies. Other bodies move directly between the socket and the caller's buffer.
class Connection {
 public:
  explicit Connection(std::unique_ptr<Socket> socket);
  ~Connection();

  Socket& get_socket() const { return *socket_; }

  // Waits for the first byte of the next message.
  Status await_input();
  bool has_buffered_input() const { return !input_.empty(); }
  // A malformed head is invalid_argument, and one above kMaxHeadBytes is too_large.
  Result<Head> read_request_head();
  Result<Head> read_response_head(bool is_response_to_head);
  // Returns 0 at the end of the body.
  Result<size_t> read_body(std::span<char> buffer);
  // Empty if the body's length is unknown and its end has not been reached.
  std::optional<int64_t> get_unread_bytes() const { return unread_bytes_; }
  const Headers& get_trailers() const;

  // Queues a head, which the next write, flush or finish_message sends. `start` is the start line and any fields that
  // the caller controls, each ending in CRLF.
  Status begin_message(std::string start, const Headers& headers, Framing framing,
                       std::optional<int64_t> content_length);
  Status write_body(std::span<const std::string_view> parts);
  Status flush();
  Status finish_message();

 private:
  Result<Head> read_head(std::unique_ptr<MessageParser> parser);
  Status receive_input();
  Status advance_parser();
  Result<size_t> read_chunks(std::span<char> buffer);
  Status begin_body_part(int64_t size);
  Status record_write(Status status);

  std::unique_ptr<Socket> socket_;
  std::unique_ptr<std::array<char, kMaxHeadBytes>> input_storage_;
  std::string_view input_;  // Received and not yet consumed.
  std::unique_ptr<MessageParser> parser_;
  std::optional<int64_t> unread_bytes_ = 0;

  std::string pending_output_;
  Framing framing_ = Framing::discarded;
  int64_t unwritten_bytes_ = 0;
  Status write_status_;  // After a failed write the position in the message is unknown, so the failure is permanent.
};

// Implement read() and read-to-end for the server's and the client's bodies.
using ReadFunction = std::function<Result<size_t>(std::span<char>)>;
// Starts no further read after `max_delay_s`.
Result<size_t> fill_buffer(const ReadFunction& read_some, std::span<char> buffer,
                           double max_delay_s = std::numeric_limits<double>::infinity());
Result<std::string> read_to_end(const ReadFunction& read_some, std::optional<int64_t> declared_bytes, size_t max_bytes);

std::string_view get_reason_phrase(int status);

}  // namespace fta::http
