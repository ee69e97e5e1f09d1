#include "scheduler/read_demands.h"

#include <algorithm>

namespace fta::scheduler {
namespace {

// One user can never pin the rest of the recall share: pins last for days, so a later user could not be served.
constexpr double kMaxPinnedShare = 0.9;
constexpr double kContendedFreeShare = 0.25;
constexpr double kMaxRepairPriority = 0.3;
constexpr double kMaxEarlyRepackPriority = 0.03;  // Ahead of its pace, repack takes only drives that no user needs.

// The wait that the oldest job will have had, relative to the target. A campaign's service time counts for at most half
// its target, so that a long queue goes first among equally old ones and cannot pass overdue ones. Delaying an
// overdue small request frees little drive time, so its priority grows faster.
double get_read_priority(const ClusterState& state, const Demand& demand, double target_wait_s) {
  const QueueSummary& queue = *demand.queue;
  const double service_s = demand.remaining_s + state.model.cycle_s / 2;
  const double efficiency = state.model.get_transfer_s(queue.byte_count, queue.job_count) / service_s;
  const double max_service_s = target_wait_s * (1 - demand.bulk_fraction / 2);
  const double ratio = (state.get_age_s(queue.oldest_at_s) + std::min(service_s, max_service_s)) / target_wait_s;
  return std::lerp(ratio + std::max(0.0, ratio - 1), ratio * (1 + 0.15 * (efficiency - 0.5)), demand.bulk_fraction);
}

struct UserBacklog {
  int64_t job_count = 0;
  int tape_count = 0;
};

// Rises smoothly with the larger of two measures, and is one half where that is 1. The first is the geometric mean of
// the request's files and all that its user waits for. The second is the user's tapes per drive, which finds a campaign
// that is split into small requests.
double get_bulk_fraction(const ClusterState& state, const QueueSummary& queue, const UserBacklog& backlog) {
  constexpr double kMinBulkTapeCount = 30;
  const double request_count = queue.min_request_file_count;
  const double file_count = std::sqrt(request_count * std::max<double>(request_count, backlog.job_count));
  const double size = std::max(file_count / state.tuning.bulk_file_count,
                               backlog.tape_count / (kMinBulkTapeCount + state.usable_drive_count));
  return 1 - 1 / (1 + size * size * size * size);
}

Demand make_read_demand(const ClusterState& state, const TapeState& tape, const QueueSummary& queue,
                        const std::vector<QueueSummary>& queues, bool is_repack) {
  const DriveModel& model = state.model;
  Demand demand{.is_repack = is_repack, .tape = &tape, .queue = &queue};
  const int64_t mean_file_bytes = queue.byte_count / queue.job_count;
  demand.is_running = tape.has_mount() && tape.drive->mount->kind == MountKind::read;
  const int64_t lead_bytes = state.tuning.recall_space_cycles * model.cycle_s * model.timings.drive_rate_bytes_per_s;
  demand.recall_bytes = std::clamp(lead_bytes, mean_file_bytes, queue.byte_count);
  const bool is_loaded = tape.drive != nullptr && tape.drive->loaded_tape_id == tape.tape_id;
  demand.remaining_s = is_loaded ? 0 : model.timings.mount_s;
  int64_t max_position = 0;
  for (const QueueSummary& other : queues) {
    demand.remaining_s += model.get_transfer_s(other.byte_count, other.job_count);
    max_position = std::max(max_position, other.max_position);
  }
  demand.remaining_s += model.get_locate_s(max_position - (is_loaded ? tape.drive->head_position : 0), tape);
  return demand;
}

// True if only its deadline needs the tape's repack. That of an operator or a short pool also moves the prefix.
bool is_paced(const TapeState& tape) {
  return tape.is_repacking && tape.first_dead_position && *tape.first_dead_position <= tape.repack_position;
}

// A full buffer raises ingest above any recall, which would stop all analysts for a few percent more throughput. So
// small requests that have reached their target may hold an eighth of the drives, whatever else users wait for. That
// shrinks to none while half of the drives are down, because the buffer must then last until they return.
void protect_small_requests(const ClusterState& state, std::vector<Demand>& demands) {
  constexpr double kProtectedPriority = 1000;
  std::vector<Demand*> candidates;
  for (Demand& demand : demands) {
    if (demand.bulk_fraction < 0.5 && (demand.is_running || demand.priority >= 1)) candidates.push_back(&demand);
  }
  std::ranges::stable_sort(candidates, std::greater{},
                           [](const Demand* demand) { return std::pair(demand->is_running, demand->priority); });
  const int64_t down_count = std::ssize(state.drives) - state.usable_drive_count;
  candidates.resize(std::clamp<int64_t>((state.usable_drive_count - down_count) / 8, 0, std::ssize(candidates)));
  for (Demand* demand : candidates) demand->priority += kProtectedPriority;
}

bool can_serve_queue(const ClusterState& state, const std::vector<std::string>& blocked_users,
                     const QueueSummary& queue) {
  return state.buffer.can_store_file(queue.min_file_bytes, queue.user.empty()) &&
         !is_blocked(state, blocked_users, queue);
}

}  // namespace

bool lacks_recall_space(const ClusterState& state) {
  return std::ranges::any_of(state.recall_queues, [&](const auto& entry) {
    return std::ranges::any_of(entry.second, [&](const QueueSummary& queue) {
      return !state.buffer.can_store_file(queue.max_file_bytes, false);
    });
  });
}

bool is_blocked(const ClusterState& state, const std::vector<std::string>& blocked_users, const QueueSummary& queue) {
  return std::ranges::binary_search(blocked_users, queue.user) ||
         std::ranges::binary_search(state.over_budget_users, queue.user);
}

bool should_unblock_tape(const ClusterState& state, const std::vector<std::string>& blocked_users,
                         const TapeState& tape) {
  const auto queues = tape.is_repacking ? state.recall_queues.find(tape.tape_id) : state.recall_queues.end();
  if (queues == state.recall_queues.end()) return false;
  // The reports omit the recall space that a node withholds for a larger file, so a late repack does not rely on it.
  const bool is_late = get_time_left_s(state, get_deadline_at_s(state, tape)) <= get_repack_latency_s(state, 0);
  return std::ranges::any_of(queues->second, [&](const QueueSummary& queue) {
    return !queue.user.empty() && (!can_serve_queue(state, blocked_users, queue) ||
                                   (is_late && state.buffer.can_store_file(queue.min_file_bytes, true)));
  });
}

std::vector<std::string> select_blocked_users(const ClusterState& state) {
  const double limit_bytes = state.buffer.recall_limit_bytes;
  if (limit_bytes == 0) return {};
  std::set<std::string_view> waiting_users;
  if (state.buffer.recall_available_bytes < kContendedFreeShare * limit_bytes) {
    for (const auto& [tape_id, queues] : state.recall_queues) {
      for (const QueueSummary& queue : queues) {
        if (!queue.user.empty()) waiting_users.insert(queue.user);
      }
    }
  }
  std::vector<std::string> blocked_users;
  for (const auto& [user, byte_count] : state.pinned_bytes) {
    const size_t user_count = waiting_users.size() + !waiting_users.contains(user);
    if (byte_count >= kMaxPinnedShare * limit_bytes / user_count) blocked_users.push_back(user);
  }
  return blocked_users;
}

// The choice ignores the repack space, so that it stays the same while the file holds that space.
const QueueSummary* select_overflow_queue(const ClusterState& state) {
  const BufferState& buffer = state.buffer;
  int64_t unpinned_bytes = buffer.recall_limit_bytes;
  for (const auto& [user, byte_count] : state.pinned_bytes) unpinned_bytes -= byte_count;
  if (unpinned_bytes <= 0) return nullptr;
  // With node_count times its size unpinned, a file fits once the running reads end. One above every node's limit needs
  // no recall space.
  const auto is_excluded_by_pins = [&](int64_t size) {
    return size > buffer.max_unheld_recall_bytes && size <= buffer.max_recall_limit_bytes &&
           size * buffer.node_count > unpinned_bytes;
  };
  const QueueSummary* oldest = nullptr;
  for (const auto& [tape_id, queues] : state.recall_queues) {
    for (const QueueSummary& queue : queues) {
      if (!is_excluded_by_pins(queue.min_file_bytes) || queue.user.empty() || state.pinned_bytes.contains(queue.user) ||
          buffer.can_store_file(queue.min_file_bytes, false))
        continue;
      const TapeState* tape = state.find_tape(tape_id);
      if (tape == nullptr || !state.is_mountable(*tape)) continue;
      if (oldest == nullptr || queue.oldest_at_s < oldest->oldest_at_s) oldest = &queue;
    }
  }
  return oldest;
}

std::vector<Demand> list_read_demands(const ClusterState& state, const std::vector<std::string>& blocked_users) {
  const QueueSummary* overflow_queue = select_overflow_queue(state);
  std::vector<Demand> demands;
  demands.reserve(state.recall_queues.size());
  for (const auto& [tape_id, queues] : state.recall_queues) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape == nullptr || !state.is_mountable(*tape)) continue;
    const bool is_unblocked = should_unblock_tape(state, blocked_users, *tape);
    for (const QueueSummary& queue : queues) {
      if (is_unblocked || &queue == overflow_queue ? state.buffer.can_store_file(queue.min_file_bytes, true)
                                                   : can_serve_queue(state, blocked_users, queue))
        demands.push_back(make_read_demand(state, *tape, queue, queues, is_unblocked || queue.user.empty()));
    }
  }
  return demands;
}

void add_read_demands(const ClusterState& state, const ReclaimPlan& plan, const std::vector<std::string>& blocked_users,
                      FairShare& fair_share, std::vector<Demand>& demands) {
  const Tuning& tuning = state.tuning;
  const double interactive_wait_s = tuning.interactive_wait_cycles * state.model.cycle_s;
  const double bulk_wait_s = tuning.bulk_wait_cycles * state.model.cycle_s;
  std::unordered_map<std::string_view, UserBacklog> backlogs;
  for (const auto& [tape_id, queues] : state.recall_queues) {
    for (const QueueSummary& queue : queues) {
      UserBacklog& backlog = backlogs[queue.user];
      backlog.job_count += queue.job_count;
      ++backlog.tape_count;
    }
  }
  std::map<std::string_view, std::vector<Demand>> user_demands;
  std::vector<Demand> repack_demands;
  for (Demand& demand : list_read_demands(state, blocked_users)) {
    const UserBacklog& backlog = backlogs[demand.queue->user];
    demand.bulk_fraction = get_bulk_fraction(state, *demand.queue, backlog);
    demand.priority =
        get_read_priority(state, demand, std::lerp(interactive_wait_s, bulk_wait_s, demand.bulk_fraction));
    if (demand.queue->is_migration() && !demand.tape->is_repacking) {
      demand.priority = std::min(demand.priority / 4, kMaxEarlyRepackPriority);
      repack_demands.push_back(demand);
    } else if (demand.is_repack) {
      demand.priority = std::max(
          plan.get_priority(demand.tape->tape_id),
          std::min(demand.priority / 4, is_paced(*demand.tape) ? kMaxEarlyRepackPriority : kMaxRepairPriority));
      repack_demands.push_back(demand);
    } else {
      std::vector<Demand>& own_demands = user_demands[demand.queue->user];
      own_demands.reserve(backlog.tape_count);
      own_demands.push_back(demand);
    }
  }

  const double drive_count = state.usable_drive_count;
  std::map<std::string_view, double> bulk_fractions;
  double bulk_user_count = 0;
  for (const auto& [user, own_demands] : user_demands) {
    double& fraction = bulk_fractions[user];
    for (const Demand& demand : own_demands) fraction += demand.bulk_fraction / own_demands.size();
    bulk_user_count += fraction;
  }
  // Together the bulk users get at most half the drives' worth of shares, or many of them would delay all other work.
  const double bulk_share = std::min(tuning.bulk_share, 0.5 / std::max(1.0, bulk_user_count));
  for (const auto& [user, fraction] : bulk_fractions) {
    fair_share.add_demands(
        {fmt::format("user/{}", user), std::lerp(tuning.interactive_share, bulk_share, fraction) * drive_count,
         std::lerp(interactive_wait_s / 2, bulk_wait_s, fraction)},
        std::move(user_demands[user]), state.now_s, demands);
  }
  protect_small_requests(state, demands);
  fair_share.add_demands({"repack", tuning.repack_share * std::max(0.1, plan.max_priority) * drive_count, bulk_wait_s},
                         std::move(repack_demands), state.now_s, demands);
}

}  // namespace fta::scheduler
