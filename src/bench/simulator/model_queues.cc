#include "bench/simulator/model_queues.h"

namespace fta::simulator {

void QueueSummaries::add_job(const catalog::QueueSummary& job) {
  const auto [entry, is_new] = summaries_.try_emplace({job.kind, job.key, job.user}, job);
  changed_keys_.insert(entry->first);
  if (is_new) return;
  catalog::QueueSummary& summary = entry->second;
  ++summary.job_count;
  summary.byte_count += job.byte_count;
  summary.oldest_at_s = std::min(summary.oldest_at_s, job.oldest_at_s);
  summary.max_file_bytes = std::max(summary.max_file_bytes, job.max_file_bytes);
  summary.min_file_bytes = std::min(summary.min_file_bytes, job.min_file_bytes);
  summary.min_position = std::min(summary.min_position, job.min_position);
  summary.max_position = std::max(summary.max_position, job.max_position);
  summary.min_request_file_count = std::min(summary.min_request_file_count, job.min_request_file_count);
}

void QueueSummaries::remove_job(const catalog::QueueSummary& job) {
  catalog::QueueSummary& summary = summaries_.at(*changed_keys_.insert({job.kind, job.key, job.user}).first);
  --summary.job_count;
  summary.byte_count -= job.byte_count;
}

void QueueSummaries::set_min_file_bytes(TapeId tape_id, const std::string& user, int64_t min_file_bytes) {
  const Key& key = *changed_keys_.insert({catalog::QueueKind::recall, tape_id.value, user}).first;
  summaries_.at(key).min_file_bytes = min_file_bytes;
}

std::vector<catalog::QueueSummary> QueueSummaries::take_changes() {
  std::vector<catalog::QueueSummary> changes;
  for (const Key& key : std::exchange(changed_keys_, {})) {
    if (changes.emplace_back(summaries_.at(key)).job_count == 0) summaries_.erase(key);
  }
  return changes;
}

void ArchiveQueue::add_job(const ArchiveJob& job) {
  jobs_.insert(job);
  dataset_jobs_[job.dataset_index].insert(job);
}

bool ArchiveQueue::remove_job(const ArchiveJob& job) {
  if (jobs_.erase(job) == 0) return false;
  const auto dataset = dataset_jobs_.find(job.dataset_index);
  dataset->second.erase(job);
  if (dataset->second.empty()) dataset_jobs_.erase(dataset);
  return true;
}

const ArchiveJob* ArchiveQueue::find_oldest_job(std::optional<size_t> dataset_index) const {
  if (!dataset_index) return jobs_.empty() ? nullptr : &*jobs_.begin();
  const auto dataset = dataset_jobs_.find(*dataset_index);
  return dataset == dataset_jobs_.end() ? nullptr : &*dataset->second.begin();
}

}  // namespace fta::simulator
