#include "scheduler/reclaim_forecast.h"

#include <algorithm>

namespace fta::scheduler {
namespace {

constexpr double kMaxUrgency = 3;
constexpr double kRepackCycles = 3;  // The mounts of the read, the rewrite and the erase follow each other.
constexpr double kResidenceCycles = 0.9;
// Repack gets this multiple of the drives that users leave, because it passes their recent requests.
constexpr double kUnusedDriveFactor = 1.2;
constexpr double kMinUnusedShare = 0.1;
// The polls between the steps of a repack, if wake-ups are lost. It widens the safety margin of a short deadline.
constexpr double kSoftwareDelayS = 15;
constexpr double kReadPauseFactor = 1.25;

// The work of some tasks, by the resource that it needs.
struct Backlog {
  std::map<LibraryId, double> drive_s;
  double buffer_s = 0;                    // The time to pass the live files through the buffer.
  std::map<PoolId, double> tape_space_s;  // The time of the repacks, as many at once as the free space holds.
};

// The most buffer space that repack can get. Ingest drains and gives up its excess, but pins can last for days.
double get_repack_buffer_bytes(const ClusterState& state) {
  const BufferState& buffer = state.buffer;
  const double ingest_excess_bytes =
      std::max(0.0, buffer.ingest_bytes - state.settings.ingest_floor_fraction * buffer.capacity_bytes);
  const double byte_count = buffer.repack_available_bytes + buffer.repack_bytes + ingest_excess_bytes;
  return std::max(1.0, std::min(byte_count, state.tuning.repack_buffer_share * buffer.capacity_bytes));
}

// The time from the read of a file until its rewrites are recorded and its space is reported as free.
double get_residence_s(const ClusterState& state) {
  return kResidenceCycles * state.model.cycle_s + 2 * state.settings.heartbeat_interval_s;
}

// One file passes at a time even if it exceeds the space.
double get_buffer_time_s(const ClusterState& state, const TapeState& tape) {
  return get_residence_s(state) *
         std::min<double>(tape.live_file_count, tape.live_bytes / get_repack_buffer_bytes(state));
}

// Like get_repack_read_bytes, for each tape with repack reads, in descending order. A drive that reads short queues
// spends most of its time on mounts, and fills less.
std::vector<double> list_queued_read_bytes(const ClusterState& state) {
  std::vector<double> byte_counts;
  for (const auto& [tape_id, queues] : state.recall_queues) {
    if (std::ranges::none_of(queues, [](const QueueSummary& queue) { return queue.user.empty(); })) continue;
    double byte_count = 0;
    for (const QueueSummary& queue : queues) byte_count += queue.byte_count;
    const double mount_count = get_residence_s(state) / (state.model.cycle_s + state.model.get_transfer_s(byte_count));
    byte_counts.push_back(std::min(get_repack_read_bytes(state), std::max(1.0, mount_count) * byte_count));
  }
  std::ranges::sort(byte_counts, std::greater{});
  return byte_counts;
}

double count_concurrent_repacks(const PoolSpace& space, const TapeState& tape) {
  const int64_t usable_bytes = space.free_bytes - space.max_capacity_bytes;  // See RepackStarter::try_start.
  return std::max(1.0, 1.0 * usable_bytes / std::max<int64_t>(1, get_live_length(tape)));
}

// True if an adjacent task of another pool appears to hold the same files, so that one read serves both.
bool shares_reads(const std::vector<ReclaimTask>& tasks, size_t index) {
  const auto has_same_files = [&](size_t other_index) {
    return other_index < tasks.size() && tasks[other_index].tape->pool_id != tasks[index].tape->pool_id &&
           tasks[other_index].tape->live_bytes == tasks[index].tape->live_bytes;
  };
  return (index > 0 && has_same_files(index - 1)) || has_same_files(index + 1);
}

// The share of the live files that the tape's repack moves, if framing is spread evenly.
double get_moved_share(const ClusterState& state, const PoolSpace& space, const TapeState& tape) {
  int64_t position = tape.repack_position;
  if (!tape.is_repacking && !tape.is_repack_requested && should_keep_prefix(state, space))
    position = tape.first_dead_position.value_or(0);
  if (position == 0) return 1;
  const double suffix_bytes = (1 - 1.0 * position / tape.end_position) * (tape.live_bytes + tape.dead_bytes);
  const int64_t dead_bytes = tape.prefix_delete_at_s ? 0 : tape.dead_bytes;  // Those known to be in the suffix.
  return std::clamp((suffix_bytes - dead_bytes) / std::max<int64_t>(1, tape.live_bytes), 0.0, 1.0);
}

// A disputed tape keeps its data (R10), under an alarm of the catalog.
std::vector<ReclaimTask> list_reclaim_tasks(const ClusterState& state, const std::map<PoolId, PoolSpace>& spaces) {
  std::vector<ReclaimTask> tasks;
  for (const auto& [tape_id, tape] : state.tapes) {
    if (tape.is_disputed || (!needs_erase(tape) && !needs_repack(tape))) continue;
    const double moved_share = needs_repack(tape) ? get_moved_share(state, spaces.at(tape.pool_id), tape) : 0;
    tasks.push_back({&tape, get_deadline_at_s(state, tape), {-moved_share * tape.live_bytes, tape_id}, moved_share});
  }
  std::ranges::sort(tasks, {}, [](const ReclaimTask& task) { return std::tie(task.deadline_at_s, task.order); });
  return tasks;
}

void find_obstacles(const ClusterState& state, const std::map<PoolId, PoolSpace>& spaces,
                    std::vector<ReclaimTask>& tasks) {
  std::set<PoolId> progressing_pool_ids;  // One repack that fits frees a tape for the next.
  for (ReclaimTask& task : tasks) {
    const TapeState& tape = *task.tape;
    if (state.count_usable_drives(tape.library_id) == 0) task.obstacle = "its library has no usable drive";
    if (tape.is_disabled && (tape.is_repacking || !tape.is_repack_requested)) {
      task.obstacle = "it is disabled";
    } else if (tape.is_blocked_by_lost_files()) {
      task.obstacle = "it holds lost files; list them with `fta lost`, and delete them";
    } else if (tape.is_being_reclaimed() || (needs_repack(tape) && can_repack_alone(spaces.at(tape.pool_id), tape))) {
      progressing_pool_ids.insert(tape.pool_id);
    }
  }
  for (ReclaimTask& task : tasks) {
    if (task.obstacle.empty() && needs_repack(*task.tape) && !progressing_pool_ids.contains(task.tape->pool_id))
      task.obstacle = kNoSpaceObstacle;
  }
}

// Adds the repack of `task`, with `read_share` of its read, to `backlog`. Returns its latency with enough drives.
double add_repack(const ClusterState& state, const PoolSpace& space, const ReclaimTask& task, double read_share,
                  Backlog& backlog) {
  const TapeState& tape = *task.tape;
  const PoolState& pool = state.pools.at(tape.pool_id);
  const double cycle_s = state.model.cycle_s;
  const int drive_count = state.count_usable_drives(pool);
  const double transfer_s =
      task.moved_share *
      state.model.get_transfer_s(state.get_write_slowdown(pool) * tape.live_bytes, tape.live_file_count);
  const double buffer_s = task.moved_share * get_buffer_time_s(state, tape);
  // A lone drive exchanges the two tapes whenever the buffer is full or empty.
  const double exchange_s = drive_count == 1 ? 2 * buffer_s : 0;
  const double latency_s = std::max(get_repack_latency_s(state, task.moved_share * get_live_s(state, tape)),
                                    std::max(transfer_s, buffer_s) + kRepackCycles * cycle_s);
  backlog.drive_s[tape.library_id] += read_share * (cycle_s + transfer_s) + transfer_s + exchange_s;
  backlog.buffer_s += read_share * buffer_s;
  backlog.tape_space_s[tape.pool_id] += latency_s / count_concurrent_repacks(space, tape);
  return latency_s + get_queued_rewrite_s(state, pool) / (drive_count / 2.0);
}

// Raises each task's urgencies to those of the later tasks, which wait for it.
void propagate_urgencies(std::vector<ReclaimTask>& tasks) {
  double later_urgency = 0;
  std::map<LibraryId, const ReclaimTask*> next_tasks;
  for (auto task = tasks.rbegin(); task != tasks.rend(); ++task) {
    later_urgency = std::max(later_urgency, task->urgency);
    // The increment keeps equal urgencies in deadline order.
    task->urgency = std::max(later_urgency, task->own_urgency) + 1e-7 * (task - tasks.rbegin());
    if (const ReclaimTask* next = std::exchange(next_tasks[task->tape->library_id], &*task)) {
      task->library_urgency = std::max(task->library_urgency, next->library_urgency);
      task->needed_drive_count = std::max(task->needed_drive_count, next->needed_drive_count);
    }
  }
}

}  // namespace

bool needs_repack(const TapeState& tape) {
  return !tape.is_scratch && !tape.should_erase_before_repack() &&
         (tape.is_repacking || tape.is_repack_requested || (tape.dead_bytes > 0 && tape.repack_position == 0));
}

bool needs_erase(const TapeState& tape) {
  return tape.is_scratch ? tape.dead_bytes > 0 || tape.tail_since_s : tape.tail_since_s && !tape.is_being_reclaimed();
}

bool should_keep_prefix(const ClusterState& state, const PoolSpace& space) {
  return state.tuning.should_keep_prefixes && !is_low_on_scratch(space);
}

double get_deadline_at_s(const ClusterState& state, const TapeState& tape) {
  const double since_s =
      std::min(tape.oldest_delete_at_s.value_or(state.now_s), tape.tail_since_s.value_or(state.now_s));
  const double deadline_s = state.settings.reclaim_deadline_s;
  return std::min(since_s + deadline_s, tape.prefix_delete_at_s.value_or(INFINITY) + kLatestStartFraction * deadline_s);
}

bool is_past_latest_start(const ClusterState& state, const ReclaimTask& task) {
  return get_time_left_s(state, task.deadline_at_s) <
         (1 - kLatestStartFraction - kSafetyMargin) * state.settings.reclaim_deadline_s;
}

double get_time_left_s(const ClusterState& state, double deadline_at_s) {
  const double deadline_s = state.settings.reclaim_deadline_s;
  return deadline_at_s - std::clamp(kSoftwareDelayS, kSafetyMargin * deadline_s, deadline_s / 3) - state.now_s;
}

double get_live_s(const ClusterState& state, const TapeState& tape) {
  return state.model.get_transfer_s(tape.live_bytes, tape.live_file_count);
}

double get_repack_latency_s(const ClusterState& state, double read_s) {
  return kReadPauseFactor * read_s + kRepackCycles * state.model.cycle_s;
}

double get_queued_rewrite_s(const ClusterState& state, const PoolState& pool) {
  const QueueSummary& queue = pool.repack_queue;
  return state.model.get_transfer_s(state.get_write_slowdown(pool) * queue.byte_count, queue.job_count);
}

double get_repack_read_bytes(const ClusterState& state) {
  return get_residence_s(state) * state.model.timings.drive_rate_bytes_per_s;
}

int get_max_repack_read_count(const ClusterState& state) {
  const double max_count = state.usable_drive_count / 2.0;
  const double long_read_bytes = get_repack_read_bytes(state);
  double free_bytes = get_repack_buffer_bytes(state);
  if (free_bytes >= max_count * long_read_bytes) return std::ceil(max_count);
  double count = 0;
  for (const double read_bytes : list_queued_read_bytes(state)) {
    if (free_bytes <= read_bytes) return std::ceil(std::min(max_count, count + 1));
    free_bytes -= read_bytes;
    ++count;
  }
  return std::ceil(std::min(max_count, count + free_bytes / long_read_bytes));
}

std::vector<ReclaimTask> forecast_reclaim(const ClusterState& state, const std::map<PoolId, PoolSpace>& spaces) {
  std::vector<ReclaimTask> tasks = list_reclaim_tasks(state, spaces);
  find_obstacles(state, spaces, tasks);
  const double cycle_s = state.model.cycle_s;
  const double unused_share =
      std::max(kMinUnusedShare, 1 - state.user_drive_count / std::max(1, state.usable_drive_count));
  const double expected_share = std::min(1.0, kUnusedDriveFactor * unused_share);
  Backlog backlog;
  for (size_t index = 0; index < tasks.size(); ++index) {
    ReclaimTask& task = tasks[index];
    const TapeState& tape = *task.tape;
    const bool is_repack = needs_repack(tape) && tape.live_file_count > 0;
    const double mounts_s = (is_repack ? kRepackCycles : kEraseCycles) * cycle_s;
    if (!task.obstacle.empty()) {
      const double read_s = task.moved_share * get_live_s(state, tape);
      task.finish_at_s = state.now_s + (is_repack ? get_repack_latency_s(state, read_s) : mounts_s);
      continue;
    }
    const double read_share = shares_reads(tasks, index) ? 1.0 / state.settings.tape_copies : 1;
    const double latency_s =
        is_repack ? add_repack(state, spaces.at(tape.pool_id), task, read_share, backlog) : mounts_s;
    const double erase_s = cycle_s / 2 + 2 * state.model.get_locate_s(tape.first_dead_position.value_or(0), tape);
    const double drive_s = backlog.drive_s[tape.library_id] += erase_s;
    const auto get_backlog_s = [&](double drive_count) {
      return std::max({drive_s / drive_count, backlog.buffer_s, backlog.tape_space_s[tape.pool_id] - mounts_s});
    };
    const double time_left_s = std::max(1e-3, get_time_left_s(state, task.deadline_at_s));
    const double expected_count = state.expected_drive_counts.at(tape.library_id);
    task.own_urgency = std::min(kMaxUrgency, latency_s / time_left_s);
    task.urgency = std::min(kMaxUrgency, (get_backlog_s(expected_share * expected_count) + mounts_s) / time_left_s);
    task.finish_at_s =
        state.now_s + std::max(latency_s, get_backlog_s(state.count_usable_drives(tape.library_id)) + mounts_s);
    task.library_urgency = get_backlog_s(expected_count) / std::max(cycle_s, time_left_s - mounts_s);
    task.needed_drive_count = std::max<double>(is_past_latest_start(state, task),
                                               drive_s / std::max(kEraseCycles * cycle_s, time_left_s - latency_s));
  }
  propagate_urgencies(tasks);
  return tasks;
}

}  // namespace fta::scheduler
