#include "simulator/model_catalog.h"

#include <algorithm>

namespace fta::simulator {
namespace {

using catalog::QueueKind;

constexpr int64_t kFramingBytes = 200;
constexpr int64_t kRepackFileCount = 1'000'000'000;

int64_t get_length(const std::string& path, int64_t size) { return size + kFramingBytes + std::ssize(path); }

size_t get_pool_index(const ModelTape& tape) { return tape.info.pool_id.value - 1; }

}  // namespace

ModelCatalog::ModelCatalog(const Settings& settings, const bench::Trace& trace)
    : buffer(settings), settings_(settings) {
  add_tapes(trace);
  preload_files(trace);
}

void ModelCatalog::add_tapes(const bench::Trace& trace) {
  int64_t tape_count = settings_.tapes;
  for (const bench::Preload& preload : trace.preloads) {
    tape_count = std::max(tape_count, (preload.tape + 1) * settings_.tape_copies);
  }
  tapes_.resize(tape_count);
  for (int64_t index = 0; index < tape_count; ++index) {
    const int64_t library_index = index % settings_.libraries;
    change_tape(TapeId{index + 1}).info = {.tape_id = TapeId{index + 1},
                                           .name = std::to_string(index + 1),
                                           .library_id = LibraryId{library_index + 1},
                                           .pool_id = PoolId{library_index % settings_.tape_copies + 1},
                                           .capacity_bytes = settings_.tape_capacity_bytes,
                                           .is_scratch = true};
  }
}

void ModelCatalog::preload_files(const bench::Trace& trace) {
  const int64_t capacity_bytes =
      trace.preload_capacity_bytes > 0 ? trace.preload_capacity_bytes : settings_.tape_capacity_bytes;
  for (const bench::Preload& preload : trace.preloads) {
    const size_t file_index = add_file(preload.path, preload.size);
    files_[file_index].is_archived = true;
    for (int copy_index = 0; copy_index < settings_.tape_copies; ++copy_index) {
      ModelTape& tape = tapes_[preload.tape * settings_.tape_copies + copy_index];
      append_segment(tape, file_index);
      tape.info.is_full = true;
      tape.info.capacity_bytes = std::max(capacity_bytes, tape.info.end_position);
    }
  }
}

size_t ModelCatalog::add_file(const std::string& path, int64_t size) {
  const auto dataset = dataset_indexes_.try_emplace(path.substr(0, path.rfind('/')), dataset_indexes_.size()).first;
  files_.push_back({.size = size,
                    .length = get_length(path, size),
                    .dataset_index = dataset->second,
                    .acknowledged_at_s = now_s,
                    .copies = std::vector<ModelFile::Copy>(settings_.tape_copies)});
  return file_indexes_[path] = files_.size() - 1;
}

bool ModelCatalog::put_file(const std::string& path, int64_t size) {
  if (size == 0) return true;
  if (buffer.get_ingest_bytes(size) > buffer.get_available_bytes(SpaceClass::ingest)) return false;
  ++unfinished_count;
  const size_t file_index = add_file(path, size);
  buffer.store_file(file_index, size, SpaceClass::ingest);
  reconcile_file(file_index);
  return true;
}

void ModelCatalog::recall_files(const std::string& user, const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    const auto entry = file_indexes_.find(path);
    if (entry == file_indexes_.end()) continue;
    if (!buffer.contains(entry->second)) {
      files_[entry->second].requests.push_back({user, now_s, std::ssize(paths)});
      ++unfinished_count;
    }
    reconcile_file(entry->second);
  }
}

void ModelCatalog::delete_file(const std::string& path) {
  if (const auto entry = file_indexes_.extract(path)) purge_file(entry.mapped());
}

void ModelCatalog::delete_directory(const std::string& path) {
  const std::string prefix = path.ends_with('/') ? path : path + "/";
  for (auto entry = file_indexes_.lower_bound(prefix); entry != file_indexes_.end() && entry->first.starts_with(prefix);
       entry = file_indexes_.erase(entry)) {
    purge_file(entry->second);
  }
}

void ModelCatalog::purge_file(size_t file_index) {
  ModelFile& file = files_[file_index];
  file.is_deleted = true;
  unfinished_count -= !file.is_archived + std::ssize(std::exchange(file.requests, {}));
  remove_recall_job(file);
  buffer.remove_file(file_index);
  for (size_t pool_index = 0; pool_index < file.copies.size(); ++pool_index) {
    remove_segment(file, pool_index);
    if (file.copies[pool_index].job_created_at_s && !unqueue_archive_job(file_index, pool_index)) {
      summaries_.remove_job(summarize_archive_job(file_index, pool_index, true));
    }
  }
}

void ModelCatalog::append_segment(ModelTape& tape, size_t file_index) {
  ModelFile& file = files_[file_index];
  const int64_t position = std::exchange(tape.info.end_position, tape.info.end_position + file.length);
  tape.info.is_scratch = false;
  if (file.is_deleted) {
    tape.info.dead_bytes += file.size;
    tape.info.oldest_delete_at_s = tape.info.oldest_delete_at_s.value_or(now_s);
    return;
  }
  remove_segment(file, get_pool_index(tape));
  file.copies[get_pool_index(tape)] = {&tape, position};
  tape.segments[position] = file_index;
  ++tape.info.live_file_count;
  tape.info.live_bytes += file.size;
}

void ModelCatalog::remove_segment(ModelFile& file, size_t pool_index) {
  ModelFile::Copy& copy = file.copies[pool_index];
  if (copy.tape == nullptr) return;
  ModelTape& tape = change_tape(std::exchange(copy.tape, nullptr)->info.tape_id);
  tape.segments.erase(copy.position);
  --tape.info.live_file_count;
  tape.info.live_bytes -= file.size;
  tape.info.dead_bytes += file.size;
  tape.info.oldest_delete_at_s = tape.info.oldest_delete_at_s.value_or(now_s);
}

void ModelCatalog::reconcile_file(size_t file_index) {
  ModelFile& file = files_[file_index];
  bool is_settled = true;
  for (size_t pool_index = 0; pool_index < file.copies.size(); ++pool_index) {
    ModelFile::Copy& copy = file.copies[pool_index];
    if (copy.tape != nullptr && !copy.tape->info.is_repacking) continue;
    is_settled = false;
    if (copy.job_created_at_s || !buffer.contains(file_index)) continue;
    copy.job_created_at_s = now_s;
    queue_archive_job(file_index, pool_index);
  }
  if (buffer.contains(file_index)) {
    const SpaceClass space_class = file.is_archived ? SpaceClass::repack : SpaceClass::ingest;
    buffer.store_file(file_index, file.size, is_settled ? std::nullopt : std::optional(space_class));
  } else if (!is_settled || !file.requests.empty()) {
    queue_recall(file_index, false);
  }
}

int ModelCatalog::get_read_cost(const ModelTape& tape) const {
  const auto library = library_costs_.find(tape.info.library_id);
  return (library == library_costs_.end() ? 0 : library->second) - 40 * tape.is_loaded -
         20 * !tape.recall_jobs.empty() + 70 * (tape.mount_kind == catalog::MountKind::write);
}

void ModelCatalog::queue_recall(size_t file_index, bool is_rerouting) {
  ModelFile& file = files_[file_index];
  const ModelFile::Copy copy = std::ranges::min(file.copies, {}, [&](const ModelFile::Copy& candidate) {
    const int64_t tape_id = candidate.tape->info.tape_id.value;
    const bool is_current = file.recall_job && file.recall_job->key == tape_id;
    const int cost = get_read_cost(*candidate.tape);
    const auto hash = static_cast<uint32_t>(tape_id * tape_id * 2'654'435'761);
    return std::tuple(is_rerouting && cost >= 900, is_current == is_rerouting, cost, hash);
  });
  const ModelFile::Request request = file.requests.empty()
                                         ? ModelFile::Request{.file_count = kRepackFileCount}
                                         : *std::ranges::min_element(file.requests.rbegin(), file.requests.rend(), {},
                                                                     &ModelFile::Request::file_count);
  const bool is_same_user = file.recall_job && file.recall_job->user == request.user;
  const double created_at_s = is_same_user ? file.recall_job->oldest_at_s : now_s;
  remove_recall_job(file);
  file.recall_job = {QueueKind::recall, copy.tape->info.tape_id.value,
                     request.user,      1,
                     file.size,         created_at_s,
                     file.size,         copy.position,
                     copy.position,     request.file_count};
  summaries_.add_job(*file.recall_job);
  copy.tape->recall_jobs[copy.position] = file_index;
}

void ModelCatalog::remove_recall_job(ModelFile& file) {
  if (const auto job = std::exchange(file.recall_job, std::nullopt)) {
    summaries_.remove_job(*job);
    get_tape(TapeId{job->key}).recall_jobs.erase(job->min_position);
  }
}

std::pair<int64_t, size_t> ModelCatalog::select_recall_job(const ModelTape& tape, int64_t head_position) const {
  const auto& jobs = tape.recall_jobs;
  const auto next_job = jobs.lower_bound(head_position);
  if (std::ranges::find(expedited_tape_ids_, tape.info.tape_id) != expedited_tape_ids_.end()) {
    const auto is_small = [&](const auto& job) {
      return files_[job.second].recall_job->min_request_file_count <= catalog::kSmallRequestFileCount;
    };
    if (const auto job = std::find_if(next_job, jobs.end(), is_small); job != jobs.end()) return *job;
    if (const auto job = std::find_if(jobs.begin(), next_job, is_small); job != next_job) return *job;
  }
  return next_job != jobs.end() ? *next_job : *jobs.begin();
}

void ModelCatalog::publish_recall(size_t file_index) {
  ModelFile& file = files_[file_index];
  report.tape_read_bytes += file.size;
  if (!file.recall_job) return;
  remove_recall_job(file);
  for (const ModelFile::Request& request : std::exchange(file.requests, {})) {
    waits.add_recall_wait(request.user, now_s - request.created_at_s);
    --unfinished_count;
  }
  buffer.store_file(file_index, file.size, std::nullopt);
  reconcile_file(file_index);
}

catalog::QueueSummary ModelCatalog::summarize_archive_job(size_t file_index, size_t pool_index, bool is_held) const {
  const ModelFile& file = files_[file_index];
  const QueueKind claimable_kind = file.is_archived ? QueueKind::repack_archive : QueueKind::archive;
  return {.kind = is_held ? QueueKind::held_archive : claimable_kind,
          .key = static_cast<int64_t>(pool_index + 1),
          .job_count = 1,
          .byte_count = file.size,
          .max_file_bytes = file.size};
}

void ModelCatalog::queue_archive_job(size_t file_index, size_t pool_index) {
  const ModelFile& file = files_[file_index];
  archive_queues_[{pool_index, file.is_archived}].add_job(
      {*file.copies[pool_index].job_created_at_s, file_index, file.dataset_index});
  summaries_.add_job(summarize_archive_job(file_index, pool_index, false));
}

bool ModelCatalog::unqueue_archive_job(size_t file_index, size_t pool_index) {
  const ModelFile& file = files_[file_index];
  const ArchiveJob job{*file.copies[pool_index].job_created_at_s, file_index, file.dataset_index};
  const bool was_queued = archive_queues_[{pool_index, file.is_archived}].remove_job(job);
  if (was_queued) summaries_.remove_job(summarize_archive_job(file_index, pool_index, false));
  return was_queued;
}

std::vector<size_t> ModelCatalog::claim_jobs(const ModelTape& tape, Claim& claim) {
  const size_t pool_index = get_pool_index(tape);
  const ArchiveQueue& queue = archive_queues_[{pool_index, claim.is_repack}];
  const ArchiveJob* oldest_job = queue.find_oldest_job();
  if (oldest_job == nullptr) return {};
  if (now_s - oldest_job->created_at_s > claim.max_bypass_s || queue.find_oldest_job(claim.dataset_index) == nullptr ||
      !claim.dataset_index) {
    claim.dataset_index = oldest_job->dataset_index;
  }
  std::vector<size_t> file_indexes;
  int64_t claimed_bytes = 0;
  while (const ArchiveJob* job = queue.find_oldest_job(claim.dataset_index)) {
    const size_t file_index = job->file_index;
    const ModelFile& file = files_[file_index];
    if (claimed_bytes > 0 && claimed_bytes + file.size > claim.max_bytes) break;
    claim.is_tape_full = file.length > claim.tape_free_bytes;
    if (claim.is_tape_full) break;
    claim.tape_free_bytes -= file.length;
    claimed_bytes += file.size;
    unqueue_archive_job(file_index, pool_index);
    summaries_.add_job(summarize_archive_job(file_index, pool_index, true));
    file_indexes.push_back(file_index);
  }
  return file_indexes;
}

void ModelCatalog::release_jobs(const ModelTape& tape, const std::deque<size_t>& file_indexes) {
  for (const size_t file_index : file_indexes) {
    if (files_[file_index].is_deleted) continue;
    summaries_.remove_job(summarize_archive_job(file_index, get_pool_index(tape), true));
    queue_archive_job(file_index, get_pool_index(tape));
  }
}

void ModelCatalog::record_segments(ModelTape& tape, const std::deque<size_t>& file_indexes) {
  catalog::TapeInfo& info = change_tape(tape.info.tape_id).info;
  if (info.end_position == 0 && info.oldest_delete_at_s) {
    const double delay_s = now_s - *std::exchange(info.oldest_delete_at_s, std::nullopt);
    report.reclaim_delay_max_s = std::max(report.reclaim_delay_max_s.value_or(0), delay_s);
    info.dead_bytes = 0;
  }
  for (const size_t file_index : file_indexes) {
    append_segment(tape, file_index);
    ModelFile& file = files_[file_index];
    if (file.is_deleted) continue;
    summaries_.remove_job(summarize_archive_job(file_index, get_pool_index(tape), true));
    if (!file.is_archived && std::ranges::all_of(file.copies, &ModelFile::Copy::tape)) {
      file.is_archived = true;
      waits.archive_waits_s.push_back(now_s - file.acknowledged_at_s);
      report.archived_bytes += file.size;
      --unfinished_count;
    }
    if (file.is_archived) reconcile_file(file_index);
  }
}

ModelTape& ModelCatalog::change_tape(TapeId tape_id) {
  changed_tape_ids_.insert(tape_id);
  return get_tape(tape_id);
}

catalog::SchedulerView ModelCatalog::take_view() {
  catalog::SchedulerView view{.tick = ++tick_, .is_snapshot = tick_ == 1, .now_s = now_s};
  for (const TapeId tape_id : std::exchange(changed_tape_ids_, {})) {
    ModelTape& tape = get_tape(tape_id);
    if (tape.info.live_file_count == 0 && !tape.info.is_scratch && !tape.mount_kind) {
      tape.info.end_position = 0;
      tape.info.is_scratch = true;
      tape.info.is_full = tape.info.is_repacking = false;
    }
    view.tapes.push_back(tape.info);
  }
  view.queues = summaries_.take_changes();
  for (catalog::QueueSummary& queue : view.queues) {
    if (queue.kind != QueueKind::archive && queue.kind != QueueKind::repack_archive) continue;
    const ArchiveJob* job = archive_queues_[{queue.key - 1, queue.kind == QueueKind::repack_archive}].find_oldest_job();
    queue.oldest_at_s = job == nullptr ? now_s : job->created_at_s;
  }
  return view;
}

void ModelCatalog::apply_decisions(const catalog::ApplyDecisions& decisions) {
  expedited_tape_ids_ = decisions.expedited_tape_ids;
  for (const catalog::LibraryCost& cost : decisions.library_costs) library_costs_[cost.library_id] = cost.read_cost;
  for (const TapeId tape_id : decisions.rerouted_tape_ids) {
    for (const auto& [position, file_index] : std::map(get_tape(tape_id).recall_jobs)) queue_recall(file_index, true);
  }
  for (const TapeId tape_id : decisions.repack_tape_ids) {
    ModelTape& tape = change_tape(tape_id);
    tape.info.is_repacking = !tape.info.is_scratch;
    for (const auto& [position, file_index] : tape.segments) {
      if (files_[file_index].is_archived) reconcile_file(file_index);
    }
  }
}

int64_t ModelCatalog::sum_dead_bytes() const {
  int64_t dead_bytes = 0;
  for (const ModelTape& tape : tapes_) dead_bytes += tape.info.dead_bytes;
  return dead_bytes;
}

}  // namespace fta::simulator
