#include "scheduler/stream_demands.h"

#include <algorithm>

#include "scheduler/pool_space.h"

namespace fta::scheduler {
namespace {

bool is_streaming(const catalog::MountInfo& mount) { return mount.kind == MountKind::read && mount.is_repack; }

bool has_streaming_mount(const TapeState* tape) { return tape->has_mount() && is_streaming(*tape->drive->mount); }

// Returns a queue of the tape whose files would not fit even after the pending rewrites have freed their space.
const QueueSummary* find_oversize_queue(const ClusterState& state, TapeId tape_id) {
  const auto queues = state.recall_queues.find(tape_id);
  if (queues == state.recall_queues.end() || state.buffer.node_count == 0) return nullptr;
  const auto oversize = std::ranges::find_if(queues->second, [&](const QueueSummary& queue) {
    return queue.min_file_bytes > state.buffer.max_unheld_repack_bytes;
  });
  return oversize == queues->second.end() ? nullptr : &*oversize;
}

// Returns an oversize queue that can hold up the tape's repack. A file has one recall job, which can be on the
// repacking tape of another pool.
const QueueSummary* find_blocking_queue(const ClusterState& state, const TapeState& tape) {
  if (const QueueSummary* queue = find_oversize_queue(state, tape.tape_id)) return queue;
  if (tape.live_file_count == 0 || tape.max_file_bytes <= state.buffer.max_unheld_repack_bytes) return nullptr;
  for (const TapeId tape_id : state.repacking_tape_ids) {
    const QueueSummary* queue = find_oversize_queue(state, tape_id);
    if (queue != nullptr && state.tapes.at(tape_id).pool_id != tape.pool_id) return queue;
  }
  return nullptr;
}

// Streams leave half of a library's drives to write mounts and other work. The only drive of a library streams just
// while no read or erase needs it, and another library has a drive and a tape for the rewrite.
bool can_add_stream(const ClusterState& state, const TapeState& tape, const QueueSummary& queue,
                    const std::vector<Demand>& demands, std::map<LibraryId, int>& stream_counts) {
  const int drive_count = state.count_usable_drives(tape.library_id);
  const auto has_precedence = [&](const Demand& demand) {
    return (demand.kind == MountKind::read || demand.kind == MountKind::erase) &&
           (demand.tape == &tape || (drive_count == 1 && demand.tape->library_id == tape.library_id));
  };
  if (std::ranges::any_of(demands, has_precedence)) return false;
  if (drive_count > 1) return stream_counts[tape.library_id] < drive_count / 2;
  return std::ranges::any_of(state.pools.at(tape.pool_id).tapes, [&](const TapeState* target) {
    return target->library_id != tape.library_id && target->is_appendable() && state.is_mountable(*target) &&
           target->get_free_bytes() >= get_framed_bytes(queue.min_file_bytes) &&
           stream_counts[target->library_id] < state.count_usable_drives(target->library_id);
  });
}

}  // namespace

std::vector<MountId> add_stream_demands(const ClusterState& state, const ReclaimPlan& plan,
                                        std::vector<Demand>& demands) {
  std::vector<const TapeState*> tapes;
  for (const TapeId tape_id : plan.late_repack_tape_ids) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape != nullptr && tape->is_repacking && state.is_mountable(*tape) && !state.pools.at(tape->pool_id).is_stalled)
      tapes.push_back(tape);
  }
  std::stable_partition(tapes.begin(), tapes.end(), has_streaming_mount);
  // A tape without a queue of its own can have nothing to send, for example if its copies are damaged.
  std::stable_partition(tapes.begin(), tapes.end(),
                        [&](const TapeState* tape) { return find_oversize_queue(state, tape->tape_id) != nullptr; });
  std::map<LibraryId, int> stream_counts;
  std::set<TapeId> streaming_tape_ids;
  for (const TapeState* tape : tapes) {
    const QueueSummary* queue = find_blocking_queue(state, *tape);
    if (queue == nullptr || !can_add_stream(state, *tape, *queue, demands, stream_counts)) continue;
    ++stream_counts[tape->library_id];
    streaming_tape_ids.insert(tape->tape_id);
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

std::set<LibraryId> list_libraries_without_writer(const ClusterState& state) {
  std::set<LibraryId> library_ids;
  for (const DriveInfo& drive : state.drives) {
    if (drive.is_usable && drive.mount && is_streaming(*drive.mount) &&
        state.count_usable_drives(drive.library_id) == 1)
      library_ids.insert(drive.library_id);
  }
  return library_ids;
}

}  // namespace fta::scheduler
