// The common currency of all kinds of work.
#pragma once

#include <limits>

#include "scheduler/cluster_state.h"

namespace fta::scheduler {

// Work under this priority runs only on drives that nothing else is likely to need.
constexpr double kBackgroundPriority = 0.02;
// Work from this priority on keeps a promise. No wait of a user reaches it.
constexpr double kGuaranteedPriority = 1e9;

// A claim on one drive: a mount that could start, or one that runs.
struct Demand {
  MountKind kind = MountKind::read;
  bool is_repack = false;
  const TapeState* tape = nullptr;      // Null for a new write mount, which gets its tape together with its drive.
  PoolId pool_id;                       // Write mounts only.
  const QueueSummary* queue = nullptr;  // Read mounts only.
  double bulk_fraction = 1;  // Read mounts only. From 0 for a user with a few files outstanding, to 1 for a campaign.
  bool is_running = false;
  // The wait so far, as a fraction of what its class should wait at most. Zero: a running mount that is surplus.
  double priority = 0;
  double remaining_s = std::numeric_limits<double>::infinity();  // Until the mount would end by itself.
  int64_t recall_bytes = 0;                                      // The buffer space that a read needs soon.
  bool is_only_writer = false;  // It is dropped unless a library without a write mount has a drive for it.
  bool is_streaming = false;    // A read that needs no buffer space; see stream_demands.h.
};

// Weighted fair share between claimants: users, pools and repack.
class FairShare {
 public:
  struct Claimant {
    std::string name;
    double drive_share = 0;  // In drives.
    double target_wait_s = 0;
  };

  // Appends the claimant's `demands` to `output`, with the priority of its k-th drive capped at drive_share / k. Under
  // overload the drives therefore divide in proportion to the shares. The cap of a claimant with no drive grows with
  // time, so that it gets a turn even if its share is a fraction of a drive.
  void add_demands(const Claimant& claimant, std::vector<Demand> demands, double now_s, std::vector<Demand>& output);

  // Removes the claimants that have had no demand since the previous call.
  void finish_tick();

 private:
  std::unordered_map<std::string, double> served_at_s_;
  std::unordered_map<std::string, double> previous_served_at_s_;
};

}  // namespace fta::scheduler
