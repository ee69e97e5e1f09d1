// The source of every node's catalog::NodeList.
#pragma once

#include <unordered_map>

#include "catalog/liveness_operations.h"

namespace fta::catalog_server {

// Gives a version to each change, so that an answer costs what has changed. Not thread-safe.
class NodeFeed {
 public:
  // Under load every buffer report changes with every heartbeat, and sending all to all would be quadratic. Except for
  // schedulers and for a node's first answer, an answer has at most this many, and the next one continues from there.
  // A report whose slowness has changed is urgent: it is sent besides these.
  static constexpr size_t kMaxBufferReportCount = 32;

  // `server_id` differs from that of every other feed.
  explicit NodeFeed(std::string server_id) : server_id_(std::move(server_id)) {}

  void set_node(const catalog::NodeInfo& node, int64_t list_version);
  void set_buffer_report(NodeId node_id, const catalog::BufferReport& report);
  void set_leader(const catalog::LeaderInfo& leader);

  // Ignores a status that is older than the drive's last one.
  void set_drive_status(NodeId node_id, const catalog::DriveStatus& status);
  // For a new incarnation, whose sequence numbers start again.
  void reset_drives(NodeId node_id);
  std::vector<catalog::DriveStatus> list_drives(int64_t after_version = 0) const;

  // Grows with every change.
  int64_t get_version() const { return list_version_ + report_version_; }

  bool has_changes(Role role, const catalog::NodeListCursor& cursor) const;

  // Returns catalog::NodeChanges as JSON. `reports` supplies the commit counts.
  std::string format_changes(const catalog::GetNodeChanges& request, catalog::ReportChanges reports) const;

 private:
  struct Row {
    Role role = Role::buffer;
    std::string json;  // Formatted once, because a start of N nodes sends N * N rows.
    uint64_t hash = 0;
  };
  struct Buffer {
    int64_t version = 0;
    catalog::PackedBufferReport report;
    int64_t slowness = 0;
    int64_t urgent_version = 0;
  };
  struct Drive {
    int64_t version = 0;
    NodeId node_id;
    catalog::DriveStatus status;
  };

  void add_buffer_reports(const catalog::GetNodeChanges& request, catalog::ReportChanges& reports) const;

  const std::string server_id_;
  int64_t list_version_ = 0;
  int64_t report_version_ = 0;
  int64_t common_version_ = 0;                      // report_version_ at the last change that every role receives.
  std::map<std::pair<int64_t, NodeId>, Row> rows_;  // By list version.
  std::unordered_map<NodeId, int64_t> row_versions_;
  std::map<Role, uint64_t> hash_sums_;
  std::vector<Buffer> buffers_;
  std::map<int64_t, size_t> urgent_indexes_;  // By Buffer::urgent_version.
  std::unordered_map<NodeId, size_t> buffer_indexes_;
  std::map<DriveId, Drive> drives_;
  catalog::LeaderInfo leader_;
};

}  // namespace fta::catalog_server
