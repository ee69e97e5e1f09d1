// A blocking HTTP/1.1 server with one thread per connection.
#pragma once

#include <functional>
#include <memory>
#include <shared_mutex>
#include <span>
#include <stop_token>

#include "common/result.h"
#include "http/message.h"

namespace fta::http {

inline constexpr size_t kMaxJsonBodyBytes = 64 << 20;
inline constexpr size_t kMaxRecordedPathBytes = 64 << 10;

struct Request {
  std::string method;
  std::string target;  // The path and query as received.
  std::string path;    // Percent-decoded, but neither normalized nor validated: see normalize_path.
  Query query;
  Headers headers;
  std::optional<int64_t> content_length;  // Empty for a chunked body; 0 without a body.
  bool expects_continue = false;

  // Returns the decoded value of query parameter `name`, or "" if it is absent.
  std::string_view get_parameter(std::string_view name) const {
    const auto found = query.find(name);
    return found == query.end() ? std::string_view() : found->second;
  }
};

// What an exchange did, for metrics and the access log.
struct ExchangeRecord {
  int status = 0;  // 0 if there was no response.
  double duration_s = 0;
  std::string_view client_address;
  int64_t received_bytes = 0;  // Of the bodies.
  int64_t sent_bytes = 0;
  std::optional<ErrorCode> error;  // Also set if the failure came after a success status.
  // Handlers set the remaining members.
  std::string user;
  std::string token_id;
  std::string source;  // The other end of a COPY or MOVE, without credentials.
  std::string destination;
  std::optional<int64_t> copied_bytes;
  // The accepted items of a bulk call that changes state. `paths` has only the first kMaxRecordedPathBytes.
  std::vector<std::string> paths;
  size_t path_count = 0;
  size_t path_bytes = 0;

  void add_path(const std::string& path) {
    if (path_bytes < kMaxRecordedPathBytes) paths.push_back(path);
    path_bytes += path.size();
    ++path_count;
  }
};

// One request and its response; used by one thread at a time. Connection failures are `unavailable` or `timeout`.
class Exchange {
 public:
  virtual ~Exchange() = default;

  virtual const Request& get_request() const = 0;
  virtual ExchangeRecord& get_record() = 0;

  // Sends `100 Continue` if the client waits for it. The first read does this too; a response before then replaces it.
  virtual Status accept_body() = 0;
  // Reads at least one byte of the body, or returns 0 at its end. A truncated body is an error.
  virtual Result<size_t> read_some(std::span<char> buffer) = 0;
  // Like read_some, but fills `buffer` unless the body ends or arrives slowly. For bytes that are forwarded.
  Result<size_t> read_batch(std::span<char> buffer);
  // The fields that follow a chunked body. Complete once a read has returned 0.
  virtual const Headers& get_trailers() const = 0;
  // Returns the whole body, verified against the request's integrity fields. Errors: those of DigestVerifier;
  // too_large; unavailable beyond ServerOptions::max_buffered_body_bytes; those of check_credential.
  Result<std::string> read_body(size_t max_bytes = kMaxJsonBodyBytes);
  template <class T = json::value>
  Result<T> read_json(size_t max_bytes = kMaxJsonBodyBytes) {
    const std::string body = FTA_TRY(read_body(max_bytes));
    FTA_TRY(charge_parsed_bytes(estimate_parsed_bytes(body)));
    return parse_json<T>(body);
  }
  // Counts memory that the handler derives from the body against ServerOptions::max_parsed_body_bytes, until the
  // exchange ends. Errors: too_large if this exchange alone exceeds that, and otherwise unavailable.
  virtual Status charge_parsed_bytes(size_t byte_count) = 0;

  // A client can delay a body or a response beyond the validity of the credential in the head. `check` verifies it
  // again.
  void set_credential_check(std::function<Status()> check) { credential_check_ = std::move(check); }
  Status check_credential() const { return credential_check_ ? credential_check_() : Status(); }

  // Starts a streamed response, chunked if `content_length` is empty. The head of a response with a length is sent with
  // the first write or when the handler returns. In a response to HEAD, writes are optional and discarded.
  virtual Status begin_response(int status, const Headers& headers, std::optional<int64_t> content_length) = 0;
  virtual Status write(std::span<const std::string_view> parts) = 0;
  Status write(std::string_view data) { return write(std::span(&data, 1)); }
  virtual bool has_begun_response() const = 0;

  // Sends a complete response.
  Status send_response(const Response& response);
  template <class T>
  Status respond_json(const T& body, int status = 200) {
    return send_response(make_json_response(body, status));
  }

  // True if the client has closed the connection. Does not block.
  virtual bool is_peer_closed() const = 0;
  // Call it before a change: a client that has given up may have made a later one, which this one would undo.
  Status check_client_is_waiting() const {
    if (!is_peer_closed()) return {};
    return make_error(ErrorCode::cancelled, "the client closed the connection");
  }
  // Requested when the server stops.
  virtual std::stop_token get_stop_token() const = 0;
  // Replaces ServerOptions::io_timeout_s for the rest of this exchange.
  virtual void set_io_timeout(double timeout_s) = 0;
  // While `is_alive` returns true, a client that does not read its responses causes no timeout on this connection.
  virtual void set_reader_liveness_check(std::function<bool()> is_alive) = 0;

 private:
  // Counts `byte_count` more bytes of read_body until the exchange ends.
  virtual Status charge_buffered_bytes(size_t byte_count) = 0;
  static size_t estimate_parsed_bytes(std::string_view json_text);

  std::function<Status()> credential_check_;
};

// A returned error becomes a problem response. If the response has begun, an error (or a return short of
// Content-Length) aborts the connection instead, so that the client detects the truncation.
using Handler = std::function<Status(Exchange&)>;

// Thread-safe: routes can be added while the server runs. What a handler refers to must outlive the server.
class Router {
 public:
  // `method` "*" matches any method. A `path` that ends in "/" also matches every path below it. The longest path wins.
  void add_route(std::string method, std::string path, Handler handler);
  // Handles the requests whose path matches no route. The default answers `unavailable`, because a client that reached
  // the wrong node would take 404 for the absence of its file.
  void set_fallback(Handler handler);

  Status dispatch_request(Exchange& exchange) const;

 private:
  using HandlersByMethod = std::map<std::string, std::shared_ptr<const Handler>, std::less<>>;

  mutable std::shared_mutex mutex_;
  std::map<std::string, HandlersByMethod, std::less<>> routes_;
  std::shared_ptr<const Handler> fallback_;
};

struct ServerOptions {
  std::string listen_address = "127.0.0.1";
  int port = 0;  // 0 selects a free port.
  int max_connections = 8192;
  // For a server whose every route needs a credential. At max_connections, a new connection then replaces the oldest
  // one on which no request has succeeded.
  bool evicts_unauthenticated_connections = false;
  double idle_timeout_s = 60;  // Between requests.
  double head_timeout_s = 10;  // For a TLS handshake, and from the first to the last byte of a request head.
  double io_timeout_s = 60;    // Without progress in a body.
  // Of the bodies that read_body has returned to running handlers, less the first 64 KiB of each.
  size_t max_buffered_body_bytes = 4 * kMaxJsonBodyBytes;
  // Of what handlers have passed to charge_parsed_bytes, less the first 256 KiB of each.
  size_t max_parsed_body_bytes = 8 * kMaxJsonBodyBytes;
  std::string tls_certificate_file;  // PEM. Empty for plain HTTP.
  std::string tls_key_file;
  bool allow_plaintext = false;  // Permits plain HTTP on an address other than loopback.
  // Called after each exchange, on its thread.
  std::function<void(const Request&, const ExchangeRecord&)> on_exchange;
};

class Server {
 public:
  static Result<std::unique_ptr<Server>> start(ServerOptions options, Handler handler);
  // `router` must outlive the server.
  static Result<std::unique_ptr<Server>> start(ServerOptions options, const Router& router) {
    return start(std::move(options), [&router](Exchange& exchange) { return router.dispatch_request(exchange); });
  }

  // Shuts down every connection and waits for the handlers to return.
  virtual ~Server() = default;

  virtual int get_port() const = 0;
  virtual size_t get_connection_count() const = 0;
  // The server reloads its TLS files when they change. This reports unusable ones, and a certificate near its expiry.
  virtual std::vector<std::string> list_tls_alarms() const = 0;
};

}  // namespace fta::http
