// ModelCatalog's recall jobs, as in recall.sql.
#include <algorithm>

#include "bench/simulator/model_catalog.h"

namespace fta::simulator {
namespace {

using catalog::QueueKind;

constexpr int64_t kRepackFileCount = 1'000'000'000;
constexpr int kMaxCostDiscount = 100;
constexpr double kNever = std::numeric_limits<double>::infinity();

}  // namespace

int ModelCatalog::get_read_cost(const ModelTape& tape) const {
  const auto library = library_costs_.find(tape.info.library_id);
  return (library == library_costs_.end() ? 0 : library->second.read_cost) - 40 * tape.is_loaded -
         20 * !tape.recall_jobs.empty() + 70 * (tape.mount_kind == catalog::MountKind::write);
}

void ModelCatalog::queue_recall(size_t file_index, bool is_rerouting) {
  ModelFile& file = files_[file_index];
  const ModelFile::Copy copy = std::ranges::min(file.copies, {}, [&](const ModelFile::Copy& candidate) {
    const int64_t tape_id = candidate.tape->info.tape_id.value;
    const bool is_current = file.recall_job && file.recall_job->key == tape_id;
    const int cost = get_read_cost(*candidate.tape);
    const bool is_readable = cost < catalog::kUnreadableCost - kMaxCostDiscount;
    const auto hash = static_cast<uint32_t>(tape_id * tape_id * 2'654'435'761);
    const catalog::TapeInfo& tape = candidate.tape->info;
    const double deleted_at_s =
        candidate.is_repacking() && is_readable ? tape.oldest_delete_at_s.value_or(kNever) : kNever;
    return std::tuple(is_rerouting && !is_readable, deleted_at_s, is_current == is_rerouting, cost, hash);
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
                     copy.position,     request.file_count,
                     file.size};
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
      return files_[job.second].recall_job->min_request_file_count <= small_request_file_count_;
    };
    if (const auto job = std::find_if(next_job, jobs.end(), is_small); job != jobs.end()) return *job;
    if (const auto job = std::find_if(jobs.begin(), next_job, is_small); job != next_job) return *job;
  }
  return next_job != jobs.end() ? *next_job : *jobs.begin();
}

void ModelCatalog::recompute_min_file_bytes(const ModelTape& tape) {
  std::map<std::string, int64_t> min_sizes;  // By user.
  for (const auto& [position, file_index] : tape.recall_jobs) {
    const ModelFile& file = files_[file_index];
    int64_t& min_size = min_sizes.try_emplace(file.recall_job->user, file.size).first->second;
    min_size = std::min(min_size, file.size);
  }
  for (const auto& [user, min_size] : min_sizes) summaries_.set_min_file_bytes(tape.info.tape_id, user, min_size);
}

void ModelCatalog::publish_recall(size_t file_index) {
  ModelFile& file = files_[file_index];
  report.tape_read_bytes += file.size;
  if (file.is_deleted || buffer.contains(file_index)) return;
  if (!file.recall_job) ++report.counts["prefetched_files"];
  file.was_requested = true;
  remove_recall_job(file);
  for (const ModelFile::Request& request : std::exchange(file.requests, {})) {
    waits.add_recall_wait(request.user, now_s - request.created_at_s);
    --unfinished_count;
  }
  buffer.store_file(file_index, file.size, std::nullopt);
  reconcile_file(file_index);
}

}  // namespace fta::simulator
