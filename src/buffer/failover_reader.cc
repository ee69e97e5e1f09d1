#include "buffer/failover_reader.h"

namespace fta::buffer {

FailoverReader::FailoverReader(const ReadRequest& range, std::vector<catalog::ReplicaLocation> replicas, Opener opener)
    : remainder_(range),
      is_whole_file_(range.length == range.file.size),
      replicas_(std::move(replicas)),
      opener_(std::move(opener)),
      error_{ErrorCode::not_on_disk, fmt::format("file {} has no replica", range.file.file_id)} {}

Status FailoverReader::open() {
  while (source_ == nullptr && remainder_.length > 0) {
    if (failure_count_ >= replicas_.size() + (has_progress_ ? 1 : 0)) {
      return tl::unexpected(error_);
    }
    const catalog::ReplicaLocation& replica = replicas_[replica_index_ % replicas_.size()];
    remainder_.replica_id = replica.replica_id;
    if (auto source = opener_(replica.node_id, remainder_)) {
      source_ = std::move(*source);
    } else {
      record_failure(source.error());
    }
  }
  return {};
}

Result<std::string_view> FailoverReader::read() {
  while (remainder_.length > 0) {
    FTA_TRY(open());
    Result<std::string_view> part = source_->read();
    if (!part || part->empty() || std::ssize(*part) > remainder_.length) {
      record_failure(part ? Error{ErrorCode::unavailable, "a replica returned the wrong length"} : part.error());
      continue;
    }
    if (is_whole_file_) adler32_ = compute_adler32(*part, adler32_);
    if (is_whole_file_ && std::ssize(*part) == remainder_.length && adler32_ != remainder_.file.adler32) {
      record_failure({ErrorCode::corrupt, fmt::format("file {} fails its Adler-32", remainder_.file.file_id)});
      failure_count_ = replicas_.size() + 1;  // The wrong bytes may have been returned already.
      continue;
    }
    remainder_.offset += std::ssize(*part);
    remainder_.length -= std::ssize(*part);
    has_progress_ = true;
    failure_count_ = 0;
    return part;
  }
  return std::string_view();
}

// Keeps not_on_disk only if every replica says so.
void FailoverReader::record_failure(const Error& error) {
  if (failure_count_ == 0 || error.code != ErrorCode::not_on_disk) error_ = error;
  if (!error_.is_retryable()) error_.code = ErrorCode::unavailable;
  source_.reset();
  ++replica_index_;
  failure_count_ = error.code == ErrorCode::cancelled ? 0 : failure_count_ + 1;
}

}  // namespace fta::buffer
