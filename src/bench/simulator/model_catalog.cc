#include "bench/simulator/model_catalog.h"

#include <algorithm>

namespace fta::simulator {
namespace {

using catalog::QueueKind;

constexpr int64_t kFramingBytes = 200;

int64_t get_length(const std::string& path, int64_t size) { return size + kFramingBytes + std::ssize(path); }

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
  datasets_.resize(dataset_indexes_.size());
  ++datasets_[dataset->second].file_count;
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
  std::vector<size_t> file_indexes;
  for (const std::string& path : paths) {
    if (const auto entry = file_indexes_.find(path); entry != file_indexes_.end())
      file_indexes.push_back(entry->second);
  }
  record_dataset_requests(file_indexes);
  for (const size_t file_index : file_indexes) {
    files_[file_index].was_requested = true;
    if (buffer.contains(file_index)) {
      ++report.counts["buffer_hits"];
    } else {
      files_[file_index].requests.push_back({user, now_s, std::ssize(paths)});
      ++unfinished_count;
    }
    reconcile_file(file_index);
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
    add_dead_bytes(tape, position, file.size);
    report.counts["deleted_tape_bytes"] += file.size;
    return;
  }
  remove_segment(file, get_pool_index(tape));
  file.copies[get_pool_index(tape)] = {&tape, position};
  tape.segments.emplace_hint(tape.segments.end(), position, file_index);
  ++tape.info.live_file_count;
  tape.info.live_bytes += file.size;
  tape.info.max_file_bytes = std::max(tape.info.max_file_bytes, file.size);
}

void ModelCatalog::remove_segment(ModelFile& file, size_t pool_index) {
  ModelFile::Copy& copy = file.copies[pool_index];
  if (copy.tape == nullptr) return;
  ModelTape& tape = change_tape(std::exchange(copy.tape, nullptr)->info.tape_id);
  tape.segments.erase(copy.position);
  --tape.info.live_file_count;
  tape.info.live_bytes -= file.size;
  add_dead_bytes(tape, copy.position, file.size);
  if (file.is_deleted) tape.info.last_purge_uptime_s = now_s;
  if (file.is_deleted) report.counts["deleted_tape_bytes"] += file.size;
}

void ModelCatalog::reconcile_file(size_t file_index) {
  ModelFile& file = files_[file_index];
  bool has_all_copies = true;
  for (size_t pool_index = 0; pool_index < file.copies.size(); ++pool_index) {
    ModelFile::Copy& copy = file.copies[pool_index];
    if (copy.tape != nullptr && !copy.is_repacking()) continue;
    has_all_copies = false;
    if (copy.job_created_at_s || !buffer.contains(file_index)) continue;
    copy.job_created_at_s = now_s;
    copy.is_repack_job = copy.tape != nullptr;
    queue_archive_job(file_index, pool_index);
  }
  if (buffer.contains(file_index)) {
    const SpaceClass space_class = file.is_archived ? SpaceClass::repack : SpaceClass::ingest;
    buffer.store_file(
        file_index, file.size, has_all_copies ? std::nullopt : std::optional(space_class),
        buffer::get_cache_segment(file.was_requested, find_popular_dataset(file.dataset_index).has_value()));
  } else if (!has_all_copies || !file.requests.empty()) {
    queue_recall(file_index, false);
  }
}

ModelTape& ModelCatalog::change_tape(TapeId tape_id) {
  changed_tape_ids_.insert(tape_id);
  return get_tape(tape_id);
}

catalog::SchedulerView ModelCatalog::take_view() {
  catalog::SchedulerView view{.tick = ++tick_, .is_snapshot = tick_ == 1, .now_s = now_s, .uptime_s = now_s};
  for (const TapeId tape_id : std::exchange(changed_tape_ids_, {})) {
    ModelTape& tape = get_tape(tape_id);
    reclaim_tape(tape);
    tape.info.oldest_delete_uptime_s = tape.info.oldest_delete_at_s;  // The simulated clock is the service time.
    tape.info.tail_since_uptime_s = tape.info.tail_since_s;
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
  small_request_file_count_ = decisions.small_request_file_count;
  popularity_window_s_ = decisions.popularity_window_s;
  for (const catalog::LibraryCost& cost : decisions.library_costs) library_costs_[cost.library_id] = cost;
  for (const TapeId tape_id : decisions.rerouted_tape_ids) {
    for (const auto& [position, file_index] : std::map(get_tape(tape_id).recall_jobs)) queue_recall(file_index, true);
  }
  start_repacks(decisions);
}

}  // namespace fta::simulator
