#include "scheduler/stream_demands.h"

#include <algorithm>

namespace fta::scheduler {
namespace {

bool is_streaming(const catalog::MountInfo& mount) { return mount.kind == MountKind::read && mount.is_repack; }

bool has_streaming_mount(const TapeState* tape) { return tape->has_mount() && is_streaming(*tape->drive->mount); }

// Returns a queue of the tape whose files would not fit even after the pending rewrites have freed their space.
const QueueSummary* find_oversize_queue(const ClusterState& state, const TapeState& tape) {
  const auto queues = state.recall_queues.find(tape.tape_id);
  if (queues == state.recall_queues.end() || state.buffer.node_count == 0) return nullptr;
  const auto oversize = std::ranges::find_if(queues->second, [&](const QueueSummary& queue) {
    return queue.min_file_bytes > state.buffer.max_unheld_repack_bytes;
  });
  return oversize == queues->second.end() ? nullptr : &*oversize;
}

}  // namespace

std::vector<MountId> add_stream_demands(const ClusterState& state, const ReclaimPlan& plan,
                                        std::vector<Demand>& demands) {
  std::vector<const TapeState*> tapes;
  for (const TapeId tape_id : plan.late_repack_tape_ids) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape != nullptr && tape->is_repacking && state.is_mountable(*tape) &&
        !state.pools.at(tape->pool_id).is_stalled && find_oversize_queue(state, *tape) != nullptr) {
      tapes.push_back(tape);
    }
  }
  std::stable_partition(tapes.begin(), tapes.end(), has_streaming_mount);
  std::map<PoolId, int> stream_counts;
  std::set<TapeId> streaming_tape_ids;
  for (const TapeState* tape : tapes) {
    const auto is_other_read = [&](const Demand& demand) {
      return demand.kind == MountKind::read && demand.tape == tape;
    };
    int& stream_count = stream_counts[tape->pool_id];
    if (stream_count >= state.count_usable_drives(state.pools.at(tape->pool_id)) / 2 ||
        std::ranges::any_of(demands, is_other_read)) {
      continue;
    }
    ++stream_count;
    streaming_tape_ids.insert(tape->tape_id);
    const QueueSummary* queue = find_oversize_queue(state, *tape);
    demands.push_back({.is_repack = true,
                       .tape = tape,
                       .queue = queue,
                       .is_running = has_streaming_mount(tape),
                       .priority = std::max(plan.get_priority(tape->tape_id), kBackgroundPriority),
                       .remaining_s = state.model.cycle_s + state.model.get_transfer_s(queue->byte_count),
                       .is_streaming = true});
  }
  std::vector<MountId> mount_ids;
  for (const DriveInfo& drive : state.drives) {
    if (drive.mount && is_streaming(*drive.mount) && !drive.mount->should_stop &&
        !streaming_tape_ids.contains(drive.mount->tape_id)) {
      mount_ids.push_back(drive.mount->mount_id);
    }
  }
  return mount_ids;
}

}  // namespace fta::scheduler
