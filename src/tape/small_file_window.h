// The limit of a write mount's read-ahead for files below one block. journal/soak.md has the measurements.
#pragma once

#include "tape/format.h"

namespace fta::tape {

// Small files bypass the ChunkPool, and a short mount would allocate most of its backlog at once to save milliseconds.
// A long mount needs the whole buffer to hide the stalls of its sources, so the window grows with the bytes written.
// Not thread-safe.
class SmallFileWindow {
 public:
  bool can_add_file(const FileHeader& header) const { return !is_full_ || !is_small(header); }

  // Call it when the file's read starts.
  void add_file(const FileHeader& header) {
    if (!is_small(header)) return;
    used_bytes_ += header.size;
    is_full_ = used_bytes_ >= limit_bytes_;
  }

  // Call it when the drive has finished the file. Returns true if the window stops being full, which takes a free
  // quarter, so that the fetch threads do not wake for each file.
  bool remove_file(const FileHeader& header) {
    if (is_small(header)) used_bytes_ -= header.size;
    limit_bytes_ += header.size / kGrowthDivisor;
    if (!is_full_ || used_bytes_ > limit_bytes_ - limit_bytes_ / 4) return false;
    is_full_ = false;
    return true;
  }

 private:
  static constexpr int64_t kInitialLimitBytes = 2 << 20;
  static constexpr int64_t kGrowthDivisor = 16;

  static bool is_small(const FileHeader& header) { return header.size < kDataBlockBytes; }

  int64_t limit_bytes_ = kInitialLimitBytes;
  int64_t used_bytes_ = 0;
  bool is_full_ = false;
};

}  // namespace fta::tape
