// Sends one replica as concurrent ranges, where a single connection is slower than a drive. One request holds the
// reservation and returns the outcome, and each range is a request of its own, so faster connections carry more.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>

#include "buffer/replica_sink.h"
#include "common/task_pool.h"

namespace fta::buffer {

inline constexpr int64_t kSinkRangeBytes = 1 << 20;
// From the first range that has not arrived. The other streams fill it while that one waits for a retransmission.
inline constexpr int64_t kSinkWindowBytes = 64 * kSinkRangeBytes;

// The sending side.
class ParallelSink final : public ReplicaSink {
 public:
  // Returns once the node has the range. It is called on several threads.
  using RangeSender = std::function<Status(int64_t offset, std::string_view data, const AbandonCheck&)>;

  // `reservation` is the sink of a SinkRequest with has_ranges.
  ParallelSink(std::unique_ptr<ReplicaSink> reservation, RangeSender send_range)
      : reservation_(std::move(reservation)), send_range_(std::move(send_range)) {}
  ~ParallelSink() override { is_cancelled_ = true; }

  Status write(std::string_view data) override;
  Result<FileRecord> finish() override;

 private:
  // A network hashes each connection to one of several paths. Fewer streams too often all share one.
  static constexpr size_t kStreamCount = 12;

  Status start_range();
  void send_range(int64_t offset, std::string data);

  const std::unique_ptr<ReplicaSink> reservation_;
  const RangeSender send_range_;
  std::string range_;  // The caller fills it.
  int64_t range_offset_ = 0;
  std::atomic<bool> is_cancelled_ = false;

  std::mutex mutex_;
  std::condition_variable range_sent_;
  std::set<int64_t> unsent_offsets_;
  std::vector<std::string> free_buffers_;
  Status status_;
  TaskPool streams_{kStreamCount};
};

// The receiving side: writes the ranges to a sink in the order of the file. Thread-safe.
class RangeAssembler {
 public:
  explicit RangeAssembler(std::unique_ptr<ReplicaSink> sink) : sink_(std::move(sink)) {}

  // Keeps `data` in memory if an earlier range is missing. After an error, every later call fails.
  Status add_range(int64_t offset, std::string data);
  Result<FileRecord> finish();

 private:
  std::mutex mutex_;
  const std::unique_ptr<ReplicaSink> sink_;
  int64_t offset_ = 0;
  std::map<int64_t, std::string> early_ranges_;
  Status status_;
};

// The replicas that a node is receiving as ranges. Thread-safe.
class RangeAssemblers {
 public:
  // The replica is known for as long as the result exists.
  std::shared_ptr<RangeAssembler> add_replica(ReplicaId replica_id, std::unique_ptr<ReplicaSink> sink);
  Result<std::shared_ptr<RangeAssembler>> find_replica(ReplicaId replica_id);

 private:
  std::mutex mutex_;
  std::map<ReplicaId, std::weak_ptr<RangeAssembler>> assemblers_;
};

}  // namespace fta::buffer
