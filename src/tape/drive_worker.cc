#include "tape/drive_worker.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include "common/fault_point.h"
#include "common/progress.h"
#include "tape/library_audit.h"
#include "tape/sessions.h"
#include "tape/tape_check.h"

namespace fta::tape {
namespace {

using catalog::MountKind;

constexpr double kIdlePollIntervalS = 0.1;
constexpr double kEmptyPollIntervalS = 1;  // No other drive can be waiting for the cartridge of an empty one.
constexpr double kEndMountTimeoutS = 5;
constexpr double kRetryDelayS = 1;
constexpr double kOperatorRetryDelayS = 600;  // For a cartridge that stays unusable until an operator acts.

bool has_failed_in_other_drive(const catalog::MountOrder& order) {
  return std::ranges::count(order.failed_drive_ids, order.drive_id) < std::ssize(order.failed_drive_ids);
}

// After an I/O error in the tape's check: true if the drive can read the tape's first or last byte, or has read other
// data between two of the tape's consecutive failures. In an outage of the whole library, it can do neither.
bool test_drive_reads(const Mount& mount) {
  if (mount.drive.record_check_error() && std::ranges::count(mount.order.failed_drive_ids, mount.order.drive_id) > 0) {
    return true;
  }
  return std::ranges::any_of(std::array{int64_t{0}, mount.mounted.tape.end_position - 1}, [&](int64_t position) {
    std::array<char, 1> buffer{};
    return mount.drive.locate(position) && mount.drive.read(buffer);
  });
}

// True if the tape's previous mount failed too, and in another drive if the library has one. An I/O error is often
// transient, and needs two such mounts. Before it costs recorded copies, the drive must also show that it can read.
bool is_failure_confirmed(const Mount& mount, const TapeFinding& finding) {
  if (finding.is_io_error && mount.mounted.tape.live_file_count > 0 && !test_drive_reads(mount)) return false;
  if (mount.order.failed_drive_ids.size() < (finding.is_io_error ? 2 : 1)) return false;
  int drive_count = 0;
  for (const NodeConfig& node : mount.context.config.nodes) {
    if (node.role == Role::tape && node.library == mount.context.node.library) drive_count += node.drive_count;
  }
  return drive_count == 1 || has_failed_in_other_drive(mount.order);
}

// A read can go on after a loss, because every segment is verified against the catalog by itself.
Status admit_tape(Mount& mount, bool will_write) {
  using Kind = TapeFinding::Kind;
  const catalog::TapeInfo& tape = mount.mounted.tape;
  const auto incarnation = mount.context.membership.get_incarnation();
  const TapeFinding finding =
      FTA_TRY(check_tape(mount.drive, mount.context.config.cluster_id, mount.mounted, will_write));
  if (is_foreign_cartridge(mount.context, finding)) {
    FTA_TRY(
        mount.call_blocking_drive(catalog::ReportForeignCartridge{tape.tape_id, tape.generation, true, incarnation}));
    return make_error(ErrorCode::fenced, "{}", finding.detail);
  }
  const bool has_conflict = finding.kind == Kind::catalog_conflict;
  if (has_conflict) FTA_TRY(resolve_catalog_conflict(mount.context, tape.tape_id, finding));
  if (tape.is_disputed || has_conflict) {
    // The cartridge memory stays as it is, for the comparison with whichever record turns out to be right.
    return will_write ? make_error(ErrorCode::fenced, "the records of tape {} are disputed", tape.name) : Status{};
  }
  const bool is_reported = tape.intact_length && *tape.intact_length <= finding.intact_length;
  if (finding.kind == Kind::unreadable && !is_reported && !is_failure_confirmed(mount, finding)) {
    return make_error(ErrorCode::io_error, "{}", finding.detail);
  }
  if (finding.kind == Kind::consistent || (finding.kind == Kind::unreadable && tape.end_position == 0)) {
    // The memory gets a new generation only once the previous one's data is gone; see has_missed_writes.
    const std::optional<CartridgeMemory> memory = mount.drive.get_device().read_memory();
    const bool has_old_tail = memory && memory->label.generation < tape.generation &&
                              FTA_TRY(mount.drive.get_device().get_end_of_data()) > tape.end_position;
    return has_old_tail ? Status{} : mount.update_memory();
  }
  if (!is_reported && tape.end_position > 0) {
    spdlog::error("tape {} has lost the data after position {}: mount_id={}: {}", tape.name, finding.intact_length,
                  mount.order.mount_id, finding.detail);
    FTA_TRY(mount.call_blocking_drive(catalog::ReportTapeLoss{tape.tape_id, tape.generation, finding.intact_length,
                                                              finding.kind == Kind::unreadable, incarnation}));
  }
  if (!will_write) return {};
  return make_error(finding.kind == Kind::other_tape ? ErrorCode::precondition_failed : ErrorCode::corrupt,
                    "refusing to write: {}", finding.detail);
}

Status run_mount(Mount& mount) {
  const MountKind kind = mount.order.kind;
  if (kind == MountKind::unload) return mount.drive.unload();
  if (mount.stop.stop_requested()) return {};
  FTA_FAULT_POINT("mount.before_load");
  FTA_TRY(mount.drive.load(mount.order, mount.limits.load_timeout_s, mount.stop));
  FTA_FAULT_POINT("mount.after_load");
  mount.mounted =
      FTA_TRY(mount.call_blocking_drive(catalog::BeginMount{mount.order.mount_id}));  // After the lock (R6).
  FTA_FAULT_POINT("mount.after_begin");
  if (kind == MountKind::verify) mount.drive.get_checked_state() = {};
  const bool will_write = kind == MountKind::write || kind == MountKind::erase;
  const Status admission = admit_tape(mount, will_write);
  mount.outcome.is_check_failure = !admission;
  FTA_TRY(admission);
  if (will_write) return run_write_session(mount);
  if (mount.order.is_streaming) return run_stream_session(mount);
  return kind == MountKind::read ? run_read_session(mount) : run_verify_session(mount);
}

}  // namespace

DriveWorker::DriveWorker(node::NodeContext& context, buffer::ReplicaClient& replicas, BufferMonitor& buffer_monitor,
                         SegmentOffers& offers, const SessionLimits& limits, std::unique_ptr<Drive> drive)
    : context_(context),
      replicas_(replicas),
      buffer_monitor_(buffer_monitor),
      offers_(offers),
      limits_(limits),
      drive_(std::move(drive)),
      thread_([this](const std::stop_token& shutdown) { run_assignments(shutdown); }) {}

DriveWorker::~DriveWorker() {
  thread_.request_stop();
  apply_order(nullptr);
}

void DriveWorker::apply_order(const catalog::MountOrder* order) {
  const std::scoped_lock lock(mutex_);
  const MountId mount_id = assignment_.order.mount_id;
  if (order != nullptr && order->mount_id < mount_id) return;
  if (order == nullptr || order->mount_id != mount_id) {
    assignment_.revocation.request_stop();
    assignment_.stop.request_stop();
    is_assignment_pending_ = order != nullptr;
    if (order == nullptr) return;
    assignment_ = {*order};
    order_received_.notify_one();
  }
  if (order->should_stop) assignment_.stop.request_stop();
}

void DriveWorker::set_cut_off(bool is_cut_off) {
  is_cut_off_ = is_cut_off;
  update_faulty_flag();
  const std::scoped_lock lock(mutex_);
  if (is_cut_off) assignment_.stop.request_stop();
}

void DriveWorker::update_faulty_flag() {
  const std::scoped_lock lock(mutex_);
  drive_->set_faulty(is_cut_off_ || is_suspended() || buffer_monitor_.is_stalled());
}

void DriveWorker::run_assignments(const std::stop_token& shutdown) {
  while (!shutdown.stop_requested()) {
    const ProgressWatch watch("a drive", Waits::exempt);
    drive_->set_activity(catalog::DriveActivity::idle);
    if (const std::optional<Assignment> assignment = wait_for_assignment(shutdown)) {
      execute_assignment(*assignment, shutdown);
      // Each thread of the mount used its own malloc arena, and free() releases only the top of an arena.
      ::malloc_trim(0);
    } else if (drive_->get_device().is_cartridge_requested()) {
      unload();
    }
    update_faulty_flag();
  }
}

std::optional<DriveWorker::Assignment> DriveWorker::wait_for_assignment(const std::stop_token& shutdown) {
  const double timeout_s = drive_->get_status().loaded_tape_id ? kIdlePollIntervalS : kEmptyPollIntervalS;
  std::unique_lock lock(mutex_);
  order_received_.wait_for(lock, shutdown, Seconds(timeout_s), [&] { return is_assignment_pending_; });
  return std::exchange(is_assignment_pending_, false) ? std::optional(assignment_) : std::nullopt;
}

void DriveWorker::execute_assignment(const Assignment& assignment, const std::stop_token& shutdown) {
  const catalog::MountOrder& order = assignment.order;
  spdlog::debug("{} mount of tape {} in drive {}: mount_id={}", get_name(order.kind), order.tape_name,
                drive_->get_drive_name(), order.mount_id);
  Mount mount{context_,
              replicas_,
              buffer_monitor_,
              offers_,
              limits_,
              *drive_,
              order,
              assignment.stop.get_token(),
              assignment.revocation.get_token()};
  mount.outcome.mount_id = order.mount_id;
  const Status status = run_mount(mount).and_then([&] { return mount.check_not_revoked(); });
  if (shutdown.stop_requested()) return;
  if (!status) {
    record_failure(mount, status.error());
  } else if (mount.mounted.tape.tape_id) {
    health_.record_success();
  }
  update_faulty_flag();  // Or the drive would get the work back on which it has just stalled.
  end_mount(mount.outcome, shutdown);
  // After a failure of the buffer the tape can stay. Otherwise its next mount must start from a fresh load.
  if (!status && status.error().code != ErrorCode::unavailable) unload();
}

void DriveWorker::record_failure(Mount& mount, const Error& error) {
  if (error.code == ErrorCode::cancelled) return;
  spdlog::warn("{} mount of tape {} in drive {} failed: mount_id={}: {}", get_name(mount.order.kind),
               mount.order.tape_name, drive_->get_drive_name(), mount.order.mount_id, error.message);
  if (error.code == ErrorCode::fenced) return;
  mount.outcome.error = error.message;
  mount.outcome.retry_delay_s = error.code == ErrorCode::precondition_failed ? kOperatorRetryDelayS : kRetryDelayS;
  mount.outcome.backoff_s = std::max(kRetryDelayS, context_.config.settings.get_cycle_s());
  mount.outcome.is_buffer_failure = error.code == ErrorCode::unavailable;
  // buffer_full is what a full library disk reports.
  if (error.code != ErrorCode::io_error && error.code != ErrorCode::buffer_full) return;
  if (has_failed_in_other_drive(mount.order)) return;
  const bool was_failing = !mount.order.failed_drive_ids.empty();
  if (const double suspension_s = health_.record_failure(mount.order.tape_id, was_failing); suspension_s > 0) {
    spdlog::error("drive {} is out of service for {} s after repeated errors", drive_->get_drive_name(), suspension_s);
    suspended_until_s_ = get_monotonic_s() + suspension_s;
    update_faulty_flag();
  }
}

// The scheduler gives the drive no other mount until this succeeds.
void DriveWorker::end_mount(catalog::EndMount outcome, const std::stop_token& shutdown) {
  do {
    drive_->set_activity(catalog::DriveActivity::idle);
    outcome.status = drive_->get_status();
    const auto ended = context_.get_catalog().call(outcome, kEndMountTimeoutS);
    if (ended) return;
    spdlog::warn("cannot end the mount yet: mount_id={}: {}", outcome.mount_id, ended.error().message);
    if (drive_->get_device().is_cartridge_requested()) unload();
  } while (sleep_for(kIdlePollIntervalS, shutdown));
}

void DriveWorker::unload() {
  // The drive releases the cartridge in any case, and its next load accounts for an incomplete unload.
  if (const Status status = drive_->unload(); !status) {
    spdlog::warn("drive {} did not unload cleanly: {}", drive_->get_drive_name(), status.error().message);
  }
}

}  // namespace fta::tape
