// Adds cached replicas of the files that many clients read, so that their two nodes do not limit the total rate.
#pragma once

#include "buffer/following_reader.h"
#include "buffer/replica_router.h"

namespace fta::buffer {

// A gateway counts its own demand for each file. It copies a file in high demand to its disk, and serves the reads from
// that copy while it still arrives. Thread-safe; must outlive its readers.
class HotFiles {
 public:
  HotFiles(LocalReplicas& local, ReplicaClient& client)
      : local_(local), client_(client), router_(client.get_router()) {}
  ~HotFiles() { is_stopping_ = true; }

  // Counts a client's read of `byte_count` bytes, and returns the node that should send them. Without `may_redirect`
  // that is this node. Precondition: `entry` has a replica.
  NodeId route_read(const catalog::Entry& entry, int64_t byte_count, bool may_redirect);

  // Like ReplicaClient::open_reader, but prefers a copy that is arriving on this node.
  Result<std::unique_ptr<ReplicaReader>> open_reader(const catalog::Entry& entry, int64_t offset, int64_t length);

 private:
  static constexpr size_t kMaxCopyCount = 4;

  struct Demand {
    FileId file_id;
    double read_count = 0;  // In whole files. It decays exponentially.
    double updated_at_s = 0;
    double next_copy_at_s = 0;
  };

  struct Copy {
    ReplicaId replica_id;
    std::atomic<int64_t> written_bytes = 0;
    std::promise<Result<FileRecord>> promise;
    FollowingReader::Outcome outcome = promise.get_future();
    // Keeps the complete replica for the readers that began on its partial file (P4).
    std::unique_ptr<ReplicaReader> reference;
  };

  NodeId choose_serving_node(double read_count) const;
  bool has_space(const catalog::Entry& entry) const;
  void run_copy(const catalog::Entry& entry, const std::shared_ptr<Copy>& copy);
  Result<FileRecord> write_copy(const catalog::Entry& entry, Copy& copy);

  // These require mutex_.
  Demand& get_demand(FileId file_id) { return demands_[static_cast<size_t>(file_id.value) % demands_.size()]; }
  double count_read(const catalog::Entry& entry, int64_t byte_count);

  LocalReplicas& local_;
  ReplicaClient& client_;
  ReplicaRouter& router_;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  std::array<Demand, 1021> demands_;  // By a hash of the id.
  std::map<FileId, std::shared_ptr<Copy>> copies_;
  TaskPool workers_{kMaxCopyCount};
};

}  // namespace fta::buffer
