#include "node/watchdog.h"

#include <unistd.h>

#include "common/clock.h"
#include "common/progress.h"
#include "node/logging.h"
#include "node/stack_dump.h"

namespace fta::node {
namespace {

constexpr unsigned kDumpTimeoutS = 20;

// Bypasses the logger, whose lock a stalled thread can hold.
void write_log_record(const std::string& node_name, const std::string& message) {
  spdlog::memory_buf_t line;
  create_log_formatter(node_name)->format({"", spdlog::level::critical, message}, line);
  std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
}

[[noreturn]] void exit_with_stacks(const std::string& node_name, const WatchedWork& work) {
  ::alarm(kDumpTimeoutS);  // SIGALRM ends the process if the dump stalls too.
  write_log_record(node_name, fmt::format("this node exits: {} on thread {} has made no progress for {} s", work.name,
                                          work.thread_id, work.tick_count * kWatchTickIntervalS));
  for (const auto& [stack, thread_ids] : collect_stacks()) {
    write_log_record(node_name, fmt::format("stack of threads {}:\n{}", fmt::join(thread_ids, " "), stack));
  }
  abort_watched_work();  // A thread in an uninterruptible system call would keep the sockets open after the exit.
  ::_exit(kStallExitStatus);
}

}  // namespace

std::jthread start_watchdog(const Settings& settings, std::string node_name) {
  const double timeout_s = settings.stall_timeout_s + 2 * std::max(settings.catalog_wait_s, settings.lease_timeout_s);
  return run_periodically(kWatchTickIntervalS, [timeout_s, node_name = std::move(node_name)](const std::stop_token&) {
    const std::optional<WatchedWork> work = advance_watches();
    if (work && work->tick_count * kWatchTickIntervalS > timeout_s) exit_with_stacks(node_name, *work);
  });
}

}  // namespace fta::node
