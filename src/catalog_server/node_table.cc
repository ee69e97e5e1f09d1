#include "catalog_server/node_table.h"

#include <algorithm>

#include "catalog/status_operations.h"

namespace fta::catalog_server {
namespace {

constexpr size_t kMaxCheckpointCount = 256;  // Per transaction.

// A takeover is fenced and ends no mount, so it need not wait as long as an expiry does.
double get_leader_timeout_s(const Settings& settings) {
  return std::clamp(3 * settings.heartbeat_interval_s, settings.lease_timeout_s / 2, settings.lease_timeout_s);
}

// An upload has two replicas in different failure domains, so no domain can use more space than all others together.
int64_t sum_usable_bytes(const std::map<std::string, int64_t>& bytes_by_domain) {
  int64_t total_bytes = 0;
  int64_t max_bytes = 0;
  for (const auto& [domain, byte_count] : bytes_by_domain) {
    total_bytes += byte_count;
    max_bytes = std::max(max_bytes, byte_count);
  }
  return std::min(total_bytes, 2 * (total_bytes - max_bytes));
}

}  // namespace

NodeTable::NodeTable(const Settings& settings, std::string server_id, double now_s)
    : lease_timeout_s_(settings.lease_timeout_s),
      leader_timeout_s_(get_leader_timeout_s(settings)),
      leases_(settings.heartbeat_interval_s, now_s),
      feed_(std::move(server_id)) {}

void NodeTable::apply_membership(MembershipChanges changes, double now_s) {
  list_version_ = changes.list_version;
  revocations_version_ = changes.revocations_version;
  term_ = changes.term;
  leader_incarnation_ = changes.leader_incarnation;
  halt_reason_ = std::move(changes.halt_reason);
  for (NodeRow& row : changes.rows) apply_row(std::move(row), now_s);
  std::ranges::sort(changes.node_ids_with_orders);
  for (auto& [node_id, node] : nodes_) {
    node.has_orders = std::ranges::binary_search(changes.node_ids_with_orders, node_id);
  }
  update_leader();
}

void NodeTable::apply_row(NodeRow row, double now_s) {
  const NodeId node_id = row.node.node_id;
  Node& node = nodes_[node_id];
  const catalog::NodeInfo previous = std::exchange(node.info, std::move(row.node));
  feed_.set_node(node.info, row.list_version);
  if (node.info.incarnation != previous.incarnation) {
    node_ids_.erase(previous.incarnation);
    node_ids_[node.info.incarnation] = node_id;
    std::erase(scheduler_ids_, node_id);
    if (node.info.role == Role::scheduler) scheduler_ids_.push_back(node_id);
    if (node.info.role == Role::buffer) feed_.set_buffer_report(node_id, row.stored.report.buffer);
    feed_.reset_drives(node_id);
    node.has_report = false;
    row.stored.incarnation = node.info.incarnation;
    node.record.start_incarnation(std::move(row.stored), now_s);
  } else if (node.info.is_alive == previous.is_alive) {
    return;
  }
  node.has_heartbeat = false;
  node.info.is_alive ? leases_.start_lease(node_id, now_s) : leases_.end_lease(node_id);
}

Result<catalog::HeartbeatAnswer> NodeTable::record_heartbeat(catalog::SendHeartbeat heartbeat, double now_s) {
  const auto [node_id, incarnation] = heartbeat.sender;
  const auto entry = nodes_.find(node_id);
  // Its registration has not been loaded yet.
  if (entry == nodes_.end() || entry->second.info.incarnation < incarnation)
    return catalog::HeartbeatAnswer{.needs_report = true, .revocations_version = revocations_version_};
  Node& node = entry->second;
  if (halt_reason_) return make_error(ErrorCode::halted, "{}", *halt_reason_);
  if (node.info.incarnation != incarnation || node.info.is_removed) {
    return make_error(ErrorCode::fenced, "the incarnation has been revoked");
  }
  node.has_heartbeat = true;
  leases_.record_heartbeat(node_id, now_s);
  if (heartbeat.report) {
    node.has_report = true;
    record_drives({heartbeat.sender, std::exchange(heartbeat.report->drives, {})});
    if (node.info.role == Role::buffer) feed_.set_buffer_report(node_id, heartbeat.report->buffer);
    node.record.set_report(std::move(*heartbeat.report));
  }
  return catalog::HeartbeatAnswer{feed_.has_changes(node.info.role, heartbeat.cursor), node.has_orders,
                                  !node.has_report, revocations_version_};
}

void NodeTable::record_drives(const catalog::ReportDrives& report) {
  if (!node_ids_.contains(report.sender.incarnation)) return;
  for (const catalog::DriveStatus& status : report.drives) feed_.set_drive_status(report.sender.node_id, status);
}

void NodeTable::advance_time(double now_s) {
  leases_.advance_time(now_s);
  update_leader();
}

NodeId NodeTable::get_leader_id() const {
  const auto entry = node_ids_.find(leader_incarnation_);
  return entry == node_ids_.end() ? NodeId{} : entry->second;
}

void NodeTable::update_leader() {
  catalog::LeaderInfo leader{.term = term_, .incarnation = leader_incarnation_, .is_lost = true};
  if (const NodeId node_id = get_leader_id()) {
    const Node& node = nodes_.at(node_id);
    leader.is_lost = !node.info.is_alive || leases_.get_silence_s(node_id) >= leader_timeout_s_;
    leader.repack_reserve_fraction = node.record.get_latest().report.repack_reserve_fraction;
    leader.repack_headroom_bytes = node.record.get_latest().report.repack_headroom_bytes;
  }
  feed_.set_leader(leader);
}

bool NodeTable::is_liveness_change_due(const Node& node) const {
  if (node.info.is_alive) return leases_.get_silence_s(node.info.node_id) >= lease_timeout_s_;
  return node.has_heartbeat && !node.info.is_removed;
}

bool NodeTable::is_liveness_change_due(const catalog::NodeInfo& node) const {
  const Node& current = nodes_.at(node.node_id);
  return current.info.incarnation == node.incarnation && current.info.is_alive == node.is_alive &&
         is_liveness_change_due(current);
}

std::vector<catalog::NodeInfo> NodeTable::list_liveness_changes() const {
  std::vector<catalog::NodeInfo> changes;
  for (const auto& [node_id, node] : nodes_) {
    if (is_liveness_change_due(node)) changes.push_back(node.info);
  }
  return changes;
}

StoreReports NodeTable::collect_checkpoints(double now_s) const {
  StoreReports checkpoints;
  for (const auto& [node_id, node] : nodes_) {
    if (node.record.is_checkpoint_due(now_s)) checkpoints.reports.push_back(node.record.get_latest());
    if (checkpoints.reports.size() == kMaxCheckpointCount) break;
  }
  return checkpoints;
}

void NodeTable::record_checkpoints(StoreReports checkpoints, double now_s) {
  for (StoredReport& stored : checkpoints.reports) {
    const auto entry = node_ids_.find(stored.incarnation);
    if (entry != node_ids_.end()) nodes_.at(entry->second).record.record_checkpoint(std::move(stored), now_s);
  }
}

json::value NodeTable::sum_reports() const {
  Counters counters;
  catalog::BufferStatus total;
  std::map<std::string, int64_t> available_bytes_by_domain;
  for (const auto& [node_id, node] : nodes_) {
    node.record.add_counters(counters);
    if (node.info.role != Role::buffer || !node.info.is_alive) continue;
    const catalog::BufferReport& buffer = node.record.get_latest().report.buffer;
    total.capacity_bytes += buffer.capacity_bytes;
    total.used_bytes += buffer.used_bytes;
    total.unevictable_bytes += buffer.ingest_bytes + buffer.recall_bytes + buffer.repack_bytes;
    if (node.info.is_ready && !node.info.is_draining) {
      available_bytes_by_domain[node.info.failure_domain] += buffer.ingest_available_bytes - buffer.sole_upload_bytes;
    }
  }
  total.ingest_available_bytes = sum_usable_bytes(available_bytes_by_domain);
  return json::object{{"counters", to_json(counters)}, {"buffer", to_json(total)}};
}

json::value NodeTable::list_buffer_reports() const {
  json::object reports;
  for (const auto& [node_id, node] : nodes_) {
    if (node.info.role != Role::buffer) continue;
    reports[std::to_string(node.info.incarnation.value)] = to_json(node.record.get_latest().report.buffer);
  }
  return reports;
}

json::value NodeTable::list_drive_reports() const {
  json::object reports;
  for (const catalog::DriveStatus& status : feed_.list_drives()) {
    reports[std::to_string(status.drive_id.value)] = to_json(status);
  }
  return reports;
}

bool NodeTable::has_all_reports() const {
  return std::ranges::all_of(nodes_,
                             [](const auto& entry) { return entry.second.has_report || !entry.second.info.is_alive; });
}

}  // namespace fta::catalog_server
