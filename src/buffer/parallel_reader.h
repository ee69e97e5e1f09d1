// Reads a large file as concurrent ranges from all of its replicas.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <semaphore>
#include <thread>

#include "buffer/replica_file.h"
#include "buffer/replica_sink.h"

namespace fta::buffer {

// It starts with one stream, and adds streams while its consumer has to wait. A stream needs memory for up to six
// ranges. Each range goes to the replica that is expected to deliver it first, and moves to another one if it is late.
// The blocks are verified on their nodes, but the file's Adler-32 is left to the consumer.
class ParallelReader final : public ReplicaReader {
 public:
  static constexpr int64_t kRangeBytes = 8 * kBlockPayloadBytes;
  static constexpr size_t kMaxStreamCount = 8;

  struct Options {
    FileRecord file;
    std::vector<catalog::ReplicaLocation> replicas;  // Not empty. In order of preference.
    // Multiplies the expected duration of a range from that node. Infinite for a node that is a last resort.
    std::function<double(NodeId)> get_weight;
    std::function<Result<std::unique_ptr<ReplicaReader>>(NodeId, const ReadRequest&, const AbandonCheck&)> open_range;
    ReplicaHold hold;  // Keeps one replica on disk between the ranges (P4).
  };

  // Each stream beyond the first takes a unit of `stream_budget`.
  ParallelReader(Options options, std::counting_semaphore<>& stream_budget);
  ~ParallelReader() override;

  Result<std::string_view> read() override;

 private:
  struct Source {
    catalog::ReplicaLocation replica;
    int active_range_count = 0;
    std::atomic<double> range_duration_s = 0;  // A moving average; zero before the first range.
  };

  void fetch_ranges(const std::stop_token& stop);
  // Sets `attempt_count` to the number of replicas that it has tried.
  Status fetch_range(int64_t range_index, const std::vector<Source*>& ranking, const std::stop_token& stop,
                     std::string& data, int& attempt_count) const;

  // The functions below require mutex_.
  void add_streams();
  std::vector<Source*> rank_sources();
  void record_duration(Source& source, double duration_s);

  Options options_;
  std::counting_semaphore<>& stream_budget_;
  const int64_t range_count_;
  std::string current_range_;  // Of the consumer, like the next member.
  double hold_renewed_at_s_ = 0;

  std::mutex mutex_;
  std::condition_variable_any window_moved_;
  std::condition_variable range_fetched_;
  std::deque<Source> sources_;
  int64_t next_fetch_index_ = 0;
  int64_t next_read_index_ = 0;
  std::map<int64_t, Result<std::string>> fetched_ranges_;
  std::vector<std::string> free_buffers_;
  std::vector<std::jthread> streams_;
};

}  // namespace fta::buffer
