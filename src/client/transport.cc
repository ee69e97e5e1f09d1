#include "client/transport.h"

#include <cmath>
#include <set>

#include "common/api.h"
#include "common/clock.h"
#include "common/random.h"
#include "http/tls_context.h"

namespace fta::client {
namespace {

constexpr int kMaxRedirectCount = 5;
constexpr int kImmediateAttemptCount = 3;  // On different endpoints; made without backoff, even after the timeout.
constexpr double kFirstBackoffS = 0.05;
constexpr double kMaxBackoffS = 2;
constexpr double kFirstQuickTimeoutS = 5;
constexpr double kAvoidanceS = 2;

double compute_backoff_s(double first, int count, double limit) {
  return std::min(std::ldexp(first, std::min(count, 20)), limit);
}

bool is_connect_error(const Error& error) { return error.message.starts_with("connect to "); }

// A gateway is silent for catalog_wait_s before it reports why a call waits, which can exceed the client's timeout.
void append_timeout_cause(const http::Client& client, const Attempt& attempt, Error& error) {
  constexpr double kProbeTimeoutS = 2;
  http::ClientRequest probe{.url = attempt.endpoint + "/healthz/backup"};
  probe.headers.set("Authorization", std::string(attempt.request.headers.get("Authorization")));
  probe.io_timeout_s = kProbeTimeoutS;
  probe.stop = attempt.request.stop;
  const auto answer = client.send(probe);
  if (answer && answer->status == http::get_http_status(ErrorCode::timeout)) {
    error.message += "; " + http::parse_problem_response(*answer).message;
  }
}

}  // namespace

bool Attempt::follow_redirect(const http::Response& response) {
  if (response.status != 307 || ++redirect_count > kMaxRedirectCount) return false;
  request.url = response.headers.get("Location");
  http::Headers headers;
  for (const auto& [name, value] : request.headers) {
    if (name != "Authorization") headers.add(name, value);
  }
  request.headers = std::move(headers);
  return true;
}

Transport::Transport(ClientOptions options)
    : options_(std::move(options)),
      http_client_({.io_timeout_s = options_.attempt_timeout_s,
                    .silence_timeout_s =
                        options_.endpoints.size() > 1 ? std::optional(options_.silence_timeout_s) : std::nullopt,
                    .tls_ca_file = options_.ca_file}),
      next_endpoint_index_(draw_fraction() * options_.endpoints.size()),
      shared_endpoint_index_(next_endpoint_index_.load()),
      avoided_until_s_(options_.endpoints.size()) {
  FTA_CHECK(!options_.endpoints.empty());
}

size_t Transport::select_endpoint(size_t first_index) const {
  const size_t count = avoided_until_s_.size();
  const double now_s = get_monotonic_s();
  for (size_t index = first_index; index < first_index + count; ++index) {
    if (avoided_until_s_[index % count] <= now_s) return index % count;
  }
  return first_index % count;
}

Status Transport::retry_request(http::ClientRequest request, CallKind kind, const CallOptions& options,
                                const std::function<Status(Attempt&)>& run_attempt) {
  request.stop = options.stop;
  request.headers.set("Authorization", "Bearer " + (options.token.empty() ? options_.token : options.token));
  if (kind == CallKind::mutation || kind == CallKind::long_mutation) {
    request.headers.set("Idempotency-Key", generate_random_id());
  }
  const double timeout_s = options.timeout_s.value_or(options_.timeout_s);
  const int immediate_count = timeout_s > 0 ? std::min<int>(kImmediateAttemptCount, options_.endpoints.size()) : 1;
  double deadline_s = get_monotonic_s() + timeout_s;
  size_t endpoint_index = options.shares_endpoint ? shared_endpoint_index_.load() : next_endpoint_index_++;
  std::set<size_t> unverified_indexes;
  std::string connected_message;  // Of the last attempt with a connection, which an endpoint that is down would hide.
  for (int index = 0;; ++index, ++endpoint_index) {
    endpoint_index = select_endpoint(endpoint_index);
    if (options.shares_endpoint) shared_endpoint_index_ = endpoint_index;
    Attempt attempt{.request = request, .index = index};
    attempt.has_other_endpoint = index + 1 < immediate_count;
    attempt.endpoint = options_.endpoints[endpoint_index];
    attempt.request.url.insert(0, attempt.endpoint);
    if (timeout_s > 0 && (kind == CallKind::quick || kind == CallKind::mutation)) {
      attempt.request.io_timeout_s = compute_backoff_s(kFirstQuickTimeoutS, index, options_.attempt_timeout_s);
    }
    const double started_at_s = get_monotonic_s();
    Status status = run_attempt(attempt);
    if (status) return status;

    const Error& error = status.error();
    const double now_s = get_monotonic_s();
    const bool is_node_failure = error.code == ErrorCode::unavailable || error.code == ErrorCode::timeout;
    // A node that cost a long wait is avoided for longer.
    if (is_node_failure) avoided_until_s_[endpoint_index] = now_s + kAvoidanceS + std::min(now_s - started_at_s, 60.);
    if (http::is_certificate_error(error) && attempt.redirect_count == 0) unverified_indexes.insert(endpoint_index);
    // This client's authorities are wrong, which no retry changes.
    if (unverified_indexes.size() == options_.endpoints.size())
      return make_error(ErrorCode::unauthenticated, "{}", error.message);
    if (options.on_attempt_error && !options.on_attempt_error(error, index)) return status;
    if (attempt.is_final || !error.is_retryable() || timeout_s <= 0) return status;
    if (attempt.has_progressed) deadline_s = now_s + timeout_s;
    if (!is_connect_error(error)) connected_message = error.message;
    if (index + 1 < immediate_count) continue;
    if (now_s >= deadline_s) {
      if (is_connect_error(error) && !connected_message.empty()) {
        status.error().message += "; an earlier attempt failed with: " + connected_message;
      }
      if (error.code == ErrorCode::timeout) append_timeout_cause(http_client_, attempt, status.error());
      return status;
    }
    const double backoff_s = compute_backoff_s(kFirstBackoffS, index + 1 - immediate_count, kMaxBackoffS);
    if (!sleep_for(std::min(backoff_s * (0.5 + draw_fraction()), deadline_s - now_s), options.stop)) {
      return make_error(ErrorCode::cancelled, "cancelled after: {}", error.message);
    }
  }
}

// The answer can take days, so only other requests show whether the node is still running. An audit also ends if the
// node has no catalog connection; a repair does not, because it blocks the catalog itself.
Result<http::Response> Transport::send_while_responsive(const Attempt& attempt, const CallOptions& options) {
  constexpr double kProbeIntervalS = 2;
  const double probe_timeout_s = std::min(std::max(options.timeout_s.value_or(options_.timeout_s), kFirstQuickTimeoutS),
                                          options_.attempt_timeout_s);
  const bool is_audit = attempt.request.url.ends_with(kAuditTarget);
  const char* probe_target = is_audit ? "/healthz?catalog=connected" : "/healthz";
  double healthy_at_s = get_monotonic_s();
  std::stop_source cancellation;
  const std::stop_callback forward_stop(options.stop, [&] { cancellation.request_stop(); });
  const std::jthread prober = run_periodically(kProbeIntervalS, [&](const std::stop_token& stop) {
    http::ClientRequest probe{.url = attempt.endpoint + probe_target};
    probe.io_timeout_s = probe_timeout_s;
    probe.stop = stop;
    const auto answer = http_client_.send(probe);
    if (answer && answer->is_success()) healthy_at_s = get_monotonic_s();
    const bool has_timed_out = answer ? is_audit && get_monotonic_s() - healthy_at_s > probe_timeout_s
                                      : answer.error().code == ErrorCode::timeout;
    if (has_timed_out) cancellation.request_stop();
  });
  http::ClientRequest request = attempt.request;
  request.stop = cancellation.get_token();
  auto response = http_client_.send(request);
  if (response || !cancellation.stop_requested() || options.stop.stop_requested()) return response;
  return make_error(ErrorCode::timeout, "{}{} has failed for {} s", attempt.endpoint, probe_target, probe_timeout_s);
}

Result<http::Response> Transport::send(http::ClientRequest request, CallKind kind, const CallOptions& options) {
  http::Response response;
  FTA_TRY(retry_request(std::move(request), kind, options, [&](Attempt& attempt) -> Status {
    const bool is_long = attempt.request.io_timeout_s > options_.attempt_timeout_s;
    response = FTA_TRY(is_long ? send_while_responsive(attempt, options) : http_client_.send(attempt.request));
    if (!response.is_success()) return tl::unexpected(http::parse_problem_response(response));
    return {};
  }));
  return response;
}

}  // namespace fta::client
