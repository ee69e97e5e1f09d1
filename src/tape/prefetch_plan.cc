#include "tape/prefetch_plan.h"

#include <algorithm>
#include <cmath>

namespace fta::tape {
namespace {

constexpr double kChanceRequestCount = 1.2;  // A dataset that nobody will request again has had this many too.
constexpr double kPriorCycles = 6;           // Added to the observed time, so that a burst is not taken for a rate.
constexpr double kMinProbability = 0.05;     // Even a file that is free to read displaces another.
constexpr double kMaxJobWaitCycles = 1.9;    // A prefetch delays no job beyond this wait.
constexpr double kMaxTransferCycles = 4;     // Per mount.

double estimate_request_probability(const catalog::PopularDataset& dataset, double cycle_s, double horizon_s) {
  const double rate_per_s =
      (dataset.request_count - kChanceRequestCount) / (dataset.observed_s + kPriorCycles * cycle_s);
  return -std::expm1(-rate_per_s * horizon_s / std::max(1, dataset.file_count));
}

}  // namespace

PrefetchPlan::PrefetchPlan(const TapeSettings& timings, int64_t tape_capacity_bytes,
                           const catalog::PrefetchOffer& offer)
    : cycle_s_(timings.get_cycle_s()),
      rate_bytes_per_s_(static_cast<double>(timings.drive_rate_bytes_per_s)),
      locate_s_per_byte_(timings.full_locate_s / static_cast<double>(tape_capacity_bytes)),
      may_delay_jobs_(!offer.has_spare_drives) {
  for (const catalog::PopularDataset& dataset : offer.datasets) {
    const double probability = estimate_request_probability(dataset, cycle_s_, offer.horizon_s);
    if (probability < kMinProbability) continue;
    for (const catalog::Segment& segment : dataset.segments) {
      const double mount_s = timings.mount_s + timings.unmount_s + 2 * locate_s_per_byte_ * segment.position;
      files_.push_back({segment, probability * (mount_s + get_transfer_s(segment)) - get_transfer_s(segment)});
    }
  }
  std::ranges::stable_sort(files_, std::greater{}, &File::gain_s);
  double transfer_s = 0;
  const auto exceeds_limit = [&](const File& file) {
    transfer_s += get_transfer_s(file.segment);
    return transfer_s > kMaxTransferCycles * cycle_s_;
  };
  files_.erase(std::ranges::find_if(files_, exceeds_limit), files_.end());
  std::ranges::sort(files_, {}, [](const File& file) { return file.segment.position; });
}

std::vector<catalog::Segment> PrefetchPlan::list_next_files(int64_t position,
                                                            const std::deque<catalog::RecallJob>& jobs) const {
  if (!jobs.empty()) return may_delay_jobs_ ? list_passed_files(position, jobs) : std::vector<catalog::Segment>();
  const auto next = std::ranges::find_if(files_, [&](const File& file) { return file.segment.position >= position; });
  const std::vector<catalog::Segment> segments = list_best_run(next, files_.end(), position);
  return segments.empty() ? list_best_run(files_.begin(), next, position) : segments;
}

void PrefetchPlan::remove_file(FileId file_id) {
  std::erase_if(files_, [&](const File& file) { return file.segment.file_id == file_id; });
}

double PrefetchPlan::get_transfer_s(const catalog::Segment& segment) const {
  return static_cast<double>(segment.length) / rate_bytes_per_s_;
}

// These files are the cheapest, because reading them replaces a locate.
std::vector<catalog::Segment> PrefetchPlan::list_passed_files(int64_t position,
                                                              const std::deque<catalog::RecallJob>& jobs) const {
  double slack_s = kMaxJobWaitCycles * cycle_s_;
  double service_s = 0;
  for (int64_t head_position = position; const catalog::RecallJob& job : jobs) {
    service_s += locate_s_per_byte_ * std::abs(job.segment.position - head_position) + get_transfer_s(job.segment);
    head_position = job.segment.position + job.segment.length;
    slack_s = std::min(slack_s, kMaxJobWaitCycles * cycle_s_ - job.age_s - service_s);
  }
  std::vector<catalog::Segment> segments;
  for (const auto& [segment, gain_s] : files_) {
    const double locate_s = locate_s_per_byte_ * segment.length;
    if (segment.position < position || gain_s + locate_s <= 0) continue;
    slack_s -= get_transfer_s(segment) - locate_s;
    if (segment.position >= jobs.front().segment.position || slack_s < 0) break;
    segments.push_back(segment);
  }
  return segments;
}

// The maximum-sum subarray. Each byte that the head advances adds to the final rewind; moving it back adds nothing.
std::vector<catalog::Segment> PrefetchPlan::list_best_run(Iterator begin, Iterator end, int64_t position) const {
  std::pair best_run(begin, begin);
  double best_gain_s = 0;
  double gain_s = 0;
  int64_t end_position = 0;
  for (auto first = begin, file = begin; file != end; ++file) {
    const catalog::Segment& segment = file->segment;
    const double restart_gain_s = -2 * locate_s_per_byte_ * std::max<int64_t>(0, segment.position - position);
    gain_s -= 2 * locate_s_per_byte_ * (segment.position - end_position);
    if (file == begin || restart_gain_s > gain_s) std::tie(first, gain_s) = std::pair(file, restart_gain_s);
    gain_s += file->gain_s - locate_s_per_byte_ * segment.length;
    end_position = segment.position + segment.length;
    if (gain_s <= best_gain_s) continue;
    best_gain_s = gain_s;
    best_run = {first, file + 1};
  }
  std::vector<catalog::Segment> segments;
  std::ranges::transform(best_run.first, best_run.second, std::back_inserter(segments), &File::segment);
  return segments;
}

}  // namespace fta::tape
