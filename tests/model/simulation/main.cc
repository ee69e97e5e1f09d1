// Usage: election-simulation FIRST_SEED [SCHEDULE_COUNT]
// Prints each seed that violates safety or liveness, and then exits with 1. Without a count, it traces one schedule.
#include <fmt/format.h>

#include <atomic>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <vector>

#include "schedule.h"

int main(int argument_count, char** arguments) {
  constexpr int kMaxViolationCount = 20;
  const bool is_tracing = argument_count == 2;
  const uint64_t schedule_count = is_tracing ? 1 : argument_count == 3 ? std::strtoull(arguments[2], nullptr, 10) : 0;
  if (schedule_count == 0) {
    fmt::print(stderr, "usage: election-simulation FIRST_SEED [SCHEDULE_COUNT]\n");
    return 2;
  }
  std::atomic<uint64_t> next_seed = std::strtoull(arguments[1], nullptr, 10);
  const uint64_t end_seed = next_seed + schedule_count;
  std::mutex mutex;
  std::map<std::string, int64_t> counts;
  std::atomic<int> violation_count = 0;
  const auto run_schedules = [&] {
    for (uint64_t seed = next_seed++; seed < end_seed && violation_count < kMaxViolationCount; seed = next_seed++) {
      const auto result = fta::election_simulation::run_schedule(seed, is_tracing);
      const std::lock_guard lock(mutex);
      ++counts["schedules"];
      for (const auto& [name, count] : result.counts) counts[name] += count;
      if (result.violation.empty()) continue;
      ++violation_count;
      fmt::print("seed {}: {}\n", seed, result.violation);
      std::fflush(stdout);
    }
  };
  std::vector<std::jthread> threads(std::max(std::thread::hardware_concurrency(), 1U));
  for (std::jthread& thread : threads) thread = std::jthread(run_schedules);
  threads.clear();
  for (const auto& [name, count] : counts) fmt::print("{:>12} {}\n", count, name);
  fmt::print("{:>12} violations\n", violation_count.load());
  return violation_count == 0 ? 0 : 1;
}
