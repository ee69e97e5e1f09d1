#include "catalog/membership.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "catalog/member_history.h"
#include "catalog/protocol.h"
#include "catalog/retry.h"
#include "common/clock.h"
#include "common/fault_point.h"
#include "common/progress.h"
#include "common/random.h"

namespace fta::catalog {
namespace {

constexpr const char* kNodeStateFile = "node.json";
constexpr double kLookUpTimeoutS = 2;
constexpr double kSaveTimeoutS = 2;  // A hung disk must not withhold the answer to a request that has committed.
constexpr double kRefreshRetryDelayS = 0.01;
constexpr double kMaxIdleTimeAgeS = 2;  // A report in which only the drives' idle time has grown is sent this often.
constexpr double kMaxReportAgeS = 30;   // Repairs a report that a delayed call has overwritten.
constexpr double kHeartbeatSlotsPerInterval = 10;

// About `interval_s`. It ends on a grid of Unix time, so that the server handles many heartbeats in one wake-up of its
// threads. The random slot spreads the nodes over the grid again after a failover has put them in step.
double draw_heartbeat_delay_s(double interval_s) {
  const double slot_s = interval_s / kHeartbeatSlotsPerInterval;
  const double now_s = get_unix_time_s();
  return slot_s * std::floor((now_s + interval_s) / slot_s + 2 * draw_fraction() - 0.5) - now_s;
}

// parse_json would read a damaged key as an absent one. Version 0.1.0 wrote fewer keys, but no others.
Status check_keys(const json::value& stored, const json::value& known) {
  if (!stored.is_object() || !known.is_object()) return {};
  for (const auto& member : stored.get_object()) {
    const json::value* field = known.get_object().if_contains(member.key());
    if (field == nullptr) {
      return make_error(ErrorCode::invalid_argument, "unknown key {}", format_json(std::string(member.key())));
    }
    FTA_TRY(check_keys(member.value(), *field));
  }
  return {};
}

Result<NodeState> parse_node_state(std::string_view text) {
  const json::value stored = FTA_TRY(parse_json(text));
  NodeState state = FTA_TRY(from_json<NodeState>(stored));
  if (state.format_version != NodeState::kFormatVersion) {
    return make_error(ErrorCode::invalid_argument, "unknown format_version {}", state.format_version);
  }
  FTA_TRY(check_keys(stored, to_json(state)));
  if (state.cluster_id.empty() || state.node_name.empty()) {
    return make_error(ErrorCode::invalid_argument, "cluster_id or node_name is missing");
  }
  return state;
}

Result<CatalogPosition> read_position(const ClusterConfig& config, const NodeConfig& node) {
  const Result<NodeState> result = read_node_state(node.data_directory);
  if (!result && result.error().code == ErrorCode::not_found) return CatalogPosition{};
  const NodeState state = FTA_TRY(result);
  if (state.cluster_id != config.cluster_id || state.node_name != node.name) {
    exit_with_alarm({ErrorCode::halted, fmt::format("{} belongs to node {} of cluster {}", node.data_directory,
                                                    state.node_name, state.cluster_id)});
  }
  return state.position;
}

// A list from a member of this machine is more exact than that of `config`.
Status record_first_members(const ClusterConfig& config) {
  const MemberHistory history = FTA_TRY(MemberHistory::open_file(config));
  return FTA_TRY(history.read_members()).empty() ? history.record_members(list_member_addresses(config)) : Status();
}

}  // namespace

void exit_with_alarm(const Error& error) {
  spdlog::critical("ALARM: this node stops and leaves its data untouched: {}", error.message);
  spdlog::default_logger()->flush();
  std::_Exit(Membership::kHaltExitStatus);
}

Result<NodeState> read_node_state(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kNodeStateFile;
  Result<NodeState> state = read_file(path).and_then(parse_node_state);
  if (!state) return make_error(state.error().code, "{}: {}", path.native(), state.error().message);
  return state;
}

Result<File> lock_data_directory(const std::filesystem::path& data_directory) {
  File file = FTA_TRY(File::open(data_directory / "node.lock", O_RDWR | O_CREAT));
  if (FTA_TRY(file.try_lock())) return file;
  return make_error(ErrorCode::already_exists, "another process is using the data directory {}",
                    data_directory.native());
}

Result<std::unique_ptr<Membership>> Membership::join(const ClusterConfig& config, const NodeConfig& node) {
  std::unique_ptr<Membership> self(new Membership);
  const std::filesystem::path directory = node.data_directory;
  FTA_TRY(create_synced_directories(directory));
  self->directory_lock_ = FTA_TRY(lock_data_directory(directory));
  self->cluster_id_ = config.cluster_id;
  self->node_name_ = node.name;
  self->role_ = node.role;
  self->state_path_ = directory / kNodeStateFile;
  const CatalogPosition position = FTA_TRY(read_position(config, node));
  self->catalog_ = std::make_unique<Catalog>(
      config, CatalogOptions{.node_name = node.name,
                             .seen_position = position,
                             .on_halt = exit_with_alarm,
                             .on_request_commit = std::bind_front(&Membership::wait_for_position_save, self.get()),
                             .can_change_data = node.role == Role::buffer || node.role == Role::tape});

  RegisterNode request{node.name, node.role, get_node_url(config, node), node.failure_domain, generate_random_id()};
  request.library = node.library;
  request.disk_generation = node.disk_generation;
  while (!self->registration_.node_id) {
    request.previous_incarnation = self->registration_.incarnation.value;
    self->registration_ = FTA_TRY(retry_while_unavailable([&] { return self->catalog_->call(request); }));
  }
  self->ids_ = std::make_unique<IdGenerator>(self->get_incarnation());
  const double interval_s = config.settings.heartbeat_interval_s;
  self->start_heartbeats(interval_s);
  self->subscribe_to_wake_ups();
  FTA_TRY(retry_while_unavailable([&] { return self->refresh_nodes(config.settings.catalog_wait_s); }));
  self->start_following_nodes(config.settings);
  self->save_position();
  if (const Status status = record_first_members(config); !status) {
    spdlog::warn("the catalog's members are not recorded: {}", status.error().message);
  }
  spdlog::info("joined cluster {} with node_id={} incarnation={}", config.cluster_id, self->get_node_id(),
               self->get_incarnation());

  // A separate thread, so that a slow disk cannot delay the heartbeat.
  self->threads_.emplace_back(std::bind_front(&Membership::run_position_saves, self.get(), interval_s));
  return self;
}

void Membership::subscribe_to_wake_ups() {
  for (const NodeId node_id : {NodeId{}, get_node_id()}) {
    subscriptions_.push_back(catalog_->subscribe(get_wake_up_topic(node_id), [this, node_id](std::string_view name) {
      if (node_id) woken_at_s_ = get_monotonic_s();
      WakeUp wake_up = WakeUp::term;
      // Both subscriptions receive an empty payload from a new primary.
      if (name.empty() ? !node_id : boost::describe::enum_from_string(std::string(name).c_str(), wake_up)) {
        wake_ups_.notify_listeners(wake_up);
      }
    }));
  }
}

void Membership::start_heartbeats(double interval_s) {
  threads_.emplace_back([this, interval_s](const std::stop_token& stop) {
    for (WakeUps::Listener listener(wake_ups_, WakeUp::term); !stop.stop_requested();) {
      send_heartbeat();
      listener.wait_for_wake_up(draw_heartbeat_delay_s(interval_s), stop);
    }
  });
}

void Membership::start_following_nodes(const Settings& settings) {
  threads_.emplace_back([this, interval_s = settings.heartbeat_interval_s,
                         wait_s = settings.catalog_wait_s](const std::stop_token& stop) {
    for (WakeUps::Listener listener(wake_ups_, WakeUp::nodes); !stop.stop_requested();) {
      const bool has_changes = listener.wait_for_wake_up(2 * interval_s, stop);
      const ProgressWatch watch("the refresh of the node list");
      FTA_FAULT_POINT("membership.before_refresh");
      const Status status = has_changes ? refresh_nodes(wait_s) : Status{};
      if (!status) spdlog::warn("keeping the old node list: {}", status.error().message);
    }
  });
}

Status Membership::check_catalog(const ClusterConfig& config, const NodeConfig& node, double timeout_s) {
  const auto position = FTA_TRY(read_position(config, node));
  Catalog catalog(config, {node.name, position, exit_with_alarm, false});
  FTA_TRY(catalog.call(ListNodes{}, timeout_s));
  return {};
}

Membership::~Membership() {
  if (catalog_) catalog_->shut_down();
}

void Membership::send_heartbeat() {
  const ProgressWatch watch("the heartbeat");  // The reporter takes the locks that the role's work depends on.
  const std::lock_guard send_lock(send_mutex_);
  NodeReport report;
  {
    const std::lock_guard lock(reporter_mutex_);
    if (reporter_) reporter_(report);
    report.alarms.insert(report.alarms.end(), process_alarms_.begin(), process_alarms_.end());
  }
  if (has_save_failed_) report.alarms.push_back("cannot write " + state_path_.native());
  const double sent_at_s = get_monotonic_s();
  const Result<HeartbeatAnswer> response = deliver_report(report);
  if (response) {
    if (response->unix_time_s > 0)
      catalog_clock_offset_s_ = static_cast<double>(response->unix_time_s) - get_monotonic_s();
    revocations_version_ = response->revocations_version;
    revocations_confirmed_at_s_ = sent_at_s - static_cast<double>(response->revocations_age_ms) / 1000;
    heartbeat_sent_at_s_ = sent_at_s;
    has_orders_ = response->has_orders;
    if (response->has_node_changes) wake_ups_.notify_listeners(WakeUp::nodes);
    return;
  }
  if (response.error().code == ErrorCode::halted || response.error().code == ErrorCode::fenced)
    exit_with_alarm(response.error());
  spdlog::warn("heartbeat failed: {}", response.error().message);
}

// Decoding a report costs the server as much as the rest of a heartbeat, so an unchanged one is omitted.
Result<HeartbeatAnswer> Membership::deliver_report(const NodeReport& report) {
  SendHeartbeat heartbeat{.sender = registration_, .cursor = get_nodes()->cursor};
  const double age_s = get_monotonic_s() - delivered_at_s_;
  if (delivered_report_ && are_reports_equivalent(*delivered_report_, report) &&
      age_s < (report.counters == delivered_report_->counters ? kMaxReportAgeS : kMaxIdleTimeAgeS)) {
    const HeartbeatAnswer answer = FTA_TRY(catalog_->call(heartbeat));
    if (!answer.needs_report) return answer;
  }
  heartbeat.report = report;
  delivered_report_.reset();
  const HeartbeatAnswer answer = FTA_TRY(catalog_->call(heartbeat));
  if (!answer.needs_report) delivered_report_ = report;
  delivered_at_s_ = get_monotonic_s();
  return answer;
}

void Membership::run_position_saves(double interval_s, const std::stop_token& stop) {
  std::unique_lock lock(save_mutex_);
  while (!stop.stop_requested()) {
    save_changed_.wait_for(lock, stop, Seconds(interval_s),
                           [&] { return requested_save_count_ > completed_save_count_; });
    const int64_t request_count = requested_save_count_;
    lock.unlock();
    // The catalog client has shut down, so select_saved_position could not check the term.
    if (!stop.stop_requested() || !needs_term_check(catalog_->get_position())) save_position();
    lock.lock();
    completed_save_count_ = request_count;
    save_changed_.notify_all();
  }
}

// R7: a client sees no commit that this node would not miss in an older catalog. Concurrent calls share one write.
void Membership::wait_for_position_save() {
  std::unique_lock lock(save_mutex_);
  const int64_t request_count = ++requested_save_count_;
  save_changed_.notify_all();
  save_changed_.wait_for(lock, Seconds(kSaveTimeoutS), [&] { return completed_save_count_ >= request_count; });
}

bool Membership::needs_term_check(const CatalogPosition& position) const {
  return role_ == Role::scheduler && position.term_id != checked_term_id_;
}

// A scheduler has no data, and its position only protects the commits of the buffer and tape nodes. A term without
// those, as after a restore from a stale backup, must not make it halt the complete catalog.
CatalogPosition Membership::select_saved_position() {
  CatalogPosition position = catalog_->get_position();
  if (!needs_term_check(position)) return position;
  const Result<CatalogPosition> change_end = catalog_->call(GetDataChangeEnd{}, kSaveTimeoutS);
  if (!change_end) return position;
  if (!change_end->term_id.empty()) return *change_end;
  checked_term_id_ = position.term_id;
  return position;
}

// A failure, as on a full disk, only leaves an older position, so the node goes on.
void Membership::save_position() {
  const std::string state = format_json(NodeState{.cluster_id = cluster_id_,
                                                  .node_name = node_name_,
                                                  .position = select_saved_position(),
                                                  .incarnation = get_incarnation()});
  if (state == saved_state_) return;
  const Status status = replace_file(state_path_, state);
  if (status) saved_state_ = state;
  if (!has_save_failed_.exchange(!status) && !status)
    spdlog::error("cannot save the catalog position: {}", status.error().message);
}

Status Membership::refresh_nodes(double timeout_s) {
  const double called_at_s = get_monotonic_s();
  // ThreadSanitizer does not intercept the wait on the steady clock.
  const std::unique_lock refresh_lock(refresh_mutex_, std::chrono::system_clock::now() + Seconds(timeout_s));
  if (!refresh_lock) return make_error(ErrorCode::unavailable, "the catalog has not listed the nodes yet");
  if (refresh_started_at_s_ > called_at_s) return {};
  const double started_at_s = get_monotonic_s();
  const double deadline_s = called_at_s + timeout_s;
  // The server loads a change shortly after it has acknowledged it.
  bool is_list_valid = true;
  for (int64_t required_commit_count = INT64_MAX; get_monotonic_s() < deadline_s; sleep_for(kRefreshRetryDelayS)) {
    auto nodes = std::make_shared<NodeList>(is_list_valid ? *get_nodes() : NodeList{});
    NodeChanges changes = FTA_TRY(catalog_->call(GetNodeChanges{role_, nodes->cursor}, deadline_s - get_monotonic_s()));
    required_commit_count = std::min(required_commit_count, changes.reports.commit_count);
    const bool is_current = changes.reports.included_commit_count >= required_commit_count;
    is_list_valid = apply_node_changes(*nodes, std::move(changes));
    if (!is_list_valid) continue;
    const std::lock_guard lock(nodes_mutex_);
    nodes_ = std::move(nodes);
    if (!is_current) continue;
    refresh_started_at_s_ = started_at_s;
    return {};
  }
  return make_error(ErrorCode::unavailable, "the catalog server has not loaded the node list within {} s", timeout_s);
}

std::shared_ptr<const NodeList> Membership::get_nodes() const {
  const std::lock_guard lock(nodes_mutex_);
  return nodes_;
}

Result<std::string> Membership::look_up_url(NodeId node_id) {
  if (find_node(*get_nodes(), node_id) == nullptr) FTA_TRY(refresh_nodes(kLookUpTimeoutS));
  const auto list = get_nodes();
  if (const NodeInfo* node = find_node(*list, node_id)) return node->url;
  return make_error(ErrorCode::unavailable, "node {} is not known yet", node_id);
}

void Membership::set_reporter(std::function<void(NodeReport&)> reporter) {
  const bool has_report = reporter != nullptr;
  {
    const std::lock_guard lock(reporter_mutex_);
    reporter_ = std::move(reporter);
  }
  if (has_report) send_heartbeat();
}

void Membership::set_process_alarms(std::vector<std::string> alarms) {
  const std::lock_guard lock(reporter_mutex_);
  process_alarms_ = std::move(alarms);
}

void Membership::halt_cluster(const std::string& reason) {
  const auto result = catalog_->call(HaltCluster{fmt::format("node {}: {}", node_name_, reason)});
  if (!result) spdlog::error("cannot halt the other nodes: {}", result.error().message);
  exit_with_alarm({ErrorCode::halted, reason});
}

}  // namespace fta::catalog
