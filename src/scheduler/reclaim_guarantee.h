// Spreads reclaim work evenly up to its deadline, and puts it ahead of all users' work if that fails (P3).
#pragma once

#include "scheduler/demand.h"
#include "scheduler/reclaim_forecast.h"

namespace fta::scheduler {

// Reclaim gets drives in two tiers. The paced ones are enough to meet every deadline at a constant rate, and pass only
// users who have slack. The guaranteed ones, and their buffer space, pass every user. There are none while the forecast
// has slack, and they grow to every drive as it shrinks, so an underestimate raises the next plan's guarantee.
class ReclaimGuarantee {
 public:
  ReclaimGuarantee() = default;
  ReclaimGuarantee(const ClusterState& state, const std::vector<ReclaimTask>& tasks);

  // Raises the reads, rewrites and erases that each tier covers to its priority.
  void promote_demands(const ClusterState& state, std::vector<Demand>& demands) const;

  // See catalog::NodeReport::repack_reserve_fraction.
  double get_buffer_fraction() const { return buffer_fraction_; }

 private:
  struct Deadline {
    double at_s = 0;
    bool is_critical = false;  // The tape's own latency leaves no time to wait for a drive.
  };

  // Drives that reclaim gets at one priority.
  struct Tier {
    void raise_drive_count(LibraryId library_id, int drive_count);
    int get_drive_limit(const TapeState& tape) const;

    double priority = 0;
    std::map<LibraryId, int> drive_counts;  // Only the positive ones.
    // How many of them a tape and the earlier ones may hold. One urgent deadline does not promote the later ones.
    std::unordered_map<TapeId, int> drive_limits;
  };

  void promote_reads_and_erases(const ClusterState& state, const Tier& tier, std::vector<Demand>& demands) const;
  void promote_rewrites(const ClusterState& state, const Tier& tier, std::vector<Demand>& demands) const;
  int count_write_drives(const ClusterState& state, const Tier& tier, PoolId pool_id) const;
  double size_buffer_fraction(const ClusterState& state, const std::vector<ReclaimTask>& tasks) const;

  std::unordered_map<TapeId, Deadline> deadlines_;  // Of the tapes that are being repacked or need an erase.
  Tier paced_;
  Tier guaranteed_{kGuaranteedPriority};
  std::set<PoolId> critical_pool_ids_;  // Those with a critical repack.
  double buffer_fraction_ = 0;
};

}  // namespace fta::scheduler
