// Reads and writes of this node's own replicas: the store and the table, kept consistent.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>

#include "buffer/hang_detector.h"
#include "buffer/poll_trigger.h"
#include "buffer/replica_sink.h"
#include "buffer/replica_store.h"
#include "buffer/replica_table.h"
#include "buffer/wait_meter.h"
#include "common/config.h"

namespace fta::buffer {

// Totals since the process started.
struct BufferCounters {
  std::atomic<int64_t> buffer_written_bytes = 0;
  std::atomic<int64_t> buffer_read_bytes = 0;
  std::atomic<int64_t> refused_reservation_count = 0;
  std::atomic<int64_t> evicted_replica_count = 0;
  std::atomic<int64_t> copied_replica_count = 0;
  std::atomic<int64_t> hot_replica_count = 0;
  std::atomic<int64_t> lost_replica_count = 0;
  std::atomic<int64_t> scrubbed_bytes = 0;
  FTA_FIELDS(BufferCounters, buffer_written_bytes, buffer_read_bytes, refused_reservation_count, evicted_replica_count,
             copied_replica_count, hot_replica_count, lost_replica_count, scrubbed_bytes)
};

// Thread-safe. Must outlive its sinks and readers.
class LocalReplicas {
 public:
  // Records a synced replica in the catalog, and returns once the outcome is known.
  using Publisher = std::function<Status(ReplicaId, const FileRecord&)>;

  LocalReplicas(const std::filesystem::path& data_directory, const std::string& cluster_id, const Settings& settings,
                Publisher publisher);

  // Reserves the space. Errors: buffer_full, too_large, and io_error while the disk is failing.
  Result<std::unique_ptr<ReplicaSink>> open_sink(const SinkRequest& request, const AbandonCheck& should_abandon = {});

  // A replica that fails a read becomes a suspect. Errors: not_on_disk, corrupt, io_error, timeout.
  Result<std::unique_ptr<ReplicaReader>> open_reader(const ReadRequest& request,
                                                     const AbandonCheck& should_abandon = {});

  // Opens a replica without a reference, and checks its footer against `file`.
  Result<ReplicaFileReader> open_file(ReplicaId replica_id, const FileRecord& file) const;

  // Quarantines the file of a lost replica, and unlinks any other. The caller syncs the name.
  Status remove_replica_file(const ReplicaInfo& replica);

  // Suspects are replicas that await verification by the repairer.
  void add_suspect(const catalog::ReplicaRecord& replica);
  std::optional<catalog::ReplicaRecord> take_suspect();

  // Fails with `unavailable` while the disk hangs, as open_sink and open_reader then do.
  Status check_not_hung() const;

  // The error of a failed write, or of the read of a test write, refuses new reservations until probe_disk succeeds.
  Status get_disk_status() const;
  void probe_disk();

  // Returns once there is a suspect or the disk has failed, or after a stop request.
  void wait_for_fault(const std::stop_token& stop);
  // Adds one test write to `syncs`. Returns false if it fails, or with `reads_back` if its read does.
  bool sync_test_write(bool reads_back = false);

  ReplicaStore store;
  ReplicaTable table;
  PollTrigger poll_trigger;
  BufferCounters counters;
  WaitMeter disk_waits;  // Of the reads and writes of large transfers.
  WaitMeter syncs;
  mutable HangDetector hang_detector;

 private:
  class Sink;
  class Reader;

  template <class Reserve>
  Status reserve_with_current_states(Reserve reserve);
  Result<std::unique_ptr<ReplicaReader>> open_partial_reader(const ReadRequest& request) const;
  Status record_disk_status(Status status);
  // Returns true if the replica is read often enough to belong in the page cache.
  bool count_read(const ReadRequest& request);

  const double catalog_wait_s_;
  const Publisher publisher_;
  mutable std::mutex mutex_;
  std::condition_variable_any fault_recorded_;
  Status disk_status_;
  std::map<ReplicaId, catalog::ReplicaRecord> suspects_;
  std::array<std::pair<ReplicaId, int64_t>, 1021> recent_reads_{};  // Bytes requested, by a hash of the id.
};

inline FileRecord get_file_record(const catalog::ReplicaRecord& replica) {
  return {replica.file_id, replica.size, replica.adler32};
}

}  // namespace fta::buffer
