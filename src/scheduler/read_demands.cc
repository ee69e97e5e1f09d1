#include "scheduler/read_demands.h"

#include <algorithm>

namespace fta::scheduler {
namespace {

// One user can never pin the rest of the recall share: pins last for days, so a later user could not be served.
constexpr double kMaxPinnedShare = 0.9;
constexpr double kContendedFreeShare = 0.25;
constexpr double kMaxRepairPriority = 0.3;

// The wait that the oldest job will have had, relative to the target. Long queues count at most half the target of
// their service time, so that they go first among equally old ones and cannot pass overdue ones.
double get_read_priority(const ClusterState& state, const Demand& demand, double target_wait_s) {
  const QueueSummary& queue = *demand.queue;
  const double service_s = demand.remaining_s + state.model.cycle_s / 2;
  const double efficiency = state.model.get_transfer_s(queue.byte_count, queue.job_count) / service_s;
  const double wait_s = state.get_age_s(queue.oldest_at_s) + std::min(service_s, target_wait_s / 2);
  return wait_s / target_wait_s * (1 + 0.1 * efficiency);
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

bool can_serve_queue(const ClusterState& state, const std::vector<std::string>& blocked_users,
                     const QueueSummary& queue) {
  return state.buffer.can_store_file(queue.min_file_bytes, queue.user.empty()) &&
         !is_blocked(state, blocked_users, queue);
}

}  // namespace

bool is_blocked(const ClusterState& state, const std::vector<std::string>& blocked_users, const QueueSummary& queue) {
  return std::ranges::binary_search(blocked_users, queue.user) ||
         std::ranges::binary_search(state.over_budget_users, queue.user);
}

bool should_unblock_tape(const ClusterState& state, const std::vector<std::string>& blocked_users,
                         const TapeState& tape) {
  const auto queues = tape.is_repacking ? state.recall_queues.find(tape.tape_id) : state.recall_queues.end();
  return queues != state.recall_queues.end() && std::ranges::any_of(queues->second, [&](const QueueSummary& queue) {
           return !queue.user.empty() && !can_serve_queue(state, blocked_users, queue);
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

bool is_interactive(const QueueSummary& queue) {
  return queue.min_request_file_count <= catalog::kSmallRequestFileCount;
}

std::vector<Demand> list_read_demands(const ClusterState& state, const std::vector<std::string>& blocked_users) {
  std::vector<Demand> demands;
  for (const auto& [tape_id, queues] : state.recall_queues) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape == nullptr || !state.is_mountable(*tape)) continue;
    const bool is_unblocked = should_unblock_tape(state, blocked_users, *tape);
    for (const QueueSummary& queue : queues) {
      if (is_unblocked ? state.buffer.can_store_file(queue.min_file_bytes, true)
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
  std::map<std::string_view, std::vector<Demand>> interactive_demands;
  std::map<std::string_view, std::vector<Demand>> bulk_demands;
  std::vector<Demand> repack_demands;
  for (Demand& demand : list_read_demands(state, blocked_users)) {
    const bool is_small = is_interactive(*demand.queue);
    demand.priority = get_read_priority(state, demand, is_small ? interactive_wait_s : bulk_wait_s);
    if (demand.is_repack) {
      demand.priority =
          std::max(plan.get_priority(demand.tape->tape_id), std::min(demand.priority / 4, kMaxRepairPriority));
      repack_demands.push_back(demand);
    } else {
      (is_small ? interactive_demands : bulk_demands)[demand.queue->user].push_back(demand);
    }
  }

  const double drive_count = state.usable_drive_count;
  for (auto& [user, user_demands] : interactive_demands) {
    fair_share.add_demands(
        {fmt::format("interactive/{}", user), tuning.interactive_share * drive_count, interactive_wait_s / 2},
        std::move(user_demands), state.now_s, demands);
  }
  // Together the bulk users get at most half the drives' worth of shares, or many of them would delay all other work.
  const double bulk_share = std::min(tuning.bulk_share, 0.5 / std::max<size_t>(1, bulk_demands.size()));
  for (auto& [user, user_demands] : bulk_demands) {
    fair_share.add_demands({fmt::format("bulk/{}", user), bulk_share * drive_count, bulk_wait_s},
                           std::move(user_demands), state.now_s, demands);
  }
  fair_share.add_demands({"repack", tuning.repack_share * std::max(0.1, plan.max_priority) * drive_count, bulk_wait_s},
                         std::move(repack_demands), state.now_s, demands);
}

}  // namespace fta::scheduler
