#include "catalog/transport.h"

#include <spdlog/spdlog.h>

#include "catalog/schema.h"
#include "common/clock.h"
#include "common/fault_point.h"

namespace fta::catalog {
namespace {

constexpr double kMinProbeTimeoutS = 2;
constexpr double kMaxRetryDelayS = 0.1;
// How long after a replicated commit Lane::unreplicated skips the wait. The leader's uptime, which expires pins and
// idempotency keys, must not advance while clients cannot commit.
constexpr double kUnreplicatedWindowS = 1;

Lane get_connection_group(Lane lane) {
  return lane == Lane::control || lane == Lane::unreplicated ? lane : Lane::single;
}

bool is_connection_limited(Lane lane) { return get_connection_group(lane) == Lane::single; }

}  // namespace

Result<json::value> unwrap_response(json::value response) {
  const json::object* object = response.if_object();
  if (object == nullptr || !object->contains("error_code")) return response;
  Error error;
  FTA_TRY(read_json(object->at("error_code"), error.code));
  FTA_TRY(read_json(object->at("error_message"), error.message));
  return tl::unexpected(std::move(error));
}

Transport::Transport(const ClusterConfig& config, CatalogOptions options)
    : config_(config),
      options_(std::move(options)),
      probe_timeout_s_(std::max(kMinProbeTimeoutS, config.settings.lease_timeout_s / 3)),
      position_(options_.seen_position),
      search_limiter_(std::ssize(config.nodes), config.settings.lease_timeout_s) {
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::catalog) continue;
    members_.push_back(make_client_parameters(config, node));
    members_.back().insert({{"application_name", "fta:" + options_.node_name},
                            // A cancelled commit differs from a replicated one only by its warning (R1).
                            {"options", "-c client_min_messages=warning"},
                            {"target_session_attrs", "primary"}});
  }
  FTA_CHECK(!members_.empty());
}

Result<json::array> Transport::execute_with_retries(const std::string& function, Lane lane, const std::string& requests,
                                                    double deadline_s) {
  bool has_failed = false;
  for (double delay_s = 0.002;; delay_s = std::min(2 * delay_s, kMaxRetryDelayS)) {
    Result<json::array> responses = attempt_batch(function, lane, requests, deadline_s);
    if (responses) return responses;
    Error& error = responses.error();
    if (error.code == ErrorCode::halted && options_.on_halt) options_.on_halt(error);
    if (error.code != ErrorCode::unavailable) {
      spdlog::error("catalog function {} failed: {}", function, error.message);
      // The earlier attempt may have committed.
      if (has_failed && error.code != ErrorCode::corrupt) error.code = ErrorCode::unavailable;
      return responses;
    }
    if (!has_failed && lane != Lane::control)
      spdlog::info("repeating catalog function {}: {}", function, error.message);
    has_failed = true;
    if (is_shut_down_ || get_monotonic_s() + delay_s >= deadline_s) {
      return make_error(ErrorCode::unavailable, "the catalog is unavailable: {}", error.message);
    }
    sleep_for(delay_s);
  }
}

// An exception ends the process: if a request handler caught it, the lane would lose a connection for good.
Result<json::array> Transport::attempt_batch(const std::string& function, Lane lane, const std::string& requests,
                                             double deadline_s) noexcept {
  PooledConnection pooled = FTA_TRY(acquire_connection(lane, deadline_s));
  if (lane == Lane::control) deadline_s = std::min(deadline_s, get_monotonic_s() + probe_timeout_s_);
  const AbandonCheck should_abandon = [&] {
    return is_shut_down_ || pooled.member_index != primary_index_ || get_monotonic_s() > deadline_s;
  };
  const bool is_replicated = lane != Lane::unreplicated || get_monotonic_s() > replicated_at_s_ + kUnreplicatedWindowS;
  Result<json::array> responses = execute_batch(*pooled.connection, function, requests, is_replicated, should_abandon);
  if (!pooled.connection->is_reusable()) {
    // The member's other connections are suspect too. New ones look for the primary, starting with the next member.
    const std::lock_guard lock(mutex_);
    if (pooled.member_index == primary_index_) {
      idle_connections_.clear();
      candidate_index_ = (pooled.member_index + 1) % members_.size();
      search_limiter_.record_failure(get_monotonic_s(),
                                     responses ? "the connection was lost" : responses.error().message);
    }
  }
  release_connection(lane, std::move(pooled));
  if (responses && lane != Lane::control && FTA_INJECT_ERROR(("catalog.lose_reply." + function).c_str())) {
    return make_error(ErrorCode::unavailable, "injected loss of the reply");
  }
  return responses;
}

Result<json::array> Transport::execute_batch(Connection& connection, const std::string& function,
                                             const std::string& requests, bool is_replicated,
                                             const AbandonCheck& should_abandon) {
  const char* has_standby = members_.size() > 1 ? "t" : "f";
  const std::string text =
      FTA_TRY(is_replicated ? connection.execute_sql("SELECT fta.execute_batch($1, $2, $3)",
                                                     {function.c_str(), requests.c_str(), has_standby}, should_abandon)
                            : connection.execute_sql("SELECT fta.execute_unreplicated($1, $2)",
                                                     {function.c_str(), requests.c_str()}, should_abandon));
  if (is_replicated && config_.settings.backup_nodes > 0 && options_.waits_for_backup) {
    const char* needs_backup = config_.settings.backup_is_synchronous ? "t" : "f";
    FTA_TRY(connection.execute_sql("SELECT fta.wait_for_backup($1, $2)", {needs_backup, has_standby}, should_abandon)
                .and_then([](const std::string& outcome) { return parse_json(outcome); })
                .and_then(unwrap_response));
  }
  json::array responses = std::move(FTA_TRY(parse_json(text)).as_array());
  if (is_replicated) {  // The next primary may not have an unreplicated transaction (R7).
    advance_position({.transaction_id = responses.front().as_int64()});
    replicated_at_s_ = get_monotonic_s();
  }
  responses.erase(responses.begin());
  return responses;
}

Status Transport::execute_utility_statement(const std::string& sql, const std::stop_token& stop) {
  // The control lane does not count against catalog_connections, and the statement can take minutes.
  PooledConnection pooled = FTA_TRY(acquire_connection(Lane::control, get_monotonic_s() + probe_timeout_s_));
  const Result<std::string> outcome = pooled.connection->execute_sql(
      sql, {}, [&] { return is_shut_down_ || stop.stop_requested() || pooled.member_index != primary_index_; });
  release_connection(Lane::control, std::move(pooled));
  FTA_TRY(outcome);
  return {};
}

Result<Transport::PooledConnection> Transport::acquire_connection(Lane lane, double deadline_s) {
  {
    std::unique_lock lock(mutex_);
    const int limit = std::max(2, config_.settings.catalog_connections);
    const bool is_admitted = released_.wait_for(lock, Seconds(deadline_s - get_monotonic_s()), [&] {
      return is_shut_down_ || !is_connection_limited(lane) ||
             (active_count_ < limit && (lane != Lane::bulk || bulk_count_ < limit / 2));
    });
    if (is_shut_down_) return make_error(ErrorCode::unavailable, "the process is stopping");
    if (!is_admitted) return make_error(ErrorCode::unavailable, "all {} connections are busy", limit);
    active_count_ += static_cast<int>(is_connection_limited(lane));
    bulk_count_ += static_cast<int>(lane == Lane::bulk);
    const auto idle = std::ranges::find(idle_connections_.rbegin(), idle_connections_.rend(),
                                        get_connection_group(lane), &PooledConnection::group);
    if (idle != idle_connections_.rend()) {
      PooledConnection pooled = std::move(*idle);
      idle_connections_.erase(std::next(idle).base());
      return pooled;
    }
  }
  Result<PooledConnection> pooled = search_limiter_.admit_search(get_monotonic_s()).and_then([&] {
    Result<PooledConnection> connected = open_connection(deadline_s);
    if (connected) {
      search_limiter_.record_success();
    } else {
      search_limiter_.record_failure(get_monotonic_s(), connected.error().message);
    }
    return connected;
  });
  if (!pooled) release_connection(lane, {});
  return pooled;
}

void Transport::release_connection(Lane lane, PooledConnection pooled) {
  const std::lock_guard lock(mutex_);
  active_count_ -= static_cast<int>(is_connection_limited(lane));
  bulk_count_ -= static_cast<int>(lane == Lane::bulk);
  if (pooled.connection && pooled.connection->is_reusable() && pooled.member_index == primary_index_) {
    pooled.group = get_connection_group(lane);
    idle_connections_.push_back(std::move(pooled));
  }
  released_.notify_all();
}

Result<Transport::PooledConnection> Transport::open_connection(double deadline_s) {
  std::vector<std::string> messages;
  const size_t first_index = candidate_index_;
  for (size_t offset = 0; offset < members_.size(); ++offset) {
    const size_t member_index = (first_index + offset) % members_.size();
    const double probe_deadline_s = std::min(deadline_s, get_monotonic_s() + probe_timeout_s_);
    auto connection =
        Connection::open(members_[member_index], [&] { return is_shut_down_ || get_monotonic_s() > probe_deadline_s; });
    const Status status =
        connection ? check_member(**connection, deadline_s, member_index) : tl::unexpected(connection.error());
    if (status) {
      set_primary(member_index);
      return PooledConnection{std::move(*connection), member_index};
    }
    const ErrorCode code = status.error().code;
    if (code != ErrorCode::unavailable && code != ErrorCode::corrupt) return tl::unexpected(status.error());
    messages.push_back(status.error().message);
  }
  return make_error(ErrorCode::unavailable, "{}", fmt::join(messages, "; "));
}

// The check is itself a replicated commit, so a deposed primary can neither pass it nor halt the cluster (R1, R7).
Status Transport::check_member(Connection& connection, double deadline_s, size_t member_index) {
  if (!is_migrated_ && options_.schema_update == SchemaUpdate::replace) {
    const size_t first_primary_index = primary_index_;
    FTA_TRY(migrate_schema(connection, config_, true, [&] {
      return is_shut_down_ || get_monotonic_s() > deadline_s ||
             (primary_index_ != first_primary_index && primary_index_ != member_index);
    }));
  }
  const json::array requests{json::object{
      {"cluster_id", config_.cluster_id}, {"node_name", options_.node_name}, {"position", to_json(get_position())}}};
  deadline_s = std::min(deadline_s, get_monotonic_s() + probe_timeout_s_);
  const AbandonCheck should_abandon = [&] { return is_shut_down_ || get_monotonic_s() > deadline_s; };
  const auto run_check = [&] {
    return execute_batch(connection, "check_catalog", json::serialize(requests), true, should_abandon);
  };
  Result<json::array> responses = run_check();
  if (!responses && responses.error().code == ErrorCode::internal && options_.schema_update != SchemaUpdate::none) {
    // A catalog that has lost all its disks needs the schema to record the halt.
    FTA_TRY(migrate_schema(connection, config_, false, should_abandon));
    responses = run_check();
  }
  FTA_TRY(unwrap_response(std::move(FTA_TRY(std::move(responses)).front())));
  is_migrated_ = true;
  return {};
}

void Transport::set_primary(size_t member_index) {
  const std::lock_guard lock(mutex_);
  candidate_index_ = member_index;
  if (primary_index_.exchange(member_index) != member_index) idle_connections_.clear();
}

CatalogPosition Transport::get_position() const {
  const std::lock_guard lock(mutex_);
  return position_;
}

void Transport::advance_position(const CatalogPosition& position) {
  const std::lock_guard lock(mutex_);
  position_.transaction_id = std::max(position_.transaction_id, position.transaction_id);
  position_.heartbeat_count = std::max(position_.heartbeat_count, position.heartbeat_count);
}

void Transport::shut_down() {
  const std::lock_guard lock(mutex_);
  is_shut_down_ = true;
  released_.notify_all();
}

}  // namespace fta::catalog
