#include "catalog_server/liveness.h"

#include <spdlog/spdlog.h>

#include "catalog/admin_operations.h"
#include "catalog/status_operations.h"
#include "catalog_server/node_table.h"
#include "catalog_server/wake_up_queue.h"
#include "common/clock.h"
#include "common/random.h"

namespace fta::catalog_server {
namespace {

using catalog::WakeUp;

constexpr double kCallTimeoutS = 5;
constexpr double kMinLoadIntervalS = 0.01;
constexpr double kMaxLoadIntervalS = 1;  // The one slow poll that covers the lost wake-ups of all nodes.
constexpr double kLeaseChecksPerHeartbeat = 5;
constexpr double kCheckpointPollIntervalS = 0.1;
constexpr double kMinSchedulerWakeUpIntervalS = 0.04;  // The leader's tick.
constexpr double kMaxPublisherWaitS = 60;

// Parses WAKE_UP or WAKE_UP/NODE_ID. Returns nothing for the topics of other subscribers.
std::optional<AddressedWakeUp> parse_topic(const std::string& topic) {
  const size_t separator = topic.find('/');
  AddressedWakeUp parsed;
  if (!boost::describe::enum_from_string(topic.substr(0, separator).c_str(), parsed.wake_up)) return std::nullopt;
  if (separator != std::string::npos) parsed.node_id.value = std::strtoll(topic.c_str() + separator + 1, nullptr, 10);
  return parsed;
}

class Liveness final : public Extension {
 public:
  Liveness(ExtensionHost& host, const Settings& settings, MembershipChanges membership)
      : host_(host), settings_(settings), table_(settings, generate_random_id(), started_at_s_) {
    table_.apply_membership(std::move(membership), started_at_s_);
    const double lease_interval_s = settings.heartbeat_interval_s / kLeaseChecksPerHeartbeat;
    // Separate threads, because each of the first three can wait for the database.
    threads_.push_back(run_periodically(kMinLoadIntervalS, std::bind_front(&Liveness::load_membership, this)));
    threads_.push_back(run_periodically(lease_interval_s, [this](const auto&) { check_leases(); }));
    threads_.push_back(run_periodically(kCheckpointPollIntervalS, [this](const auto&) { store_checkpoints(); }));
    threads_.push_back(run_periodically(0, std::bind_front(&Liveness::publish_wake_ups, this)));
  }

  std::optional<Result<std::string>> intercept_call(const std::string&, const std::string& function,
                                                    std::string& request) override {
    using namespace catalog;
    if (function == SendHeartbeat::kFunction) return answer_heartbeat(request);
    if (function == GetNodeChanges::kFunction) return answer_node_changes(request);
    if (function == ReportDrives::kFunction) return answer_drive_report(request);
    if (function == ListNodes::kFunction) return add_reports(request, &NodeTable::list_buffer_reports);
    if (function == ListDrives::kFunction) return add_reports(request, &NodeTable::list_drive_reports);
    if (function != GetStatus::kFunction) return std::nullopt;
    if (!is_waiting_for_reports()) return add_reports(request, &NodeTable::sum_reports);
    return make_error(ErrorCode::unavailable, "the new primary is waiting for the nodes' reports");
  }

  void observe_commit(const std::string&, std::span<const std::string> topics) override {
    if (topics.empty()) return;
    const std::lock_guard lock(mutex_);
    for (const std::string& topic : topics) {
      const std::optional<AddressedWakeUp> parsed = parse_topic(topic);
      if (!parsed) continue;
      if (parsed->wake_up == WakeUp::nodes) {
        ++commit_count_;
        membership_changed_.notify_one();
      } else if (parsed->node_id) {
        queue_wake_up(*parsed, parsed->wake_up == WakeUp::notices ? settings_.notice_poll_interval_s : 0);
      } else if (const NodeId leader_id = table_.get_leader_id()) {
        queue_wake_up({parsed->wake_up, leader_id}, kMinSchedulerWakeUpIntervalS);
      }
    }
  }

 private:
  Result<std::string> answer_heartbeat(const std::string& request) {
    auto heartbeat = FTA_TRY(parse_json<catalog::SendHeartbeat>(request));
    std::unique_lock lock(mutex_);
    catalog::HeartbeatAnswer answer = FTA_TRY(table_.record_heartbeat(std::move(heartbeat), get_monotonic_s()));
    answer.revocations_age_ms = static_cast<int64_t>(1000 * (get_monotonic_s() - load_started_at_s_));
    wake_schedulers();
    lock.unlock();
    answer.unix_time_s = static_cast<int64_t>(get_unix_time_s());
    return format_json(answer);
  }

  Result<std::string> answer_drive_report(const std::string& request) {
    const auto report = FTA_TRY(parse_json<catalog::ReportDrives>(request));
    const std::lock_guard lock(mutex_);
    table_.record_drives(report);
    wake_schedulers();
    return "{}";
  }

  Result<std::string> answer_node_changes(const std::string& request) {
    const auto operation = FTA_TRY(parse_json<catalog::GetNodeChanges>(request));
    const std::lock_guard lock(mutex_);
    return table_.get_feed().format_changes(
        operation, {.commit_count = commit_count_, .included_commit_count = loaded_commit_count_});
  }

  // Returns an answer only for a malformed request.
  std::optional<Result<std::string>> add_reports(std::string& request, json::value (NodeTable::*get_reports)() const) {
    Result<json::value> arguments = parse_json(request);
    if (!arguments || !arguments->is_object()) return make_error(ErrorCode::invalid_argument, "expected a JSON object");
    std::unique_lock lock(mutex_);
    arguments->get_object()["reports"] = (table_.*get_reports)();
    lock.unlock();
    request = json::serialize(*arguments);
    return std::nullopt;
  }

  // A status from checkpoints would show lower counters than the previous primary did.
  bool is_waiting_for_reports() {
    if (get_monotonic_s() > started_at_s_ + 2 * settings_.heartbeat_interval_s) return false;
    const std::lock_guard lock(mutex_);
    return !table_.has_all_reports();
  }

  void load_membership(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    // A node relies on a load's revocations_version for two heartbeat intervals, of which its delivery can take one.
    const Seconds interval(std::min(kMaxLoadIntervalS, settings_.heartbeat_interval_s / 2));
    membership_changed_.wait_for(lock, stop, interval, [&] { return loaded_commit_count_ < commit_count_; });
    if (stop.stop_requested()) return;
    const double start_s = get_monotonic_s();
    const int64_t commit_count = commit_count_;
    const LoadMembership request{table_.get_list_version()};
    Result<MembershipChanges> changes = call_unlocked(lock, request);
    if (!changes) return;
    if (!changes->rows.empty()) queue_wake_up({WakeUp::nodes}, settings_.heartbeat_interval_s);
    table_.apply_membership(std::move(*changes), get_monotonic_s());
    loaded_commit_count_ = commit_count;
    load_started_at_s_ = start_s;
    wake_schedulers();
  }

  void check_leases() {
    std::unique_lock lock(mutex_);
    advance_time();
    for (const catalog::NodeInfo& node : table_.list_liveness_changes()) {
      if (!table_.is_liveness_change_due(node)) continue;  // A heartbeat has arrived during the previous call.
      if (node.is_alive) {
        spdlog::warn("expiring node {}: no heartbeat for lease_timeout_s={}", node.name, settings_.lease_timeout_s);
      } else {
        spdlog::info("reviving node {}: it has sent a heartbeat after its expiry", node.name);
      }
      const auto result = node.is_alive ? call_unlocked(lock, ExpireNode{node.incarnation})
                                        : call_unlocked(lock, ReviveNode{node.incarnation});
      if (!result && result.error().code == ErrorCode::unavailable) return;
      advance_time();
    }
  }

  void store_checkpoints() {
    std::unique_lock lock(mutex_);
    StoreReports checkpoints = table_.collect_checkpoints(get_monotonic_s());
    if (checkpoints.reports.empty() || !call_unlocked(lock, checkpoints)) return;
    table_.record_checkpoints(std::move(checkpoints), get_monotonic_s());
  }

  void publish_wake_ups(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    const double due_s = wake_ups_.get_next_due_s();
    wake_up_queued_.wait_for(lock, stop, Seconds(std::min(due_s - get_monotonic_s(), kMaxPublisherWaitS)),
                             [&] { return wake_ups_.get_next_due_s() < due_s; });
    const std::vector<AddressedWakeUp> due_wake_ups = wake_ups_.take_due_wake_ups(get_monotonic_s());
    lock.unlock();
    for (const auto& [wake_up, node_id] : due_wake_ups) {
      host_.publish(catalog::get_wake_up_topic(node_id), get_name(wake_up));
    }
  }

  // The remaining methods require mutex_.

  template <class Operation>
  Result<typename Operation::Response> call_unlocked(std::unique_lock<std::mutex>& lock, const Operation& operation) {
    lock.unlock();
    auto response = host_.call(operation, kCallTimeoutS);
    if (!response) spdlog::warn("{} will be repeated: {}", Operation::kFunction, response.error().message);
    lock.lock();
    return response;
  }

  void advance_time() {
    table_.advance_time(get_monotonic_s());
    wake_schedulers();
  }

  // Other nodes learn of changed reports from the answers to their heartbeats.
  void wake_schedulers() {
    const int64_t version = table_.get_feed().get_version();
    if (std::exchange(announced_version_, version) == version) return;
    for (const NodeId node_id : table_.get_scheduler_ids()) {
      queue_wake_up({WakeUp::nodes, node_id}, kMinSchedulerWakeUpIntervalS);
    }
  }

  void queue_wake_up(const AddressedWakeUp& wake_up, double min_interval_s) {
    if (wake_ups_.add_wake_up(wake_up, min_interval_s, get_monotonic_s())) wake_up_queued_.notify_one();
  }

  ExtensionHost& host_;
  const Settings settings_;
  const double started_at_s_ = get_monotonic_s();
  std::mutex mutex_;
  std::condition_variable_any membership_changed_;
  std::condition_variable_any wake_up_queued_;
  NodeTable table_;
  WakeUpQueue wake_ups_;
  int64_t commit_count_ = 0;  // Of the transactions that changed the membership.
  int64_t loaded_commit_count_ = 0;
  double load_started_at_s_ = 0;  // Of the last successful load_membership.
  int64_t announced_version_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace

ExtensionFactory make_liveness_factory(const Settings& settings) {
  return [settings](ExtensionHost& host) -> Result<std::unique_ptr<Extension>> {
    return std::make_unique<Liveness>(host, settings, FTA_TRY(host.call(LoadMembership{}, kCallTimeoutS)));
  };
}

}  // namespace fta::catalog_server
