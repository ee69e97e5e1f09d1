// The thread of one drive: executes mount orders one after another.
#pragma once

#include <condition_variable>
#include <thread>

#include "tape/drive_health.h"
#include "tape/mount.h"

namespace fta::tape {

// Thread-safe.
class DriveWorker {
 public:
  DriveWorker(node::NodeContext& context, buffer::ReplicaClient& replicas, BufferMonitor& buffer_monitor,
              SegmentOffers& offers, const SessionLimits& limits, std::unique_ptr<Drive> drive);
  ~DriveWorker();

  // Applies this drive's part of a SyncDrives answer; `order` is null if the drive has no mount.
  void apply_order(const catalog::MountOrder* order);

  // While `is_cut_off`, the drive is out of service and its mount is asked to stop. Call it periodically.
  void set_cut_off(bool is_cut_off);
  // True while the drive is out of service for its own errors.
  bool is_suspended() const { return get_monotonic_s() < suspended_until_s_; }

  const Drive& get_drive() const { return *drive_; }

 private:
  struct Assignment {
    catalog::MountOrder order;
    std::stop_source stop;
    std::stop_source revocation;
  };

  void run_assignments(const std::stop_token& shutdown);
  std::optional<Assignment> wait_for_assignment(const std::stop_token& shutdown);
  void execute_assignment(const Assignment& assignment, const std::stop_token& shutdown);
  void record_failure(Mount& mount, const Error& error);
  void end_mount(catalog::EndMount outcome, const std::stop_token& shutdown);
  void unload();
  void update_faulty_flag();

  node::NodeContext& context_;
  buffer::ReplicaClient& replicas_;
  BufferMonitor& buffer_monitor_;
  SegmentOffers& offers_;
  const SessionLimits limits_;
  const std::unique_ptr<Drive> drive_;
  DriveHealth health_;
  std::atomic<double> suspended_until_s_ = 0;
  std::atomic<bool> is_cut_off_ = false;

  std::mutex mutex_;
  std::condition_variable_any order_received_;
  Assignment assignment_;  // The latest.
  bool is_assignment_pending_ = false;
  std::jthread thread_;
};

}  // namespace fta::tape
