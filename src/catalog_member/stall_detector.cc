#include "catalog_member/stall_detector.h"

#include <algorithm>

#include "common/file.h"

namespace fta::catalog_member {
namespace {

constexpr int kMaxDoublingCount = 6;
constexpr size_t kMaxSeenPositionCount = 10'000;

// Returns "" for a process that has no position, or has exited.
std::string read_position(pid_t pid) {
  const auto read_entry = [&](const char* name) {
    return read_file(fmt::format("/proc/{}/{}", pid, name)).value_or("");
  };
  const std::string command = read_entry("cmdline");
  if (command.starts_with("postgres: ")) {
    // These titles end with a segment name or an LSN. WAL that is received and not replayed is no progress.
    const size_t offset = command.find(command.find(" walsender ") == command.npos ? " recovering " : " streaming ");
    return offset == command.npos ? "" : command.substr(offset);
  }
  const std::string program = read_entry("comm");
  const bool is_single_user_recovery = program == "postgres\n" && command.find("--single") != command.npos;
  if (program != "pg_basebackup\n" && program != "pg_rewind\n" && program != "cp\n" && !is_single_user_recovery)
    return "";
  const std::string counters = read_entry("io");
  return counters.substr(0, counters.find("syscr"));  // The bytes read and written.
}

}  // namespace

Activity sample_activity(ProcessTag tag) {
  Activity activity;
  for (const ProcessInfo& process : list_processes({tag})) {
    activity.is_waiting_for_disk |= process.is_waiting_for_disk;
    if (std::string position = read_position(process.pid); !position.empty()) {
      activity.positions.push_back(std::move(position));
    }
  }
  return activity;
}

bool StallDetector::record_sample(const Activity& activity) {
  if (seen_positions_.size() > kMaxSeenPositionCount) seen_positions_.clear();
  const size_t seen_count = seen_positions_.size();
  seen_positions_.insert(activity.positions.begin(), activity.positions.end());
  if (seen_positions_.size() > seen_count) {
    idle_sample_count_ = 0;
  } else if (!activity.is_waiting_for_disk) {
    ++idle_sample_count_;
  }
  if (idle_sample_count_ < sample_limit_ << std::clamp(stall_count_ - 1, 0, kMaxDoublingCount)) return false;
  record_stall();
  return true;
}

void StallDetector::record_stall() {
  ++stall_count_;
  idle_sample_count_ = 0;
  seen_positions_.clear();  // A restart repeats the replay.
}

}  // namespace fta::catalog_member
