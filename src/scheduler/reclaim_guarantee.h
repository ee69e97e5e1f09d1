// Puts the reclaim work that the deadline depends on ahead of all users' work (P3).
#pragma once

#include "scheduler/demand.h"
#include "scheduler/reclaim_forecast.h"

namespace fta::scheduler {

// The drives and buffer space that reclaim gets however long users have waited. It is empty while the forecast has
// slack, and grows to every drive as the slack shrinks, so an underestimate raises the next plan's guarantee.
class ReclaimGuarantee {
 public:
  ReclaimGuarantee() = default;
  ReclaimGuarantee(const ClusterState& state, const ReclaimForecast& forecast);

  // Raises to kGuaranteedPriority or more the reads, rewrites and erases that the guarantee covers.
  void promote_demands(const ClusterState& state, std::vector<Demand>& demands) const;

  // See catalog::NodeReport::repack_reserve_fraction.
  double get_buffer_fraction() const { return buffer_fraction_; }

 private:
  struct Deadline {
    double at_s = 0;
    bool is_critical = false;  // The tape's own latency leaves no time to wait for a drive.
  };

  void promote_reads_and_erases(const ClusterState& state, std::vector<Demand>& demands) const;
  int count_write_drives(const ClusterState& state, PoolId pool_id) const;
  double size_buffer_fraction(const ClusterState& state, const ReclaimForecast& forecast) const;

  std::unordered_map<TapeId, Deadline> deadlines_;  // Of the tapes that are being repacked or need an erase.
  std::map<LibraryId, int> drive_counts_;           // Only the positive ones.
  std::set<PoolId> critical_pool_ids_;              // Those with a critical repack.
  double buffer_fraction_ = 0;
};

}  // namespace fta::scheduler
