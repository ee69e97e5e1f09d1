#pragma once

#include <atomic>
#include <memory>

#include "bench/replay/load_run.h"

namespace fta::bench {

// Stages, polls, reads, compares and releases files. Thread-safe.
class ReadFlow {
 public:
  explicit ReadFlow(LoadRun& run) : run_(run), testbed_(run.get_testbed()) {}

  void send_recall(const Operation& recall);
  // A file that is not on disk ends the operation: without the stage scope, no retry could change that.
  void send_get(const Operation& get);

 private:
  struct StageRequest;
  enum class ReadOutcome { read, absent, not_on_disk };

  // `may_hit` is false when a file is staged again, so that its whole wait counts.
  void stage_files(const Operation& recall, std::span<const std::string> paths, bool may_hit);
  void poll_request(const std::shared_ptr<StageRequest>& request);
  void handle_finished_file(const std::shared_ptr<StageRequest>& request, const catalog::StageFile& file,
                            bool is_buffer_hit);
  void read_staged_file(const StageRequest& request, const std::string& path, bool is_buffer_hit);
  Result<ReadOutcome> read_file(const Operation& operation, const std::string& path);

  LoadRun& run_;
  const Testbed& testbed_;
  std::atomic<int64_t> polled_file_count_ = 0;  // Of all requests that still have a waiting file.
};

}  // namespace fta::bench
