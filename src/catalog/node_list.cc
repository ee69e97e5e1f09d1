#include "catalog/node_list.h"

#include <algorithm>
#include <array>

#include "common/api.h"
#include "common/checksum.h"

namespace fta::catalog {
namespace {

// Returns the node, or the position at which it belongs.
auto find_position(auto& nodes, NodeId node_id) {
  return std::ranges::lower_bound(nodes, node_id, {}, &NodeInfo::node_id);
}

}  // namespace

const NodeInfo* find_node(const NodeList& list, NodeId node_id) {
  const auto position = find_position(list.nodes, node_id);
  return position == list.nodes.end() || position->node_id != node_id ? nullptr : &*position;
}

bool apply_node_changes(NodeList& list, NodeChanges changes) {
  for (NodeInfo& node : changes.nodes) {
    const auto position = find_position(list.nodes, node.node_id);
    if (find_node(list, node.node_id) == nullptr) {
      list.nodes.insert(position, std::move(node));
    } else {
      node.buffer = position->buffer;
      *position = std::move(node);
    }
  }
  for (const PackedBufferReport& packed : changes.reports.buffers) {
    if (packed.empty() || find_node(list, NodeId{packed.front()}) == nullptr) continue;
    auto value = packed.begin() + 1;
    visit_fields(find_position(list.nodes, NodeId{packed.front()})->buffer, [&](const char*, int64_t& field) {
      if (value != packed.end()) field = *value++;
    });
  }
  for (const DriveStatus& drive : changes.reports.drives) list.drives[drive.drive_id] = drive;
  list.leader = changes.reports.leader;
  list.cursor = std::move(changes.reports.cursor);
  uint64_t checksum = 0;
  for (const NodeInfo& node : list.nodes) checksum += hash_node(node);
  return checksum == changes.reports.list_checksum;
}

uint64_t hash_node(const NodeInfo& node) {
  const std::array<int64_t, 6> fields = {node.node_id.value, node.incarnation.value, node.is_alive,
                                         node.is_ready,      node.is_draining,       node.is_removed};
  const uint64_t crc32c = compute_crc32c({reinterpret_cast<const char*>(fields.data()), sizeof fields});
  return crc32c * crc32c;  // A CRC is linear, so opposite changes of two nodes could cancel in the sum.
}

bool are_reports_equivalent(const NodeReport& first, const NodeReport& second) {
  static const std::string idle_key = std::string(kDriveSecondsPrefix) + get_name(DriveActivity::idle);
  const auto are_counters_equivalent = [](const auto& left, const auto& right) {
    return left.first == right.first && (left.second == right.second || left.first == idle_key);
  };
  return first.buffer == second.buffer && first.backup == second.backup && first.alarms == second.alarms &&
         first.repack_reserve_fraction == second.repack_reserve_fraction &&
         first.repack_headroom_bytes == second.repack_headroom_bytes &&
         std::ranges::equal(first.counters, second.counters, are_counters_equivalent) &&
         std::ranges::equal(first.drives, second.drives, {}, &DriveStatus::sequence_number,
                            &DriveStatus::sequence_number);
}

PackedBufferReport pack_buffer_report(NodeId node_id, const BufferReport& report) {
  PackedBufferReport packed = {node_id.value};
  visit_fields(report, [&](const char*, int64_t field) { packed.push_back(field); });
  return packed;
}

}  // namespace fta::catalog
