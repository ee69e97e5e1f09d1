// Predicts when each tape with deleted data will be reclaimed, and how many drives its deadline needs.
#pragma once

#include "scheduler/pool_space.h"

namespace fta::scheduler {

constexpr std::string_view kNoSpaceObstacle = "its pool has no space for any repack";
constexpr double kSafetyMargin = 0.08;  // The fraction of reclaim_deadline_s that the plan leaves unused.
// Every repack starts once this fraction of the deadline has passed, which leaves time for a wrong forecast.
constexpr double kLatestStartFraction = 0.55;
constexpr double kEraseCycles = 2;  // Includes the wait for a drive.

// A tape to repack or erase. An urgency is a duration divided by the time left before the safety margin.
struct ReclaimTask {
  const TapeState* tape = nullptr;
  double deadline_at_s = 0;
  std::pair<int64_t, TapeId> order;  // Among equal deadlines. A copy, so that sorting does not touch the tapes.
  double moved_share = 0;            // Of its live files.
  double own_urgency = 0;            // Of this tape alone, which only one drive can read.
  double urgency = 0;                // On the drives that users leave, with the earlier tasks and those that it delays.
  double finish_at_s = 0;            // If reclaim had every usable drive from now on, and there were no obstacle.
  std::string_view obstacle;         // Why it cannot proceed now, or empty.
  // For the work of its library that is due by its deadline, or by a later one if that gives more:
  double library_urgency = 0;     // With every drive.
  double needed_drive_count = 0;  // At a constant rate.
};

// Earliest deadline first. Tapes that hold the same files are adjacent.
std::vector<ReclaimTask> forecast_reclaim(const ClusterState& state, const std::map<PoolId, PoolSpace>& spaces);

bool needs_repack(const TapeState& tape);
bool needs_erase(const TapeState& tape);

// True if a repack that starts now leaves the files before the first dead byte. A short pool needs whole tapes back.
bool should_keep_prefix(const ClusterState& state, const PoolSpace& space);

// The deadline of the tape's oldest delete, or of a delete now. It is earlier if another repack must follow.
double get_deadline_at_s(const ClusterState& state, const TapeState& tape);

bool is_past_latest_start(const ClusterState& state, const ReclaimTask& task);

// The time until the safety margin before `deadline_at_s` begins. Can be negative.
double get_time_left_s(const ClusterState& state, double deadline_at_s);

// The time that one drive takes to read the tape's live files.
double get_live_s(const ClusterState& state, const TapeState& tape);

// The elapsed time of a repack with enough drives: one drive reads for read_s, with pauses for buffer space, while
// others write, and then one erases.
double get_repack_latency_s(const ClusterState& state, double read_s);

// The drive time of the pool's queued rewrites. They are written in arrival order, whatever their deadlines.
double get_queued_rewrite_s(const ClusterState& state, const PoolState& pool);

// The buffer space that one drive fills before the rewrites of its files are recorded.
double get_repack_read_bytes(const ClusterState& state);

// The most repack reads that the buffer and the writing drives can serve. More would fill the buffer, lose their drives
// to writers, and be mounted again once the buffer is empty. It assumes that the longest queues are read together.
int get_max_repack_read_count(const ClusterState& state);

}  // namespace fta::scheduler
