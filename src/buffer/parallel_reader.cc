#include "buffer/parallel_reader.h"

#include <algorithm>
#include <cmath>

#include "buffer/failover_reader.h"
#include "common/clock.h"
#include "common/progress.h"

namespace fta::buffer {
namespace {

constexpr int kWindowRangesPerStream = 2;
// While the consumer's next range is missing, so that one stream's retransmission timeout does not stop the others.
constexpr int kStalledWindowRangesPerStream = 6;
constexpr double kHoldRenewalIntervalS = 0.5;

constexpr double kMinRangeDurationS = 0.02;  // Faster sources count as equal.
constexpr double kSmoothingFactor = 0.3;
constexpr double kFailedRangeDurationS = 1;
// For each range from another source, so that one that was slow for a moment is tried again.
constexpr double kIdleDecayFactor = 0.995;

// A range is late after this multiple of what the next source takes, and at least kMinLateS.
constexpr double kLateFactor = 4;
constexpr double kMinLateS = 0.25;
constexpr double kLateWithoutComparisonS = 2;

}  // namespace

ParallelReader::ParallelReader(Options options, std::counting_semaphore<>& stream_budget)
    : options_(std::move(options)),
      stream_budget_(stream_budget),
      range_count_((options_.file.size + kRangeBytes - 1) / kRangeBytes) {
  for (const catalog::ReplicaLocation& replica : options_.replicas) sources_.emplace_back().replica = replica;
  const std::lock_guard lock(mutex_);
  streams_.emplace_back(std::bind_front(&ParallelReader::fetch_ranges, this));
}

ParallelReader::~ParallelReader() {
  for (std::jthread& stream : streams_) stream.request_stop();
  const ExpectedWait wait;
  for (std::jthread& stream : streams_) stream.join();
  stream_budget_.release(std::ssize(streams_) - 1);
}

Result<std::string_view> ParallelReader::read() {
  if (options_.hold && get_monotonic_s() > hold_renewed_at_s_ + kHoldRenewalIntervalS) {
    hold_renewed_at_s_ = get_monotonic_s();
    if (!options_.hold()) options_.hold = nullptr;  // Its node has failed, and the ranges use the other replicas.
  }
  std::unique_lock lock(mutex_);
  if (!current_range_.empty()) free_buffers_.push_back(std::exchange(current_range_, {}));
  if (next_read_index_ == range_count_) return std::string_view();
  if (!fetched_ranges_.contains(next_read_index_)) add_streams();
  const ExpectedWait wait;
  range_fetched_.wait(lock, [&] { return fetched_ranges_.contains(next_read_index_); });
  Result<std::string>& range = fetched_ranges_.at(next_read_index_);
  if (!range) return tl::unexpected(range.error());
  current_range_ = std::move(*range);
  fetched_ranges_.erase(next_read_index_++);
  if (fetched_ranges_.contains(next_read_index_)) {
    window_moved_.notify_one();
  } else {
    window_moved_.notify_all();
  }
  return current_range_;
}

void ParallelReader::add_streams() {
  const size_t stream_count = std::min(2 * streams_.size(), kMaxStreamCount);
  while (streams_.size() < stream_count && stream_budget_.try_acquire()) {
    streams_.emplace_back(std::bind_front(&ParallelReader::fetch_ranges, this));
  }
}

void ParallelReader::fetch_ranges(const std::stop_token& stop) {
  const auto is_window_open = [&] {
    const int ranges_per_stream =
        fetched_ranges_.contains(next_read_index_) ? kWindowRangesPerStream : kStalledWindowRangesPerStream;
    return next_fetch_index_ < std::min(range_count_, next_read_index_ + ranges_per_stream * std::ssize(streams_));
  };
  std::unique_lock lock(mutex_);
  while (window_moved_.wait(lock, stop, is_window_open) && !stop.stop_requested()) {
    const int64_t range_index = next_fetch_index_++;
    const std::vector<Source*> ranking = rank_sources();
    Source& source = *ranking.front();
    ++source.active_range_count;
    std::string data;
    if (!free_buffers_.empty()) {
      data = std::move(free_buffers_.back());
      free_buffers_.pop_back();
    }
    lock.unlock();
    const double started_at_s = get_monotonic_s();
    int attempt_count = 0;
    const Status status = fetch_range(range_index, ranking, stop, data, attempt_count);
    const double duration_s = get_monotonic_s() - started_at_s;
    lock.lock();
    record_duration(source, attempt_count > 1 ? std::max(duration_s, kFailedRangeDurationS) : duration_s);
    --source.active_range_count;
    fetched_ranges_.emplace(range_index, status.map([&] { return std::move(data); }));
    if (range_index == next_read_index_) range_fetched_.notify_one();
  }
}

std::vector<ParallelReader::Source*> ParallelReader::rank_sources() {
  std::multimap<double, Source*> costs;
  for (Source& source : sources_) {
    const double duration_s = std::max(source.range_duration_s.load(), kMinRangeDurationS);
    costs.emplace((source.active_range_count + 1) * duration_s * options_.get_weight(source.replica.node_id), &source);
  }
  std::vector<Source*> ranking;
  ranking.reserve(costs.size());
  for (const auto& [cost, source] : costs) ranking.push_back(source);
  return ranking;
}

void ParallelReader::record_duration(Source& source, double duration_s) {
  const double previous_s = source.range_duration_s;
  source.range_duration_s = previous_s == 0 ? duration_s : std::lerp(previous_s, duration_s, kSmoothingFactor);
  for (Source& other : sources_) {
    if (other.active_range_count == 0) other.range_duration_s = other.range_duration_s * kIdleDecayFactor;
  }
}

Status ParallelReader::fetch_range(int64_t range_index, const std::vector<Source*>& ranking,
                                   const std::stop_token& stop, std::string& data, int& attempt_count) const {
  const double started_at_s = get_monotonic_s();
  const bool has_alternative = ranking.size() > 1 && std::isfinite(options_.get_weight(ranking[1]->replica.node_id));
  const auto is_late = [&] {
    const double alternative_s = ranking[1]->range_duration_s;
    return get_monotonic_s() - started_at_s >
           (alternative_s == 0 ? kLateWithoutComparisonS : std::max(kLateFactor * alternative_s, kMinLateS));
  };
  const auto open_replica = [&](NodeId node_id, const ReadRequest& request) -> Result<std::unique_ptr<ReplicaReader>> {
    if (stop.stop_requested()) return make_error(ErrorCode::unavailable, "the reader has been destroyed");
    const bool may_move = ++attempt_count == 1 && has_alternative;
    return options_.open_range(
        node_id, request, [&stop, &is_late, may_move] { return stop.stop_requested() || (may_move && is_late()); });
  };
  std::vector<catalog::ReplicaLocation> replicas;
  replicas.reserve(ranking.size());
  for (const Source* source : ranking) replicas.push_back(source->replica);

  const int64_t offset = range_index * kRangeBytes;
  const int64_t length = std::min(kRangeBytes, options_.file.size - offset);
  FailoverReader reader({.file = options_.file, .offset = offset, .length = length}, std::move(replicas), open_replica);
  data.clear();
  data.reserve(kRangeBytes);
  return read_all(reader, [&](std::string_view part) {
    data.append(part);
    return Status();
  });
}

}  // namespace fta::buffer
