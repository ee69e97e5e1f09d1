// The directories that hold one node's replica files. It keeps no index: see ReplicaTable.
#pragma once

#include <array>
#include <atomic>
#include <cmath>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "buffer/replica_file.h"

namespace fta::buffer {

struct StoredReplica {
  ReplicaKey key;
  int64_t size = 0;  // Of the payload; 0 if the file's length is invalid.
  int64_t modified_at_s = 0;
  bool has_stat_error = false;  // The size and the time are unknown.
};

// Thread-safe.
class ReplicaStore {
 public:
  static constexpr int kShardCount = 256;

  ReplicaStore(const std::filesystem::path& data_directory, std::string cluster_id);

  // Creates the directories and unlinks partial files. Fails with `halted` if the replicas are another cluster's (R7).
  Status initialize_directory();

  std::filesystem::path get_path(ReplicaKey key) const;
  ReplicaFileWriter create_file(ReplicaKey key) const { return {get_path(key), cluster_id_, key}; }
  Result<ReplicaFileReader> open_file(ReplicaKey key) const;

  // See ReplicaFileReader::open_partial.
  Result<ReplicaFileReader> open_partial_file(ReplicaKey key) const {
    return ReplicaFileReader::open_partial(get_path(key), key);
  }

  // Makes earlier changes of the replica's name durable. Concurrent calls share one fsync.
  Status sync_name(ReplicaId replica_id);

  // Like sync_name, with one fsync for each shard. Returns the result for each of `keys`.
  std::vector<Status> sync_names(std::span<const ReplicaKey> keys);

  // Moves a replica, if it exists, to the quarantine directory.
  Status quarantine_file(ReplicaKey key);

  // Moves a file whose ids this cluster can still issue to the directory `foreign`, from which nothing is unlinked.
  Status isolate_foreign_file(ReplicaKey key);
  // The getter does no I/O, and returns the result of the last update.
  void update_foreign_file_count();
  int64_t get_foreign_file_count() const { return foreign_file_count_; }

  // Unlinks quarantined files older than `max_age_s`, and the oldest others beyond `max_bytes` except for the newest.
  // Age is the time for which the node has run since, so that no clock step changes it. Not thread-safe.
  Status trim_quarantine(int64_t max_bytes, double max_age_s);

  std::filesystem::path get_shard_directory(int shard_index) const;
  // The complete replica files of one shard.
  Result<std::vector<StoredReplica>> list_shard(int shard_index) const;

  // For tests of the disk. It is open for reading and writing, and its space is freed when it closes.
  Result<File> create_unnamed_file() const;

  // Writes, syncs and unlinks one block, to test the disk. With `reads_back`, also reads it from the disk.
  Status probe_disk(bool reads_back = false) const;

  // The free space of the file system. Empty if it does not report any size.
  std::optional<int64_t> read_free_bytes() const;

 private:
  struct Shard {
    std::atomic<int64_t> request_count = 0;
    std::mutex mutex;
    int64_t synced_request_count = 0;
  };

  Status sync_shard(int shard_index);
  std::filesystem::path get_quarantine_ages_path() const { return directory_ / "quarantine-ages"; }

  const std::filesystem::path directory_;
  const std::filesystem::path quarantine_directory_;
  const std::filesystem::path foreign_directory_;
  std::atomic<int64_t> foreign_file_count_ = 0;
  const std::string cluster_id_;
  std::array<Shard, kShardCount> shards_;
  mutable std::mutex probe_mutex_;
  std::map<std::string, double> quarantine_ages_s_;  // By file name, at trimmed_at_s_.
  std::optional<double> trimmed_at_s_;
  double ages_saved_at_s_ = -INFINITY;
};

}  // namespace fta::buffer
