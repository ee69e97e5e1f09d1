#include "node/stack_dump.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <boost/core/demangle.hpp>
#include <csignal>
#include <filesystem>

#include "common/clock.h"

namespace fta::node {
namespace {

constexpr int kMaxFrameCount = 64;
constexpr double kCaptureTimeoutS = 3;
constexpr double kPollIntervalS = 0.01;

struct Capture {
  std::array<void*, kMaxFrameCount> frames{};
  std::atomic<int> frame_count = 0;
};

// By thread id. Its keys are fixed before the first signal. It is never freed, because a handler can run late.
std::atomic<std::map<pid_t, Capture>*> thread_captures = nullptr;

void capture_stack(int) {
  const auto entry = thread_captures.load()->find(::gettid());
  if (entry == thread_captures.load()->end()) return;
  entry->second.frame_count = ::backtrace(entry->second.frames.data(), kMaxFrameCount);
}

// Only exported functions have a name at run time. `addr2line` resolves the others from the offset.
std::string format_frame(void* address) {
  Dl_info symbol{};
  if (::dladdr(address, &symbol) == 0) return fmt::format("{}", address);
  return fmt::format("{}+{:#x} {}", std::filesystem::path(symbol.dli_fname).filename().native(),
                     static_cast<char*>(address) - static_cast<char*>(symbol.dli_fbase),
                     symbol.dli_sname == nullptr ? "?" : boost::core::demangle(symbol.dli_sname));
}

}  // namespace

std::map<std::string, std::vector<pid_t>> collect_stacks() {
  auto* const captures = new std::map<pid_t, Capture>;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", error)) {
    captures->try_emplace(std::stoi(entry.path().filename()));
  }
  thread_captures = captures;
  capture_stack(0);  // The first call of backtrace loads the unwinder, which a signal handler must not do.
  std::signal(SIGRTMIN, capture_stack);
  for (const auto& [thread_id, capture] : *captures) ::tgkill(::getpid(), thread_id, SIGRTMIN);

  const double deadline_s = get_monotonic_s() + kCaptureTimeoutS;
  std::map<std::vector<void*>, std::vector<pid_t>> groups;
  for (const auto& [thread_id, capture] : *captures) {
    while (capture.frame_count == 0 && get_monotonic_s() < deadline_s) sleep_for(kPollIntervalS);
    groups[std::vector(capture.frames.begin(), capture.frames.begin() + capture.frame_count)].push_back(thread_id);
  }
  std::map<std::string, std::vector<pid_t>> stacks;
  for (const auto& [frames, thread_ids] : groups) {
    std::string stack = frames.empty() ? "unknown: ended, or in an uninterruptible system call\n" : "";
    for (void* address : frames) stack += format_frame(address) + "\n";
    stacks[stack] = thread_ids;
  }
  return stacks;
}

}  // namespace fta::node
