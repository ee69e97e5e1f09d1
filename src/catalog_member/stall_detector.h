// Detects that a catalog member has stopped making progress towards its expected state, whatever the cause.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/process.h"

namespace fta::catalog_member {

struct Activity {
  std::vector<std::string> positions;  // One that is new since the last stall or reset is progress.
  bool is_waiting_for_disk = false;
};

// Returns how far the processes with `tag` are in replaying, sending or copying. It needs no answer from PostgreSQL.
Activity sample_activity(ProcessTag tag);

// It counts samples instead of reading a clock, so that a pause of the machine is not a stall.
class StallDetector {
 public:
  explicit StallDetector(int sample_limit) : sample_limit_(sample_limit) {}

  // Returns true after `sample_limit` samples without progress. The limit doubles with each stall from the second on,
  // so that a step without visible progress is eventually given enough time.
  bool record_sample(const Activity& activity);
  void record_stall();
  // To be called when the member is in its expected state.
  void reset() { *this = StallDetector(sample_limit_); }
  int get_stall_count() const { return stall_count_; }

 private:
  int sample_limit_;
  int idle_sample_count_ = 0;
  int stall_count_ = 0;
  std::set<std::string> seen_positions_;
};

}  // namespace fta::catalog_member
