// Which files a read mount reads without a request. No I/O; the simulator uses it too. See journal/buffer-cache.md.
#pragma once

#include <deque>
#include <vector>

#include "catalog/tape_operations.h"
#include "common/config.h"

namespace fta::tape {

// A file is prefetched if the drive time that a later request for it is expected to cost exceeds that of reading it
// now.
class PrefetchPlan {
 public:
  PrefetchPlan(const TapeSettings& timings, int64_t tape_capacity_bytes, const catalog::PrefetchOffer& offer);

  bool empty() const { return files_.empty(); }

  // Returns the files to read, in order, between the head at `position` and the first of `jobs`, which are in position
  // order. Without jobs it returns the most valuable run of files, which can lie behind the head.
  std::vector<catalog::Segment> list_next_files(int64_t position, const std::deque<catalog::RecallJob>& jobs) const;

  // Call it for each file that the mount reads, with or without a request.
  void remove_file(FileId file_id);

 private:
  struct File {
    catalog::Segment segment;
    double gain_s = 0;  // The expected saving, less the transfer time.
  };
  using Iterator = std::vector<File>::const_iterator;

  std::vector<catalog::Segment> list_passed_files(int64_t position, const std::deque<catalog::RecallJob>& jobs) const;
  std::vector<catalog::Segment> list_best_run(Iterator begin, Iterator end, int64_t position) const;
  double get_transfer_s(const catalog::Segment& segment) const;

  double cycle_s_;
  double rate_bytes_per_s_;
  double locate_s_per_byte_;
  bool may_delay_jobs_;
  std::vector<File> files_;  // In position order.
};

}  // namespace fta::tape
