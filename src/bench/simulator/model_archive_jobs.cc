// ModelCatalog's archive jobs, as in archive.sql.
#include <algorithm>

#include "bench/simulator/model_catalog.h"

namespace fta::simulator {
namespace {

using catalog::QueueKind;

constexpr size_t kTapeDatasetCount = 8;

}  // namespace

catalog::QueueSummary ModelCatalog::summarize_archive_job(size_t file_index, size_t pool_index, bool is_held) const {
  const ModelFile& file = files_[file_index];
  const QueueKind claimable_kind =
      file.copies[pool_index].is_repack_job ? QueueKind::repack_archive : QueueKind::archive;
  return {.kind = is_held ? QueueKind::held_archive : claimable_kind,
          .key = static_cast<int64_t>(pool_index + 1),
          .job_count = 1,
          .byte_count = file.size,
          .max_file_bytes = file.size,
          .min_file_bytes = file.size};
}

void ModelCatalog::queue_archive_job(size_t file_index, size_t pool_index) {
  const ModelFile& file = files_[file_index];
  archive_queues_[{pool_index, file.copies[pool_index].is_repack_job}].add_job(
      {*file.copies[pool_index].job_created_at_s, file_index, file.dataset_index});
  summaries_.add_job(summarize_archive_job(file_index, pool_index, false));
}

bool ModelCatalog::unqueue_archive_job(size_t file_index, size_t pool_index) {
  const ModelFile& file = files_[file_index];
  const ArchiveJob job{*file.copies[pool_index].job_created_at_s, file_index, file.dataset_index};
  const bool was_queued = archive_queues_[{pool_index, file.copies[pool_index].is_repack_job}].remove_job(job);
  if (was_queued) summaries_.remove_job(summarize_archive_job(file_index, pool_index, false));
  return was_queued;
}

std::optional<size_t> ModelCatalog::select_dataset(const ModelTape& tape, const ArchiveQueue& queue,
                                                   const Claim& claim) {
  const ArchiveJob& oldest = *queue.find_oldest_job();
  const ArchiveJob* next = tape.dataset_indexes.empty() ? nullptr : queue.find_oldest_job(tape.dataset_indexes.back());
  if (claim.is_repack && next != nullptr && next->created_at_s - oldest.created_at_s < 3 * claim.max_bypass_s)
    return next->dataset_index;
  if (std::ranges::count(tape.dataset_indexes, oldest.dataset_index) > 0) return oldest.dataset_index;
  const bool may_wait = library_costs_[tape.info.library_id].has_spare_drives;
  if (const double age_s = now_s - oldest.created_at_s; age_s < claim.max_bypass_s * (1 + may_wait)) {
    const ArchiveJob* oldest_own = nullptr;
    for (const size_t dataset_index : tape.dataset_indexes) {
      const ArchiveJob* job = queue.find_oldest_job(dataset_index);
      if (job != nullptr && (oldest_own == nullptr || *job < *oldest_own)) oldest_own = job;
    }
    if (oldest_own != nullptr) return oldest_own->dataset_index;
    const double tape_count = std::ranges::count_if(write_tapes, [&](const ModelTape* other) {
      return other->info.pool_id == tape.info.pool_id && other->is_repack_mount == claim.is_repack &&
             std::ranges::count(other->dataset_indexes, oldest.dataset_index) > 0;
    });
    if (may_wait && age_s < std::min(2.0, tape_count) * claim.max_bypass_s / 2) return std::nullopt;
  }
  return oldest.dataset_index;
}

// The datasets are written in the order of their oldest jobs.
std::vector<size_t> ModelCatalog::claim_jobs(ModelTape& tape, Claim& claim) {
  std::vector<size_t> file_indexes = take_jobs(tape, claim);
  std::map<size_t, double> oldest_times_s;  // By dataset.
  for (const size_t index : file_indexes) {
    oldest_times_s.try_emplace(files_[index].dataset_index,
                               *files_[index].copies[get_pool_index(tape)].job_created_at_s);
  }
  std::ranges::stable_sort(file_indexes, {},
                           [&](size_t index) { return oldest_times_s.at(files_[index].dataset_index); });
  return file_indexes;
}

std::vector<size_t> ModelCatalog::take_jobs(ModelTape& tape, Claim& claim) {
  const size_t pool_index = get_pool_index(tape);
  const ArchiveQueue& queue = archive_queues_[{pool_index, claim.is_repack}];
  claim.is_waiting = false;
  claim.is_batch = !claim.is_repack && library_costs_[tape.info.library_id].writes_batches;
  std::vector<size_t> file_indexes;
  int64_t claimed_bytes = 0;
  int64_t batch_bytes = claim.is_batch ? claim.size.max_batch_bytes : 0;
  while (queue.find_oldest_job() != nullptr && claimed_bytes < std::max<int64_t>(1, claim.size.min_bytes)) {
    const std::optional<size_t> dataset_index = select_dataset(tape, queue, claim);
    claim.is_waiting = !dataset_index;
    if (claim.is_waiting) break;
    std::erase(tape.dataset_indexes, *dataset_index);
    if (tape.dataset_indexes.size() == kTapeDatasetCount) tape.dataset_indexes.erase(tape.dataset_indexes.begin());
    tape.dataset_indexes.push_back(*dataset_index);
    while (const ArchiveJob* job = queue.find_oldest_job(dataset_index)) {
      const size_t file_index = job->file_index;
      const ModelFile& file = files_[file_index];
      const double age_s = now_s - job->created_at_s;
      batch_bytes = std::min<int64_t>(batch_bytes, claim.size.max_batch_bytes - age_s * claim.size.batch_bytes_per_s);
      if (claimed_bytes > 0 && claimed_bytes + file.size > std::max(claim.size.max_bytes, batch_bytes))
        return file_indexes;
      claim.is_tape_full = file.length > claim.tape_free_bytes;
      if (claim.is_tape_full) return file_indexes;
      claim.tape_free_bytes -= file.length;
      claimed_bytes += file.size;
      unqueue_archive_job(file_index, pool_index);
      summaries_.add_job(summarize_archive_job(file_index, pool_index, true));
      file_indexes.push_back(file_index);
    }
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
  record_erasure(tape);
  for (const size_t file_index : file_indexes) {
    append_segment(tape, file_index);
    ModelFile& file = files_[file_index];
    if (tape.is_repack_mount) report.repack_written_bytes += file.size;
    if (file.is_deleted) continue;
    summaries_.remove_job(summarize_archive_job(file_index, get_pool_index(tape), true));
    if (!file.is_archived && std::ranges::all_of(file.copies, &ModelFile::Copy::tape)) {
      file.is_archived = true;
      waits.archive_waits_s.push_back(now_s - file.acknowledged_at_s);
      report.archived_bytes += file.size;
      --unfinished_count;
    }
    reconcile_file(file_index);
  }
}

}  // namespace fta::simulator
