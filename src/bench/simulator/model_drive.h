// A drive of the simulator: the physics of the simulated drive, and the sessions of a tape server.
#pragma once

#include "bench/simulator/model_catalog.h"
#include "tape/prefetch_plan.h"
#include "tape/session_limits.h"

namespace fta::simulator {

class ModelDrive {
 public:
  ModelDrive(DriveId drive_id, LibraryId library_id, const TapeSettings& settings, const tape::SessionLimits& limits,
             ModelCatalog& catalog);

  // Completes the current action and begins the next. Returns its duration, or nothing once the mount has ended.
  std::optional<double> advance_mount();

  void start_mount(const catalog::MountDecision& decision, MountId mount_id);
  // Also for a mount that is in the middle of an action; its unrecorded files return to the queue.
  void end_mount();

  catalog::DriveInfo info;

 private:
  std::optional<double> begin_action();
  std::optional<double> begin_read(ModelTape& tape);
  std::optional<catalog::Segment> select_prefetch(const ModelTape& tape);
  double begin_file_read(const ModelTape& tape, int64_t position, size_t file_index);
  bool is_flush_due() const;
  std::optional<double> begin_write(ModelTape& tape);
  std::optional<double> begin_maintenance(ModelTape& tape);
  double begin_locate(const ModelTape& tape, int64_t position, catalog::DriveActivity activity);
  double begin_transfer(size_t file_index, catalog::DriveActivity activity);
  double begin_activity(catalog::DriveActivity activity, double duration_s);
  void complete_action();

  const scheduler::DriveModel model_;
  const tape::SessionLimits limits_;
  ModelCatalog& catalog_;
  size_t read_file_index_ = 0;
  std::optional<tape::PrefetchPlan> prefetch_plan_;
  bool is_space_timed_out_ = false;  // The mount skips the files that do not fit.
  bool is_maintenance_done_ = false;
  Claim claim_;
  std::deque<size_t> claimed_files_;
  int64_t unstarted_claim_bytes_ = 0;  // Zero once the claim's first file has started.
  std::deque<size_t> unflushed_files_;
  int64_t unflushed_bytes_ = 0;
  double unflushed_since_s_ = 0;
  int64_t written_bytes_ = 0;
  double writing_since_s_ = 0;
  double worked_at_s_ = 0;
};

}  // namespace fta::simulator
