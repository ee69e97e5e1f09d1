#include "bench/simulator/model_drive.h"

namespace fta::simulator {

using catalog::DriveActivity;
using catalog::MountKind;

ModelDrive::ModelDrive(DriveId drive_id, LibraryId library_id, const TapeSettings& settings,
                       const tape::SessionLimits& limits, ModelCatalog& catalog)
    : info{.drive_id = drive_id, .library_id = library_id, .is_usable = true},
      model_(settings),
      limits_(limits),
      catalog_(catalog) {}

void ModelDrive::start_mount(const catalog::MountDecision& decision, MountId mount_id) {
  ModelTape& tape = catalog_.get_tape(decision.tape_id);
  FTA_CHECK(!info.mount && !tape.mount_kind && tape.info.library_id == info.library_id);
  FTA_CHECK(!tape.is_loaded || info.loaded_tape_id == decision.tape_id);
  info.mount = {mount_id, decision.kind, decision.tape_id, decision.is_repack, false, catalog_.now_s};
  tape.mount_kind = decision.kind;
  tape.is_repack_mount = decision.is_repack;
  if (decision.kind == MountKind::write) catalog_.write_tapes.insert(&tape);
  claim_ = {.is_repack = decision.is_repack,
            .max_bypass_s = limits_.max_bypass_s,
            .tape_free_bytes = tape.info.capacity_bytes - tape.info.end_position};
  is_maintenance_done_ = false;
  prefetch_plan_.reset();
  written_bytes_ = 0;
  worked_at_s_ = catalog_.now_s;
  ++catalog_.report.counts[fmt::format("{}_orders", get_name(decision.kind))];
}

void ModelDrive::end_mount() {
  ModelTape& tape = catalog_.change_tape(info.mount->tape_id);
  catalog_.release_jobs(tape, std::exchange(claimed_files_, {}));
  catalog_.release_jobs(tape, std::exchange(unflushed_files_, {}));
  unflushed_bytes_ = 0;
  if (info.mount->kind == MountKind::read) catalog_.recompute_min_file_bytes(tape);
  tape.info.is_full |= claim_.is_tape_full && !tape.info.is_scratch;
  tape.mount_kind.reset();
  is_space_timed_out_ = false;
  catalog_.write_tapes.erase(&tape);
  info.mount.reset();
  info.activity = DriveActivity::idle;
}

std::optional<double> ModelDrive::advance_mount() {
  complete_action();
  const std::optional<double> duration_s = begin_action();
  if (!duration_s) end_mount();
  return duration_s;
}

void ModelDrive::complete_action() {
  ModelTape& tape = catalog_.get_tape(info.mount->tape_id);
  if (info.activity == DriveActivity::unmount) {
    catalog_.get_tape(std::exchange(info.loaded_tape_id, {})).is_loaded = false;
  } else if (info.activity == DriveActivity::mount) {
    info.loaded_tape_id = tape.info.tape_id;
    tape.is_loaded = true;
    ++catalog_.report.mount_count;
    ++catalog_.report.counts[fmt::format("{}_loads", get_name(info.mount->kind))];
  } else if (info.activity == DriveActivity::read && info.mount->kind == MountKind::read) {
    catalog_.publish_recall(read_file_index_);
  } else if (info.activity == DriveActivity::flush) {
    catalog_.record_segments(tape, std::exchange(unflushed_files_, {}));
    unflushed_bytes_ = 0;
  }
  const bool was_waiting = info.activity == DriveActivity::wait_for_data || info.activity == DriveActivity::idle;
  if (!was_waiting && info.activity != DriveActivity::flush) worked_at_s_ = catalog_.now_s;
}

std::optional<double> ModelDrive::begin_action() {
  const MountKind kind = info.mount->kind;
  ModelTape& tape = catalog_.get_tape(info.mount->tape_id);
  if (info.loaded_tape_id && (info.loaded_tape_id != tape.info.tape_id || kind == MountKind::unload)) {
    if (info.head_position > 0) return begin_locate(catalog_.get_tape(info.loaded_tape_id), 0, DriveActivity::rewind);
    return begin_activity(DriveActivity::unmount, model_.timings.unmount_s);
  }
  if (kind == MountKind::unload) return std::nullopt;
  if (!info.loaded_tape_id) return begin_activity(DriveActivity::mount, model_.timings.mount_s);
  if (kind == MountKind::read) return begin_read(tape);
  return kind == MountKind::write ? begin_write(tape) : begin_maintenance(tape);
}

std::optional<catalog::Segment> ModelDrive::select_prefetch(const ModelTape& tape) {
  constexpr size_t kJobPageSize = 48;
  std::deque<catalog::RecallJob> jobs;
  if (!tape.recall_jobs.empty()) {
    const int64_t position = catalog_.select_recall_job(tape, info.head_position).first;
    if (!prefetch_plan_)
      prefetch_plan_.emplace(model_.timings, tape.info.capacity_bytes, catalog_.get_prefetch_offer(tape, position));
    if (prefetch_plan_->empty()) return std::nullopt;
    for (auto job = tape.recall_jobs.find(position); job != tape.recall_jobs.end() && jobs.size() < kJobPageSize;
         ++job) {
      jobs.push_back({.segment = catalog_.describe_segment(job->second, job->first),
                      .age_s = catalog_.now_s - catalog_.get_file(job->second).recall_job->oldest_at_s});
    }
  }
  if (!prefetch_plan_) return std::nullopt;
  const std::vector<catalog::Segment> segments = prefetch_plan_->list_next_files(info.head_position, jobs);
  if (segments.empty() || segments.front().size > catalog_.buffer.get_available_bytes(SpaceClass::recall))
    return std::nullopt;
  return segments.front();
}

double ModelDrive::begin_file_read(const ModelTape& tape, int64_t position, size_t file_index) {
  if (position != info.head_position) return begin_locate(tape, position, DriveActivity::locate);
  read_file_index_ = file_index;
  prefetch_plan_->remove_file(catalog_.describe_segment(file_index, position).file_id);
  return begin_transfer(file_index, DriveActivity::read);
}

std::optional<double> ModelDrive::begin_read(ModelTape& tape) {
  if (info.mount->should_stop) return std::nullopt;
  if (const auto segment = select_prefetch(tape))
    return begin_file_read(tape, segment->position, segment->file_id.value);
  if (tape.recall_jobs.empty()) return std::nullopt;
  const auto can_store_file = [&](const std::pair<int64_t, size_t>& job) {
    const ModelFile& file = catalog_.get_file(job.second);
    return file.size <=
           catalog_.buffer.get_available_bytes(file.requests.empty() ? SpaceClass::repack : SpaceClass::recall);
  };
  std::pair<int64_t, size_t> job = catalog_.select_recall_job(tape, info.head_position);
  if (!can_store_file(job)) {
    if (!is_space_timed_out_ && catalog_.now_s - worked_at_s_ <= limits_.space_timeout_s)
      return begin_activity(DriveActivity::wait_for_data, limits_.poll_interval_s);
    const auto smaller_job = std::ranges::find_if(tape.recall_jobs, can_store_file);
    if (smaller_job == tape.recall_jobs.end()) return std::nullopt;
    is_space_timed_out_ = true;
    job = *smaller_job;
  }
  return begin_file_read(tape, job.first, job.second);
}

bool ModelDrive::is_flush_due() const {
  tape::UnflushedFiles files{.age_s = catalog_.now_s - unflushed_since_s_};
  for (const size_t file_index : unflushed_files_) {
    files.max_wait_s = std::max(files.max_wait_s, catalog_.now_s - catalog_.get_file(file_index).acknowledged_at_s);
  }
  return tape::should_flush_before(limits_, files, catalog_.get_file(claimed_files_.front()).size,
                                   claim_.is_batch ? std::optional(unstarted_claim_bytes_) : std::nullopt);
}

std::optional<double> ModelDrive::begin_write(ModelTape& tape) {
  const int64_t end_position = tape.info.end_position + unflushed_bytes_;
  if (info.head_position != end_position) return begin_locate(tape, end_position, DriveActivity::locate);
  const bool is_stopping = info.mount->should_stop || tape.info.is_repacking;
  while (!claimed_files_.empty() && catalog_.get_file(claimed_files_.front()).is_deleted) {
    claim_.tape_free_bytes += catalog_.get_file(claimed_files_.front()).length;
    claimed_files_.pop_front();
  }
  if (claimed_files_.empty() && !is_stopping && !claim_.is_tape_full) {
    if (written_bytes_ == 0) writing_since_s_ = catalog_.now_s;
    claim_.size = tape::derive_claim_size(limits_, written_bytes_, catalog_.now_s - writing_since_s_);
    std::ranges::copy(catalog_.claim_jobs(tape, claim_), std::back_inserter(claimed_files_));
    unstarted_claim_bytes_ = 0;
    for (const size_t file_index : claimed_files_) unstarted_claim_bytes_ += catalog_.get_file(file_index).length;
  }
  const bool is_queue_empty = claimed_files_.empty() || is_stopping;
  if (!unflushed_files_.empty() && (is_queue_empty || is_flush_due())) {
    return begin_activity(DriveActivity::flush, model_.timings.flush_s);
  }
  if (is_queue_empty) {
    if (is_stopping || claim_.is_tape_full || catalog_.now_s - worked_at_s_ > limits_.get_linger_s(claim_.is_waiting))
      return std::nullopt;
    return begin_activity(DriveActivity::idle, limits_.get_claim_interval_s(claim_.is_waiting));
  }
  if (unflushed_files_.empty()) unflushed_since_s_ = catalog_.now_s;
  const size_t file_index = unflushed_files_.emplace_back(claimed_files_.front());
  claimed_files_.pop_front();
  unstarted_claim_bytes_ = 0;
  unflushed_bytes_ += catalog_.get_file(file_index).length;
  written_bytes_ += catalog_.get_file(file_index).length;
  return begin_transfer(file_index, DriveActivity::write);
}

std::optional<double> ModelDrive::begin_maintenance(ModelTape& tape) {
  if (is_maintenance_done_) {
    if (info.mount->kind == MountKind::verify) tape.info.verified_at_s = catalog_.now_s;
    return std::nullopt;
  }
  if (info.head_position != 0) return begin_locate(tape, 0, DriveActivity::rewind);
  is_maintenance_done_ = true;
  if (info.mount->kind == MountKind::erase) return begin_activity(DriveActivity::flush, model_.timings.flush_s);
  info.head_position = tape.info.end_position;
  return begin_activity(DriveActivity::read, model_.get_transfer_s(tape.info.live_bytes));
}

double ModelDrive::begin_locate(const ModelTape& tape, int64_t position, DriveActivity activity) {
  return begin_activity(activity,
                        model_.get_locate_s(position - std::exchange(info.head_position, position), tape.info));
}

double ModelDrive::begin_transfer(size_t file_index, DriveActivity activity) {
  const int64_t length = catalog_.get_file(file_index).length;
  info.head_position += length;
  return begin_activity(activity, model_.get_transfer_s(length));
}

double ModelDrive::begin_activity(DriveActivity activity, double duration_s) {
  info.activity = activity;
  catalog_.report.drive_seconds[get_name(activity)] += duration_s;
  return duration_s;
}

}  // namespace fta::simulator
