// The Upload that streams to two nodes, and replaces one of them if it fails or turns slow.
#pragma once

#include "buffer/replica_replacement.h"
#include "buffer/upload.h"
#include "common/checksum.h"

namespace fta::buffer {

class ReplicatedUpload final : public Upload {
 public:
  static constexpr size_t kReplicaCount = 2;

  ReplicatedUpload(ReplicaRouter& router, std::optional<int64_t> size, FileId file_id);

  // Reserves the replicas on two of `nodes`. Adds the nodes that do not answer to `unavailable_ids`.
  Status open_replicas(std::span<const catalog::NodeInfo> nodes, int64_t local_available_bytes,
                       std::set<NodeId>& unavailable_ids);

  // The alternative to open_replicas: reserves `replicas`, unless one of their nodes has become unsuitable.
  Status open_placed_replicas(const std::vector<catalog::ReplicaLocation>& replicas);

  FileId get_file_id() const override { return file_id_; }
  const std::vector<catalog::ReplicaLocation>& get_replicas() const override { return locations_; }
  Status write(std::string_view data) override;
  Result<FileRecord> finish() override;

 private:
  Status open_replica(const catalog::NodeInfo& node, ReplicaId replica_id);
  bool should_abandon(size_t index);
  // Calls `operation` on each remaining sink, starting with first_index. The first sink to fail is replaced.
  template <class Operation>
  Status apply_to_sinks(size_t first_index, const Operation& operation);

  ReplicaRouter& router_;
  const FileId file_id_;
  LengthCheck length_;
  uint32_t adler32_ = kInitialAdler32;  // Of the bytes before any transfer, which can corrupt both replicas alike.
  std::vector<catalog::ReplicaLocation> locations_;
  std::array<std::string, kReplicaCount> failure_domains_;
  std::array<bool, kReplicaCount> was_slow_{};  // Already at the placement, which then had no better node.
  size_t remote_index_ = 1;                     // Its node works while this thread serves the other sink.
  std::atomic<bool> may_abandon_ = false;       // True while both sinks are open.
  std::array<std::unique_ptr<ReplicaSink>, kReplicaCount> sinks_;
  std::optional<ReplicaReplacement> replacement_;
};

}  // namespace fta::buffer
