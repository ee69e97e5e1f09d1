#pragma once

#include "bench/replay/load_run.h"

namespace fta::bench {

// Uploads files, and polls the acknowledged ones in one batch until they are archived. Thread-safe.
class PutFlow {
 public:
  explicit PutFlow(LoadRun& run);

  void send_put(const Operation& put, int retry_count = 0);

 private:
  void handle_refusal(const Operation& put, const Error& error, Interval attempt, int retry_count);
  void poll_unarchived_files();
  // Returns true if `put` needs no more polling.
  bool handle_locality(const Operation& put, std::optional<catalog::Locality> locality, Interval poll);

  LoadRun& run_;
  const Testbed& testbed_;
  std::mutex mutex_;
  std::vector<const Operation*> unarchived_puts_;
};

}  // namespace fta::bench
