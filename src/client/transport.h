// Endpoint selection, retries and redirects.
#pragma once

#include <atomic>

#include "client/client.h"
#include "http/client.h"

namespace fta::client {

// The server answers a `quick` call or a `mutation` at once, so their first attempts have a short timeout.
// The other two stream a file or carry a long list. All attempts of a mutation share one Idempotency-Key.
enum class CallKind { quick, mutation, long_running, long_mutation };

struct Attempt {
  http::ClientRequest request;
  int index = 0;
  bool has_other_endpoint = false;  // After a retryable error, the next attempt goes there at once.
  bool is_final = false;            // Set by the attempt: its error is not to be retried.
  bool has_progressed = false;      // Set by the attempt: the call's timeout starts again.

  // Points `request` at the Location of a 307 response, which carries its own authorization. Returns false, and changes
  // nothing, for any other response and beyond the redirect limit.
  bool follow_redirect(const http::Response& response);

  int redirect_count = 0;
  std::string endpoint;
};

// Thread-safe.
class Transport {
 public:
  explicit Transport(ClientOptions options);

  // Calls `run_attempt` with a copy of `request`, whose url is a target, on one endpoint after another.
  Status retry_request(http::ClientRequest request, CallKind kind, const CallOptions& options,
                       const std::function<Status(Attempt&)>& run_attempt);

  // Returns a 2xx response.
  Result<http::Response> send(http::ClientRequest request, CallKind kind, const CallOptions& options);

  const http::Client& get_http_client() const { return http_client_; }

 private:
  size_t select_endpoint(size_t first_index) const;
  Result<http::Response> send_while_responsive(const Attempt& attempt, const CallOptions& options);

  const ClientOptions options_;
  const http::Client http_client_;
  std::atomic<size_t> next_endpoint_index_;
  std::atomic<size_t> shared_endpoint_index_;
  std::vector<std::atomic<double>> avoided_until_s_;  // By endpoint.
};

}  // namespace fta::client
