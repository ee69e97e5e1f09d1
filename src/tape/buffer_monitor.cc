#include "tape/buffer_monitor.h"

#include <spdlog/spdlog.h>

namespace fta::tape {
namespace {

constexpr double kProbeIntervalS = 5;
constexpr size_t kMaxListedNodeCount = 3;
constexpr double kMinStallFraction = 0.75;     // Of the I/O timeout. The buffer node's own timeout can come first.
constexpr double kStallAlarmTimeoutCount = 4;  // Covers the time to the next failure, which takes one for each replica.
constexpr const char* kStallAlarm =
    "the server's transfers to or from buffer nodes time out; its drives pause after each timeout";

}  // namespace

bool BufferMonitor::are_unreachable(const std::vector<catalog::ReplicaLocation>& replicas) const {
  return !replicas.empty() && std::ranges::all_of(replicas, [&](const catalog::ReplicaLocation& replica) {
    return router_.get_distance(replica.node_id) == buffer::Distance::unreachable;
  });
}

void BufferMonitor::record_failed_step(double duration_s) {
  if (duration_s < kMinStallFraction * io_timeout_s_) return;
  if (!is_stalled()) spdlog::warn(kStallAlarm);
  stalled_at_s_ = get_monotonic_s();
}

bool BufferMonitor::update_suspension() {
  const auto list = router_.get_context().membership.get_nodes();
  buffer::Prober& prober = router_.get_prober();
  std::vector<const catalog::NodeInfo*> live_nodes;
  std::vector<std::string> unreachable_names;
  for (const catalog::NodeInfo& node : list->nodes) {
    if (node.role != Role::buffer || !node.is_alive || !node.is_ready) continue;
    live_nodes.push_back(&node);
    if (!prober.is_reachable(node.url)) unreachable_names.push_back(node.name);
  }
  const BufferLink::Observation observation{std::ssize(live_nodes), std::ssize(unreachable_names),
                                            has_blocked_work_.exchange(false)};
  const double now_s = get_monotonic_s();
  const std::scoped_lock lock(mutex_);
  const BufferLink::State state = link_.update_state(observation, now_s);
  alarm_.reset();
  if (state == BufferLink::State::connected) return false;
  // A node counts as reachable until something has been sent to it.
  if (now_s >= probed_at_s_ + kProbeIntervalS) {
    probed_at_s_ = now_s;
    for (const catalog::NodeInfo* node : live_nodes) prober.request_probe(node->url);
  }
  const bool is_suspended = state == BufferLink::State::suspended;
  unreachable_names.resize(std::min(unreachable_names.size(), kMaxListedNodeCount));
  alarm_ = fmt::format("the server cannot reach {} of {} live buffer nodes, including {}{}",
                       observation.unreachable_count, observation.live_count, fmt::join(unreachable_names, ", "),
                       is_suspended ? "; its drives are out of service" : "");
  return is_suspended;
}

std::optional<std::string> BufferMonitor::get_alarm() const {
  const std::scoped_lock lock(mutex_);
  const double lifetime_s = link_.get_suspension_s() + kStallAlarmTimeoutCount * io_timeout_s_;
  if (!alarm_ && get_monotonic_s() < stalled_at_s_ + lifetime_s) return kStallAlarm;
  return alarm_;
}

}  // namespace fta::tape
