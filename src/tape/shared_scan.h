// Lets the tape servers of a library share one scan, so that its cost does not grow with their number.
#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>

#include "common/result.h"

namespace fta::tape {

struct SharedScan {
  std::filesystem::path library_directory;
  double requested_at_s = 0;  // Unix time. A scan that began earlier does not count.
  double lock_timeout_s = 0;  // After it, the caller scans although another server, which may be paused, has the lock.
};

// Calls `scan`, unless another server completes a scan that began after request.requested_at_s. The servers coordinate
// through the file scan.lock in the library's directory; if it is unusable, each one scans. Fails with `cancelled`
// after `stop`.
Status run_shared_scan(const SharedScan& request, const std::function<Status()>& scan,
                       const std::stop_token& stop = {});

}  // namespace fta::tape
