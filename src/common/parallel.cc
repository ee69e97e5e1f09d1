#include "common/parallel.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "common/progress.h"

namespace fta {

Status run_in_parallel(size_t count, int thread_count, const std::function<Status(size_t)>& run,
                       const std::function<bool()>& should_stop) {
  std::atomic<size_t> next_index = 0;
  std::once_flag failure_flag;
  Status outcome;
  const auto work = [&] {
    while (!should_stop || !should_stop()) {
      const size_t index = next_index++;
      if (index >= count) break;
      const Status status = run(index);
      if (status) continue;
      next_index = count;
      std::call_once(failure_flag, [&] { outcome = status; });
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min<size_t>(count, thread_count)) threads.emplace_back(work);
  work();
  const ExpectedWait wait;
  threads.clear();
  return outcome;
}

}  // namespace fta
