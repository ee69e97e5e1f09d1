#pragma once

#include <mutex>
#include <string>

#include "bench/replay/report.h"

namespace fta::bench {

// Collects a run's violations, unfinished work and counts. Logs and keeps the first few of each list. Thread-safe.
class Recorder {
 public:
  void add_violation(Violation violation);
  void add_unfinished(std::string description);
  void add_count(const std::string& name, int64_t count = 1);

  // Only the fields for the above are set.
  Report get_report() const;

 private:
  mutable std::mutex mutex_;
  Report report_;
};

}  // namespace fta::bench
