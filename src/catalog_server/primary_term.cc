#include "catalog_server/primary_term.h"

#include <spdlog/spdlog.h>

#include <future>

#include "catalog/backup_operations.h"
#include "catalog/schema.h"
#include "common/clock.h"
#include "common/random.h"

namespace fta::catalog_server {
namespace {

using catalog::MessageKind;
using catalog::OpenSession;

constexpr double kOwnCallTimeoutS = 30;
constexpr double kMonitorIntervalS = 0.25;
constexpr double kBackendExitTimeoutS = 10;  // An abandoned backend normally exits within 3 s.
constexpr double kTimerResetDelayS = 3;      // After a step of the clock, so that one reset covers a series of steps.
constexpr double kProbeIntervalS = 0.5;
// A standby replays this much in about a quarter of a second, which a promotion would have to wait for.
constexpr int64_t kMaxReplayLagBytes = 8 << 20;

// The least lag counts, so that a member that is catching up, or is paused, slows nobody.
constexpr const char* kSampleSql = R"(
SELECT json_build_object('replay_lag_bytes', coalesce(min(flush_lsn - replay_lsn), 0),
                         'time_s', date_part('epoch', now()))
FROM pg_stat_get_wal_senders())";

// PostgreSQL's timers use the wall clock, so a step back delays them by its size. A lock wait from before the step has
// neither a timeout nor a deadlock check, and autovacuum sleeps until a reload.
constexpr const char* kResetTimersSql = R"(
SELECT pg_reload_conf(), count(pg_terminate_backend(pid)) FROM pg_stat_activity
WHERE wait_event_type = 'Lock' AND xact_start > clock_timestamp())";

struct PostgresqlSample {
  int64_t replay_lag_bytes = 0;
  double time_s = 0;
  FTA_FIELDS(PostgresqlSample, replay_lag_bytes, time_s)
};

// Nobody is served until the migration has its locks, for which it waits one second.
constexpr const char* kEndLongTransactionsSql = R"(
SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
WHERE datname = 'fta' AND backend_type = 'client backend' AND xact_start < now() - interval '1 s')";

// Returns a BeginTerm. The end of a term is its timeline's switch point, not the first LSN of the next term: a
// restored catalog writes WAL in between.
constexpr const char* kHistorySql = R"(
SELECT json_build_object('timeline', ('x' || name)::bit(32)::bigint, 'end_lsns', (
  SELECT json_object_agg(fields[1], fields[2])
  FROM regexp_matches(pg_read_file('pg_wal/' || name || '.history', 0, 16777216, true), '^(\d+)\t(\S+)', 'gn') fields))
FROM left(pg_walfile_name(pg_current_wal_insert_lsn()), 8) name)";

// See terms.sql.
struct BeginTerm {
  FTA_OPERATION(begin_term, single, std::vector<std::string>)
  std::string term_id;
  int64_t timeline = 0;
  std::map<std::string, std::string> end_lsns;
  FTA_FIELDS(BeginTerm, term_id, timeline, end_lsns)
};

}  // namespace

PrimaryTerm::PrimaryTerm(const ServerOptions& options, BackendPool& pool)
    : options_(options),
      term_id_(generate_random_id()),
      dispatcher_(options.config, options.member, term_id_, pool, std::bind_front(&PrimaryTerm::observe_commit, this)) {
}

PrimaryTerm::~PrimaryTerm() {
  request_stop();
  threads_.clear();
  std::unique_ptr<Extension> extension;  // Destroyed after the unlock, because it joins threads.
  const std::lock_guard lock(extension_mutex_);
  extension.swap(extension_);
}

Status PrimaryTerm::migrate_schema() {
  const auto is_current = call_function("", catalog::Lane::utility, catalog::make_schema_check(), kOwnCallTimeoutS);
  const bool is_empty = !is_current && is_current.error().code == ErrorCode::internal;
  if (!is_empty && FTA_TRY(is_current) == json::value(true)) return {};
  const std::string script = FTA_TRY(catalog::make_migration_script(options_.config));
  is_migrating_ = true;
  const auto outcome = call_function("", catalog::Lane::utility, script, catalog::kUtilityTimeoutS);
  is_migrating_ = false;
  if (outcome) return {};
  FTA_TRY(query_as_superuser(kEndLongTransactionsSql));
  return tl::unexpected(outcome.error());
}

Status PrimaryTerm::begin() {
  FTA_TRY(migrate_schema());
  auto request = FTA_TRY(query_as_superuser(kHistorySql).and_then(parse_json<BeginTerm>));
  request.term_id = term_id_;
  const std::vector<std::string> read_only_functions = FTA_TRY(call(request, kOwnCallTimeoutS));
  FTA_TRY(call(catalog::make_backup_inventory(options_.config), kOwnCallTimeoutS));
  dispatcher_.begin_slow_start();
  dispatcher_.set_read_only_functions({read_only_functions.begin(), read_only_functions.end()});
  threads_.push_back(run_periodically(kMonitorIntervalS, [this](const auto&) { monitor_postgresql(); }));
  threads_.push_back(run_periodically(kProbeIntervalS, [this](const auto&) { probe_catalog(); }));
  if (!options_.create_extension) return {};
  std::unique_ptr<Extension> extension = FTA_TRY(options_.create_extension(*this));
  const std::lock_guard lock(extension_mutex_);
  extension_ = std::move(extension);
  return {};
}

Result<std::string> PrimaryTerm::query_as_superuser(const std::string& sql) {
  const catalog::AbandonCheck is_overdue = catalog::make_deadline_check(kOwnCallTimeoutS);
  const auto should_abandon = [&] { return dispatcher_.is_stopped() || is_overdue(); };
  if (!superuser_connection_ || !superuser_connection_->is_reusable()) {
    superuser_connection_ = FTA_TRY(catalog::Connection::open(options_.superuser_parameters, should_abandon));
  }
  return superuser_connection_->execute_prepared(sql, {}, should_abandon);
}

void PrimaryTerm::monitor_postgresql() {
  const auto sample = query_as_superuser(kSampleSql).and_then(parse_json<PostgresqlSample>);
  dispatcher_.set_replay_lagging(sample && sample->replay_lag_bytes > kMaxReplayLagBytes);
  if (sample) check_clock(sample->time_s);
  check_abandoned_backends();
}

void PrimaryTerm::check_clock(double postgresql_time_s) {
  if (const double step_s = std::exchange(postgresql_time_s_, postgresql_time_s) - postgresql_time_s; step_s > 0) {
    spdlog::warn("the clock has stepped back by {:.1f} s", step_s);
    reset_at_s_ = get_monotonic_s() + kTimerResetDelayS;
  }
  if (get_monotonic_s() >= reset_at_s_ && query_as_superuser(kResetTimersSql)) reset_at_s_ = INFINITY;
}

// A backend that outlasts its connection can hold its locks forever. Only a restart of PostgreSQL ends it.
void PrimaryTerm::check_abandoned_backends() {
  for (const int pid : dispatcher_.take_abandoned_pids()) {
    exit_deadlines_s_.emplace(pid, get_monotonic_s() + kBackendExitTimeoutS);
  }
  if (exit_deadlines_s_.empty()) return;
  const auto pids =
      query_as_superuser("SELECT json_agg(pid) FROM pg_stat_get_activity(NULL)").and_then(parse_json<std::vector<int>>);
  if (!pids) return;
  std::erase_if(exit_deadlines_s_, [&](const auto& entry) { return std::ranges::count(*pids, entry.first) == 0; });
  double hung_at_s = INFINITY;
  for (const auto& [pid, deadline_s] : exit_deadlines_s_) {
    if (deadline_s >= std::min(hung_at_s, get_monotonic_s())) continue;
    hung_at_s = deadline_s;
    if (std::isinf(hung_at_s_)) spdlog::warn("the abandoned PostgreSQL backend with pid={} has not exited", pid);
  }
  hung_at_s_ = hung_at_s;
}

// Its commit shows that an idle server makes progress. After a halt, each client learns of it from its next session.
void PrimaryTerm::probe_catalog() {
  const auto response = call(OpenSession{options_.config.cluster_id}, kOwnCallTimeoutS);
  if (response || response.error().code != ErrorCode::halted) return;
  const std::lock_guard lock(clients_mutex_);
  for (const auto& session : std::exchange(sessions_, {})) {
    if (const auto client = session.lock()) client->channel.close();
  }
}

Status PrimaryTerm::handle_message(const std::shared_ptr<const Client>& client, catalog::MessageHeader& header,
                                   std::string_view body) {
  if (header.kind != MessageKind::call && header.kind != MessageKind::subscribe) {
    return make_error(ErrorCode::invalid_argument, "a client cannot send a {} message", get_name(header.kind));
  }
  std::unique_lock lock(clients_mutex_);
  // It was meant for an earlier term. The client sends it again once it has this term's status.
  if (!sessions_.contains(client) && header.name != OpenSession::kFunction) return {};
  if (header.kind == MessageKind::subscribe) {
    subscribers_[header.name].insert(client);
    client->channel.send(
        catalog::encode_message({.kind = MessageKind::push, .name = header.name, .term_id = term_id_}));
  } else {
    lock.unlock();
    handle_call(client, header, body);
  }
  return {};
}

void PrimaryTerm::handle_call(const std::shared_ptr<const Client>& client, catalog::MessageHeader& header,
                              std::string_view body) {
  if (header.name == catalog::CheckBackupWait::kFunction) {
    const Status status = dispatcher_.check_backup_wait();
    const Result<std::string> text = status ? "{}" : catalog::format_error_response(status.error());
    return send_answer(*client, header.call_id, 0, text);
  }
  std::string request(body);
  // The extension is set before the first message, and removed after the last.
  if (const auto response =
          extension_ ? extension_->intercept_call(client->hello.node_name, header.name, request) : std::nullopt) {
    // It authorizes nothing, so it has no position. Only `unavailable` makes the client call again.
    const bool is_final = !*response && response->error().code != ErrorCode::unavailable;
    const Result<std::string> text = is_final ? catalog::format_error_response(response->error()) : *response;
    return send_answer(*client, header.call_id, 0, text);
  }
  const bool opens_session = header.name == OpenSession::kFunction;
  const auto respond = [this, opens_session, call_id = header.call_id,
                        caller = std::weak_ptr(client)](const Result<std::string_view>& response) {
    const auto recipient = caller.lock();
    if (!recipient) return;
    if (opens_session && response.and_then(catalog::parse_response)) {
      const std::lock_guard lock(clients_mutex_);
      sessions_.insert(caller);
    }
    send_answer(*recipient, call_id, dispatcher_.get_confirmed_lsn(), response);
  };
  const double now_s = get_monotonic_s();
  dispatcher_.submit_call({std::move(header.name), header.lane, std::move(header.user), std::move(request), now_s,
                           now_s + static_cast<double>(header.timeout_ms) / 1000,
                           client->hello.waits_for_backup && !opens_session, client, respond, header.durability});
}

void PrimaryTerm::send_answer(const Client& client, int64_t call_id, int64_t lsn,
                              const Result<std::string_view>& response) const {
  catalog::MessageHeader header{.kind = MessageKind::answer, .call_id = call_id, .term_id = term_id_, .lsn = lsn};
  if (!response) header.error_code = response.error().code;
  client.channel.send(catalog::encode_message(std::move(header), response ? *response : response.error().message));
}

void PrimaryTerm::remove_client(const std::shared_ptr<const Client>& client) {
  const std::lock_guard lock(clients_mutex_);
  sessions_.erase(client);
  for (auto& [topic, subscribers] : subscribers_) subscribers.erase(client);
}

// These calls do not wait for the backup, whose nodes stream only once the term serves them.
Result<json::value> PrimaryTerm::call_function(const std::string& function, catalog::Lane lane, std::string request,
                                               double timeout_s) {
  const auto promise = std::make_shared<std::promise<Result<std::string>>>();
  std::future<Result<std::string>> answer = promise->get_future();
  const double now_s = get_monotonic_s();
  dispatcher_.submit_call(
      {function, lane, "", std::move(request), now_s, now_s + timeout_s, false, promise,
       [promise](const Result<std::string_view>& response) { promise->set_value(Result<std::string>(response)); }});
  if (answer.wait_for(Seconds(timeout_s)) != std::future_status::ready) {
    return make_error(ErrorCode::unavailable, "{} has not committed within {} s", function, timeout_s);
  }
  return answer.get().and_then(catalog::parse_response);
}

void PrimaryTerm::observe_commit(const std::string& function, std::span<const std::string> topics) {
  if (const std::shared_lock lock(extension_mutex_); extension_) extension_->observe_commit(function, topics);
  for (const std::string& topic : topics) publish(topic, "");
}

void PrimaryTerm::publish(std::string topic, std::string payload) {
  const std::string message =
      catalog::encode_message({.kind = MessageKind::push, .name = topic, .term_id = term_id_}, payload);
  const std::lock_guard lock(clients_mutex_);
  const auto entry = subscribers_.find(topic);
  if (entry == subscribers_.end()) return;
  for (const auto& subscriber : entry->second) {
    if (const auto client = subscriber.lock()) client->channel.send(message);
  }
}

}  // namespace fta::catalog_server
