// Predicts when each tape with deleted data will be reclaimed, and how many drives its deadline needs.
#pragma once

#include "scheduler/pool_space.h"

namespace fta::scheduler {

constexpr std::string_view kNoSpaceObstacle = "its pool has no space for any repack";
constexpr double kSafetyMargin = 0.15;  // The fraction of reclaim_deadline_s that the plan leaves unused.

// A tape to repack or erase. An urgency is a duration divided by the time left before the safety margin.
struct ReclaimTask {
  const TapeState* tape = nullptr;
  double deadline_at_s = 0;
  std::pair<int64_t, TapeId> order;  // Among equal deadlines. A copy, so that sorting does not touch the tapes.
  double own_urgency = 0;            // Of this tape alone, which only one drive can read.
  double urgency = 0;                // On the drives that users leave, with the earlier tasks and those that it delays.
  double finish_at_s = 0;            // If reclaim had every usable drive from now on, and there were no obstacle.
  std::string_view obstacle;         // Why it cannot proceed now, or empty.
};

struct ReclaimForecast {
  std::vector<ReclaimTask> tasks;  // Earliest deadline first. Tapes that hold the same files are adjacent.
  // For each library, the fraction of the time left for which its tasks would need every drive.
  std::map<LibraryId, double> library_urgencies;
};

ReclaimForecast forecast_reclaim(const ClusterState& state, const std::map<PoolId, PoolSpace>& spaces);

bool needs_repack(const TapeState& tape);
bool needs_erase(const TapeState& tape);

// The deadline of the tape's oldest delete, or of a delete now.
double get_deadline_at_s(const ClusterState& state, const TapeState& tape);

// The time until the safety margin before `deadline_at_s` begins. Can be negative.
double get_time_left_s(const ClusterState& state, double deadline_at_s);

// The time that one drive takes to read the tape's live files.
double get_live_s(const ClusterState& state, const TapeState& tape);

// The elapsed time of a repack with enough drives: one drive reads, with pauses for buffer space, while others write,
// and then one erases.
double get_repack_latency_s(const ClusterState& state, const TapeState& tape);

// The drive time of the pool's queued rewrites. They are written in arrival order, whatever their deadlines.
double get_queued_rewrite_s(const ClusterState& state, const PoolState& pool);

// The buffer space that one drive fills before the rewrites of its files are recorded.
double get_repack_read_bytes(const ClusterState& state);

// The most repack reads that the buffer and the writing drives can serve. More would fill the buffer, lose their drives
// to writers, and be mounted again once the buffer is empty.
int get_max_repack_read_count(const ClusterState& state);

}  // namespace fta::scheduler
