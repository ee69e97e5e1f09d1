// A blocking HTTP/1.1 client with a connection pool. It does not follow redirects.
#pragma once

#include <memory>
#include <span>
#include <stop_token>

#include "common/result.h"
#include "http/message.h"

namespace fta::http {

struct ClientOptions {
  double connect_timeout_s = 3;
  double io_timeout_s = 60;                 // Without progress.
  std::optional<double> silence_timeout_s;  // Without even a TCP acknowledgment from the server's machine.
  std::string bearer_token;                 // Sent with each request that has no Authorization header.
  std::string tls_ca_file;                  // A PEM file or a directory. Empty for the system's authorities.
  size_t max_idle_connections_per_host = 512;
};

struct ClientRequest {
  std::string method = "GET";
  std::string url;  // Absolute and percent-encoded: see encode_path and format_query.
  Headers headers;
  std::string body;                    // Ignored by open_upload.
  std::optional<double> io_timeout_s;  // Replaces ClientOptions::io_timeout_s.
  std::stop_token stop;                // Makes the current and later calls fail with `cancelled`.
};

// One request in progress; used by one thread at a time. Connection failures are `unavailable` or `timeout`.
// Destruction returns the connection to the pool if both bodies are complete, and otherwise closes it, which the server
// sees as an aborted request. A stream can outlive its Client.
class Stream {
 public:
  virtual ~Stream() = default;

  // Upload steps, in order: await_continue, write..., finish_request, then the response.
  // Returns true after `100 Continue`, or false if the server sent its final response (refusal or redirect) instead.
  virtual Result<bool> await_continue() = 0;
  // For a server that may ignore Expect: also returns true after `max_wait_s` of silence (RFC 9110, section 10.1.1).
  virtual Result<bool> await_continue_for(double max_wait_s) = 0;
  // True if the head of the final response has arrived already. Waits for a millisecond at most, unless a head has
  // begun.
  virtual Result<bool> poll_response() = 0;
  // After a failed write, read_response can still return the refusal that caused it.
  virtual Status write(std::span<const std::string_view> parts) = 0;
  Status write(std::string_view data) { return write(std::span(&data, 1)); }
  // True once the server has ended its side of the connection, as it does after refusing a body that it is reading.
  // Further writes may still succeed, but are discarded. Does not block.
  virtual bool has_server_closed() const = 0;
  // Ends the request body, without waiting for the response. Fails if fewer bytes than announced were written.
  virtual Status finish_request() = 0;

  // Waits for the head of the final response, unless it has arrived. get_head() and get_content_length() are valid
  // afterwards.
  virtual Status read_head() = 0;
  virtual const Response& get_head() const = 0;  // Its body is empty.
  virtual std::optional<int64_t> get_content_length() const = 0;
  // The remaining length of the response body, if it is known.
  virtual std::optional<int64_t> get_unread_bytes() const = 0;

  // Reads at least one byte of the response body, or returns 0 at its end. A truncated body is an error.
  virtual Result<size_t> read_some(std::span<char> buffer) = 0;
  // Fills `buffer`, or less at the end of the body.
  Result<size_t> read(std::span<char> buffer);
  // Like read_some, but fills `buffer` unless the body ends or arrives slowly. For bytes that are forwarded.
  Result<size_t> read_batch(std::span<char> buffer);
  // The fields that follow a chunked body. Complete once a read has returned 0.
  virtual const Headers& get_trailers() const = 0;
  // Returns the head and the remaining body, or too_large.
  Result<Response> read_response(size_t max_bytes = size_t{1} << 30);

  virtual void set_io_timeout(double timeout_s) = 0;
};

class ConnectionPool;

// Thread-safe. If a pooled connection turns out to be closed before any byte of a response arrives, the request is sent
// again on a new connection, provided that no streamed body was written and that its method is not POST, MOVE or COPY
// without an Idempotency-Key header.
class Client {
 public:
  explicit Client(ClientOptions options = {});

  // Replaces ClientOptions::bearer_token for later requests.
  void set_bearer_token(std::string token);

  // Returns the response, whatever its status: see parse_problem_response.
  Result<Response> send(const ClientRequest& request) const;

  // Sends `body` as JSON. Returns the body of a 2xx response, or the error of any other.
  template <class Output = json::value, class Input>
  Result<Output> send_json(ClientRequest request, const Input& body) const {
    request.headers.set("Content-Type", "application/json");
    request.body = format_json(body);
    return parse_json_response<Output>(FTA_TRY(send(request)));
  }

  // Sends `request` and reads the response head, whatever its status.
  Result<std::unique_ptr<Stream>> open_download(const ClientRequest& request) const;

  // Sends the request head, without waiting. The body is chunked if `content_length` is empty. With `expect_continue`
  // false, await_continue returns true at once, which saves a round trip.
  Result<std::unique_ptr<Stream>> open_upload(const ClientRequest& request, std::optional<int64_t> content_length,
                                              bool expect_continue = true) const;

 private:
  std::shared_ptr<ConnectionPool> pool_;
};

}  // namespace fta::http
