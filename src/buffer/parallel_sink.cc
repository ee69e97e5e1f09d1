#include "buffer/parallel_sink.h"

#include "common/progress.h"

namespace fta::buffer {

Status ParallelSink::write(std::string_view data) {
  while (!data.empty()) {
    const std::string_view part = data.substr(0, kSinkRangeBytes - range_.size());
    range_.reserve(kSinkRangeBytes);
    range_.append(part);
    data.remove_prefix(part.size());
    if (range_.size() == kSinkRangeBytes) FTA_TRY(start_range());
  }
  return {};
}

Result<FileRecord> ParallelSink::finish() {
  if (!range_.empty()) FTA_TRY(start_range());
  {
    std::unique_lock lock(mutex_);
    const ExpectedWait wait;
    range_sent_.wait(lock, [&] { return !status_ || unsent_offsets_.empty(); });
    FTA_TRY(status_);
  }
  return reservation_->finish();
}

Status ParallelSink::start_range() {
  FTA_TRY(reservation_->write("\n"));  // Restarts its idle timeout.
  std::unique_lock lock(mutex_);
  const ExpectedWait wait;
  range_sent_.wait(lock, [&] {
    return !status_ || unsent_offsets_.empty() ||
           (unsent_offsets_.size() < kStreamCount && range_offset_ < *unsent_offsets_.begin() + kSinkWindowBytes);
  });
  FTA_TRY(status_);
  const int64_t offset = std::exchange(range_offset_, range_offset_ + std::ssize(range_));
  unsent_offsets_.insert(offset);
  streams_.start_task(
      [this, offset, data = std::exchange(range_, {})]() mutable { send_range(offset, std::move(data)); });
  if (!free_buffers_.empty()) {
    range_ = std::move(free_buffers_.back());
    free_buffers_.pop_back();
  }
  return {};
}

void ParallelSink::send_range(int64_t offset, std::string data) {
  const Status status = send_range_(offset, data, [this] { return is_cancelled_.load(); });
  data.clear();
  const std::lock_guard lock(mutex_);
  if (status_) status_ = status;
  unsent_offsets_.erase(offset);
  free_buffers_.push_back(std::move(data));
  range_sent_.notify_one();
}

Status RangeAssembler::add_range(int64_t offset, std::string data) {
  const ExpectedWait wait;  // The holder of mutex_ waits for the disk.
  const std::lock_guard lock(mutex_);
  FTA_TRY(status_);
  if (offset < offset_ || offset >= offset_ + kSinkWindowBytes || offset % kSinkRangeBytes != 0) {
    return make_error(ErrorCode::invalid_argument, "offset {} is not that of a range after {}", offset, offset_);
  }
  early_ranges_[offset] = std::move(data);
  while (status_ && early_ranges_.contains(offset_)) {
    const std::string range = std::move(early_ranges_.extract(offset_).mapped());
    status_ = sink_->write(range);
    offset_ += std::ssize(range);
  }
  return status_;
}

Result<FileRecord> RangeAssembler::finish() {
  const ExpectedWait wait;
  const std::lock_guard lock(mutex_);
  FTA_TRY(std::exchange(status_, make_error(ErrorCode::invalid_argument, "the replica is already finished")));
  return sink_->finish();
}

std::shared_ptr<RangeAssembler> RangeAssemblers::add_replica(ReplicaId replica_id, std::unique_ptr<ReplicaSink> sink) {
  auto assembler = std::make_shared<RangeAssembler>(std::move(sink));
  const std::lock_guard lock(mutex_);
  std::erase_if(assemblers_, [](const auto& entry) { return entry.second.expired(); });
  assemblers_[replica_id] = assembler;
  return assembler;
}

Result<std::shared_ptr<RangeAssembler>> RangeAssemblers::find_replica(ReplicaId replica_id) {
  const std::lock_guard lock(mutex_);
  const auto found = assemblers_.find(replica_id);
  if (auto assembler = found == assemblers_.end() ? nullptr : found->second.lock()) return assembler;
  return make_error(ErrorCode::unavailable, "the reservation of replica {} has ended", replica_id);
}

}  // namespace fta::buffer
