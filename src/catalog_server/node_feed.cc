#include "catalog_server/node_feed.h"

#include "catalog/node_list.h"
#include "common/json.h"

namespace fta::catalog_server {

void NodeFeed::set_node(const catalog::NodeInfo& node, int64_t list_version) {
  json::value row = to_json(node);
  row.as_object().erase("buffer");
  row.as_object().erase("is_drained");
  if (const auto previous = rows_.extract({std::exchange(row_versions_[node.node_id], list_version), node.node_id})) {
    hash_sums_[previous.mapped().role] -= previous.mapped().hash;
  }
  rows_[{list_version, node.node_id}] = {node.role, json::serialize(row), hash_node(node)};
  hash_sums_[node.role] += hash_node(node);
  list_version_ = std::max(list_version_, list_version);
}

void NodeFeed::set_buffer_report(NodeId node_id, const catalog::BufferReport& report) {
  const auto [entry, is_new] = buffer_indexes_.try_emplace(node_id, buffers_.size());
  Buffer& buffer = is_new ? buffers_.emplace_back() : buffers_[entry->second];
  catalog::PackedBufferReport packed = catalog::pack_buffer_report(node_id, report);
  if (packed == buffer.report) return;
  common_version_ = ++report_version_;
  buffer.version = report_version_;
  buffer.report = std::move(packed);
  if (std::exchange(buffer.slowness, report.slowness) == report.slowness) return;
  urgent_indexes_.erase(std::exchange(buffer.urgent_version, report_version_));
  urgent_indexes_[report_version_] = entry->second;
}

void NodeFeed::set_leader(const catalog::LeaderInfo& leader) {
  if (std::exchange(leader_, leader) != leader) common_version_ = ++report_version_;
}

void NodeFeed::set_drive_status(NodeId node_id, const catalog::DriveStatus& status) {
  Drive& drive = drives_[status.drive_id];
  if (status.sequence_number > drive.status.sequence_number) drive = {++report_version_, node_id, status};
}

void NodeFeed::reset_drives(NodeId node_id) {
  for (auto& [drive_id, drive] : drives_) {
    if (drive.node_id == node_id) drive = {++report_version_, node_id, {.drive_id = drive_id}};
  }
}

std::vector<catalog::DriveStatus> NodeFeed::list_drives(int64_t after_version) const {
  std::vector<catalog::DriveStatus> statuses;
  for (const auto& [drive_id, drive] : drives_) {
    if (drive.version > after_version) statuses.push_back(drive.status);
  }
  return statuses;
}

bool NodeFeed::has_changes(Role role, const catalog::NodeListCursor& cursor) const {
  return cursor.list_version < list_version_ || cursor.server_id != server_id_ ||
         cursor.report_version < (role == Role::scheduler ? report_version_ : common_version_);
}

std::string NodeFeed::format_changes(const catalog::GetNodeChanges& request, catalog::ReportChanges reports) const {
  const auto is_needed = [&](Role role) {
    return role == Role::buffer || request.role == Role::scheduler || request.role == Role::buffer;
  };
  std::vector<std::string_view> rows;
  for (auto row = rows_.upper_bound({request.cursor.list_version, NodeId{INT64_MAX}}); row != rows_.end(); ++row) {
    if (is_needed(row->second.role)) rows.emplace_back(row->second.json);
  }
  reports.cursor =
      request.cursor.server_id == server_id_ ? request.cursor : catalog::NodeListCursor{.server_id = server_id_};
  reports.cursor.list_version = list_version_;
  for (const auto& [role, hash_sum] : hash_sums_) reports.list_checksum += is_needed(role) ? hash_sum : 0;
  reports.leader = leader_;
  if (request.role == Role::scheduler) reports.drives = list_drives(reports.cursor.report_version);
  add_buffer_reports(request, reports);
  return fmt::format(R"({{"nodes":[{}],"reports":{}}})", fmt::join(rows, ","), format_json(reports));
}

void NodeFeed::add_buffer_reports(const catalog::GetNodeChanges& request, catalog::ReportChanges& reports) const {
  const bool is_scheduler = request.role == Role::scheduler;
  const size_t max_count = is_scheduler || request.cursor.server_id.empty() ? buffers_.size() : kMaxBufferReportCount;
  catalog::NodeListCursor& cursor = reports.cursor;
  const auto add_report = [&](size_t index) {
    const catalog::PackedBufferReport& report = buffers_[index].report;
    reports.buffers.emplace_back(report.begin(),
                                 is_scheduler ? report.end() : report.begin() + 1 + catalog::kPlacementFieldCount);
  };
  const int64_t answer_version = std::exchange(cursor.answer_version, report_version_);
  for (auto entry = urgent_indexes_.upper_bound(answer_version); entry != urgent_indexes_.end(); ++entry) {
    add_report(entry->second);
  }
  if (cursor.next_index == 0) cursor.sweep_version = report_version_;
  for (size_t swept_count = 0; cursor.next_index < buffers_.size(); ++cursor.next_index) {
    if (buffers_[cursor.next_index].version <= cursor.report_version) continue;
    if (swept_count++ == max_count) return;
    add_report(cursor.next_index);
  }
  cursor.report_version = cursor.sweep_version;
  cursor.next_index = 0;
}

}  // namespace fta::catalog_server
