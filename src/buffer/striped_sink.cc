#include "buffer/striped_sink.h"

namespace fta::buffer {

std::optional<int64_t> get_stream_length(const SinkRequest& request) {
  if (!request.size) return std::nullopt;
  const int64_t round_bytes = request.stream_count * kStripeBytes;
  return *request.size / round_bytes * kStripeBytes +
         std::clamp<int64_t>(*request.size % round_bytes - request.stream_index * kStripeBytes, 0, kStripeBytes);
}

Status StripedSink::write(std::string_view data) {
  while (!data.empty()) {
    const std::string_view part = data.substr(0, kStripeBytes - offset_ % kStripeBytes);
    FTA_TRY(streams_[offset_ / kStripeBytes % std::ssize(streams_)]->write(part));
    offset_ += std::ssize(part);
    data.remove_prefix(part.size());
  }
  return {};
}

Status StripedSink::end_input() {
  for (const auto& stream : streams_) FTA_TRY(stream->end_input());
  return {};
}

// Every stream gets the same answer. Reading them all keeps their connections reusable.
Result<FileRecord> StripedSink::finish() {
  FTA_TRY(end_input());
  FileRecord record;
  for (const auto& stream : streams_) record = FTA_TRY(stream->finish());
  return record;
}

Status StripeAssembler::write_at(int64_t offset, std::string_view data, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (changed_.wait(lock, stop, [&] { return outcome_ || offset_ == offset; }) && !outcome_) {
    const Status status = sink_->write(data);
    offset_ += std::ssize(data);
    if (status && offset_ < size_) {
      if (offset_ % kStripeBytes == 0) changed_.notify_all();
      return {};
    }
    set_outcome(status.and_then([&] { return sink_->finish(); }));
  }
  FTA_TRY(get_outcome());
  return {};
}

void StripeAssembler::abort_replica(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (!outcome_) set_outcome(tl::unexpected(error));
}

Result<FileRecord> StripeAssembler::wait_for_outcome(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, stop, [&] { return outcome_.has_value(); });
  return get_outcome();
}

void StripeAssembler::set_outcome(Result<FileRecord> outcome) {
  outcome_ = std::move(outcome);
  sink_.reset();
  changed_.notify_all();
}

Result<FileRecord> StripeAssembler::get_outcome() const {
  return outcome_.value_or(make_error(ErrorCode::unavailable, "the node is stopping"));
}

Result<std::shared_ptr<StripeAssembler>> StripeAssemblers::attach_stream(LocalReplicas& local,
                                                                         const SinkRequest& request) {
  const ReplicaId replica_id = request.key.replica_id;
  if (request.stream_index == 0) {
    auto assembler = std::make_shared<StripeAssembler>(FTA_TRY(local.open_sink(request)), request.size.value_or(0));
    const std::lock_guard lock(mutex_);
    std::erase_if(assemblers_, [](const auto& entry) { return entry.second.expired(); });
    assemblers_[replica_id] = assembler;
    return assembler;
  }
  const std::lock_guard lock(mutex_);
  if (auto assembler = assemblers_[replica_id].lock()) return assembler;
  return make_error(ErrorCode::unavailable, "stream 0 of replica {} has ended", replica_id);
}

}  // namespace fta::buffer
