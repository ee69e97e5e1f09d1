#include "node/node.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <fstream>

#include "catalog/retry.h"
#include "common/clock.h"
#include "common/file_stamp.h"
#include "node/addressing.h"

namespace fta::node {
namespace {

constexpr int64_t kAnonymousLogDivisor = 10;

// Other methods share one label value, so that clients cannot create time series.
constexpr std::array kMeasuredMethods = {"GET", "HEAD", "PUT", "POST", "DELETE", "PROPFIND", "MKCOL", "MOVE", "COPY"};

// Returns a ServerOptions::on_exchange callback.
auto create_request_observer(prometheus::Registry& registry, AccessLog& access_log, AccessLog& anonymous_log) {
  auto& counts = prometheus::BuildCounter()
                     .Name("fta_http_requests_total")
                     .Help("HTTP requests served, by method and status")
                     .Register(registry);
  auto& durations = prometheus::BuildHistogram()
                        .Name("fta_http_request_duration_seconds")
                        .Help("Time from the first byte of a request to the last byte of its response")
                        .Register(registry);
  return [&counts, &durations, &access_log, &anonymous_log](const http::Request& request,
                                                            const http::ExchangeRecord& record) {
    static const prometheus::Histogram::BucketBoundaries buckets_s = {0.001, 0.005, 0.025, 0.1, 0.5, 2.5, 10, 60, 300};
    const std::string method = std::ranges::count(kMeasuredMethods, request.method) > 0 ? request.method : "other";
    counts.Add({{"method", method}, {"status", std::to_string(record.status)}}).Increment();
    durations.Add({{"method", method}}, buckets_s).Observe(record.duration_s);
    (record.user.empty() ? anonymous_log : access_log).add_exchange(request, record);
  };
}

// Returns NaN without /proc. getrusage would include the launcher's memory, because its maximum survives exec.
double read_peak_resident_bytes() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;) {
    if (double kibibytes = 0; word == "VmHWM:" && status >> kibibytes) return 1024 * kibibytes;
  }
  return NAN;
}

void add_monitoring_routes(const NodeContext& context) {
  for (const char* method : {"GET", "HEAD"}) {
    context.router.add_route(method, "/healthz", [&context](http::Exchange& exchange) -> Status {
      const double silence_s = get_monotonic_s() - context.membership.get_heartbeat_sent_at_s();
      if (exchange.get_request().get_parameter("catalog") == "connected" &&
          silence_s > context.config.settings.lease_timeout_s) {
        return make_error(ErrorCode::unavailable, "the catalog has answered no heartbeat for {:.0f} s", silence_s);
      }
      return exchange.send_response({200, {{"Content-Type", "text/plain"}}, "ok\n"});
    });
  }
  prometheus::Gauge& peak_memory = prometheus::BuildGauge()
                                       .Name("fta_process_peak_resident_bytes")
                                       .Help("The largest resident set size of this process so far")
                                       .Register(context.metrics)
                                       .Add({});
  context.add_route("GET", "/metrics", auth::Permission::authenticated,
                    [&metrics = context.metrics, &peak_memory](http::Exchange& exchange, const auth::Principal&) {
                      peak_memory.Set(read_peak_resident_bytes());
                      return exchange.send_response({200,
                                                     {{"Content-Type", "text/plain; version=0.0.4; charset=utf-8"}},
                                                     prometheus::TextSerializer().Serialize(metrics.Collect())});
                    });
}

}  // namespace

Result<std::unique_ptr<Node>> Node::join(ClusterConfig config, const NodeConfig& node_config,
                                         const std::filesystem::path& log_directory) {
  std::unique_ptr<Node> node(new Node());
  node->node_config_ = node_config;
  node->config_ = std::move(config);
  node->tokens_ = FTA_TRY(auth::TokenAuthority::load(node->config_));
  // Other roles serve no users, and their machines may have no route to a key server.
  if (node_config.role == Role::buffer) node->tokens_->start_issuer_reloads();
  node->client_ = http::Client(make_client_options(node->config_));
  FTA_TRY(node->credentials_.emplace(node_config.name, node->config_.settings, *node->tokens_, node->client_)
              .refresh_keys());
  node->membership_ = FTA_TRY(catalog::Membership::join(node->config_, node->node_config_));
  const auto refresh_revocations = [&self = *node] {
    return self.credentials_->refresh_revocations(*self.membership_);
  };
  FTA_TRY(catalog::retry_while_unavailable(refresh_revocations));
  const Settings& settings = node->config_.settings;
  const std::filesystem::path cluster_directory = log_directory.parent_path();
  const auto store_revocations = [&self = *node, cluster_directory]() -> Status {
    FTA_TRY(self.credentials_->store_revocations(cluster_directory));
    FTA_TRY(self.credentials_->store_revocation_version(cluster_directory));
    return self.credentials_->store_restricted_names(*self.membership_, cluster_directory);
  };
  node->revocation_follower_ = run_periodically(settings.heartbeat_interval_s, [=](const std::stop_token&) {
    const Status status = refresh_revocations().and_then(store_revocations);
    if (!status) spdlog::warn("loading the revocations will be repeated: {}", status.error().message);
  });
  const int64_t anonymous_bytes = settings.access_log_max_bytes / kAnonymousLogDivisor;
  const std::string log_prefix = log_directory / "access" / node_config.name;
  node->access_log_.emplace(log_prefix + ".jsonl", settings.access_log_max_bytes - anonymous_bytes);
  node->anonymous_log_.emplace(log_prefix + ".anonymous.jsonl", anonymous_bytes);
  node->context_.emplace(NodeContext{node->config_, node->node_config_, *node->membership_, node->router_,
                                     node->client_, *node->tokens_, node->metrics_, *node->credentials_,
                                     cluster_directory});
  add_monitoring_routes(node->get_context());
  return node;
}

Result<std::unique_ptr<http::Server>> Node::start_server() {
  const Settings& settings = config_.settings;
  const auto handle_request = [this](http::Exchange& exchange) -> Status {
    FTA_TRY(check_recipient(get_context(), exchange.get_request()));
    return router_.dispatch_request(exchange);
  };
  return http::Server::start({.listen_address = node_config_.listen_address,
                              .port = node_config_.port,
                              .max_connections = settings.max_connections,
                              .idle_timeout_s = settings.idle_timeout_s,
                              .io_timeout_s = settings.idle_timeout_s,
                              .tls_certificate_file = settings.tls_certificate_file,
                              .tls_key_file = settings.tls_key_file,
                              .allow_plaintext = settings.allow_plaintext,
                              .on_exchange = create_request_observer(metrics_, *access_log_, *anonymous_log_)},
                             handle_request);
}

void Node::watch_files(const http::Server& server, const TlsFileWatcher& tls_files) {
  for (std::vector<std::string> previous_alarms;; sleep_for(kCredentialReloadIntervalS)) {
    std::vector<std::string> alarms = server.list_tls_alarms();
    if (const auto alarm = tls_files.get_alarm()) alarms.push_back(*alarm);
    if (const Status status = credentials_->refresh_keys(); !status) {
      alarms.push_back("the previous signing keys stay in use: " + status.error().message);
    }
    for (const std::string& alarm : tokens_->list_issuer_alarms()) alarms.push_back(alarm);
    if (const auto alarm = access_log_->get_alarm()) alarms.push_back(*alarm);
    if (alarms == previous_alarms) continue;
    for (const std::string& alarm : alarms) spdlog::warn("{}", alarm);
    membership_->set_process_alarms(previous_alarms = alarms);
  }
}

}  // namespace fta::node
