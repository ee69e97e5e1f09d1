// The policy's constants. Times are in mount cycles (DriveModel::cycle_s) and shares are fractions of the drives, so
// one set of values serves every cluster. Only the simulator overrides them; journal/scheduling-policy.md has the
// gains.
#pragma once

#include "common/fields.h"

namespace fta::scheduler {

struct Tuning {
  // The waits at which each class reaches priority 1.
  double interactive_wait_cycles = 2.5;
  double bulk_wait_cycles = 8.3;
  double ingest_wait_cycles = 1.15;
  double bulk_file_count = 60;  // The backlog of a user whose target is midway between the first two.

  // A claimant that holds more than its share has a priority under 1, however long its jobs have waited.
  double interactive_share = 0.25;  // Per user.
  double bulk_share = 0.14;         // Per user.
  double ingest_share = 1;          // Of the pool's drives. Grows with the buffer fill.

  double write_horizon_cycles = 0.7;      // Write mounts are sized to clear the backlog in this time.
  double write_start_priority = 0.1;      // Further write mounts start from this priority on, and stop at zero.
  double rate_window_cycles = 1.2;        // The time constant of the ingest rate estimate.
  bool should_observe_write_rate = true;  // False: write mounts are sized by drive_rate_bytes_per_s.
  double spare_drive_share = 0.1;         // While more is idle, write mounts wait rather than spread a dataset.
  double loaded_tape_factor = 1.4;        // Multiplies the priority of work that needs no load.
  double preemption_factor = 2.2;         // Must exceed loaded_tape_factor, or a preempted mount restarts.
  double urgent_priority = 0.5;           // A demand from this priority on preempts after the short quantum.
  double short_quantum_cycles = 0.5;      // Up to four times as long in a library with few drives.
  double long_quantum_cycles = 10;
  double write_interrupt_priority = 0.9;    // A read from this priority on stops the write mount of its own tape.
  bool should_write_batches = true;         // In a library without spare drives.
  bool should_bind_late = true;             // A drive's next tape is chosen only once the drive is empty.
  double popularity_window_cycles = 60;     // Two requests within this time make a dataset popular.
  double max_prefetch_horizon_cycles = 60;  // While no demand waits for a drive; see LibraryCost.
  double min_prefetch_horizon_cycles = 10;  // While a demand of priority 1 waits.
  double empty_drive_share = 0.1;           // Idle tapes are unloaded ahead of need until this share is empty.
  double library_cost_scale = 20;           // Zero: new recalls ignore the libraries' load.
  double balance_margin = 0.04;         // A recall moves to a library in which a priority this much lower gets a drive.
  bool should_expedite_reads = true;    // Interactive jobs pass the other jobs of their tape.
  bool should_steal_reads = true;       // Moves waiting recalls to the other copy while its library has idle drives.
  double repack_share = 0.3;            // Of the drives, for reads at priority 1.
  double repack_start_priority = 0.35;  // Repack starts when it needs this fraction of the time left.
  double repack_priority_factor = 0.05;   // The priority of reclaim work that is just on schedule.
  double reclaim_pace_priority = 0.6;     // That of the drives which an even rate up to the deadline needs.
  double guarantee_start_urgency = 0.4;   // Reclaim that needs this fraction of all drive time starts to pass users.
  double guarantee_full_urgency = 0.65;   // From this fraction on it passes them on every drive.
  double max_tape_urgency = 0.6;          // A tape takes writes until its repack needs this fraction of the time left.
  double max_repack_tape_urgency = 0.22;  // Lower, because a tape of rewrites holds more datasets that can be deleted.
  double repack_horizon_cycles = 1.5;     // Like write_horizon_cycles.
  double immediate_repack_share = 0.3;    // A tape that a delete closes is repacked at once if less of it must move.
  bool should_keep_prefixes = true;       // False: a repack also moves the files before the first dead byte.
  double repack_buffer_share = 0.35;      // Repack reads start only while repack holds less of the buffer.
  double recall_space_cycles = 0.25;      // A read counts this much of its transfer against the free buffer space.
  bool should_close_dirty_tapes = true;   // Stops appending to a tape that must be repacked before it would be full.

  // The cta baseline: the work and the age from which a queue may mount, and whether small requests have a mount
  // policy of higher priority.
  double cta_threshold_cycles = 0.5;
  double cta_age_cycles = 0.1;
  bool is_cta_interactive_first = true;
  FTA_FIELDS(Tuning, interactive_wait_cycles, bulk_wait_cycles, ingest_wait_cycles, interactive_share, bulk_share,
             ingest_share, write_horizon_cycles, write_start_priority, rate_window_cycles, should_observe_write_rate,
             spare_drive_share, loaded_tape_factor, preemption_factor, urgent_priority, short_quantum_cycles,
             long_quantum_cycles, write_interrupt_priority, bulk_file_count, balance_margin, should_write_batches,
             should_bind_late, popularity_window_cycles, max_prefetch_horizon_cycles, min_prefetch_horizon_cycles,
             empty_drive_share, library_cost_scale, should_expedite_reads, should_steal_reads, repack_priority_factor,
             repack_share, repack_start_priority, max_tape_urgency, guarantee_start_urgency, guarantee_full_urgency,
             repack_horizon_cycles, reclaim_pace_priority, max_repack_tape_urgency, immediate_repack_share,
             should_keep_prefixes, repack_buffer_share, recall_space_cycles, should_close_dirty_tapes,
             cta_threshold_cycles, cta_age_cycles, is_cta_interactive_first)
};

}  // namespace fta::scheduler
