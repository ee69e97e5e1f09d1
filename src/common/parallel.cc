#include "common/parallel.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

namespace fta {

Status run_in_parallel(size_t count, int thread_count, const std::function<Status(size_t)>& run) {
  std::atomic<size_t> next_index = 0;
  std::once_flag failure_flag;
  Status outcome;
  const auto work = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) {
      const Status status = run(index);
      if (status) continue;
      next_index = count;
      std::call_once(failure_flag, [&] { outcome = status; });
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min<size_t>(count, thread_count)) threads.emplace_back(work);
  work();
  threads.clear();
  return outcome;
}

}  // namespace fta
