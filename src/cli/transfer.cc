#include "cli/transfer.h"

namespace fta::cli {

Result<std::optional<catalog::Entry>> find_entry(client::Client& client, const std::string& path) {
  auto entry = client.get_entry(path);
  if (entry) return std::move(*entry);
  if (entry.error().code == ErrorCode::not_found) return std::nullopt;
  return tl::unexpected(entry.error());
}

Result<FileChecksums> compute_file_checksums(const File& file, int64_t size) {
  FileChecksums checksums;
  std::string buffer(std::min<int64_t>(size, 512 << 10), '\0');
  for (int64_t offset = 0; offset < size; offset += buffer.size()) {
    buffer.resize(std::min<int64_t>(buffer.size(), size - offset));
    const std::string_view block(buffer.data(), FTA_TRY(mark_as_local(file.read_at(offset, buffer))));
    checksums = {compute_adler32(block, checksums.adler32), compute_crc32c(block, checksums.crc32c)};
  }
  return checksums;
}

Result<bool> has_same_content(const catalog::Entry& entry, const File& file) {
  if (!entry.crc32c || file.get_size() != entry.size) return false;
  const FileChecksums checksums = FTA_TRY(compute_file_checksums(file, entry.size));
  return checksums.adler32 == entry.adler32 && checksums.crc32c == entry.crc32c;
}

Status TransferBatch::run_transfer(const std::string& path, int64_t size, const Transfer& transfer) {
  const int slot_count = size >= kLargeFileBytes ? 1 : 0;
  {
    std::unique_lock lock(mutex_);
    slot_released_.wait(lock,
                        [&] { return is_aborted_ || large_transfer_count_ + slot_count <= kMaxLargeTransferCount; });
    if (is_aborted_) return {};
    large_transfer_count_ += slot_count;
  }
  int64_t counted_bytes = 0;
  const auto set_offset = [&](int64_t offset) { progress_.add_bytes(offset - std::exchange(counted_bytes, offset)); };
  const Result<bool> is_transferred = transfer(set_offset);
  set_offset(is_transferred ? size : 0);

  const std::lock_guard lock(mutex_);
  large_transfer_count_ -= slot_count;
  if (slot_count > 0) slot_released_.notify_one();
  if (is_transferred) {
    progress_.add_files();
    ++(*is_transferred ? transferred_count_ : skipped_count_);
    if (*is_transferred) transferred_bytes_ += size;
    return {};
  }
  const Error& error = is_transferred.error();
  if (error.code == ErrorCode::not_on_disk) return tl::unexpected(error);
  const bool concerns_all =
      error.code == ErrorCode::unauthenticated || (error.is_retryable() && error.code != ErrorCode::corrupt);
  if (!concerns_all && file_count_ > 1) {
    progress_.add_failure(path, error);
    return {};
  }
  is_aborted_ = true;
  slot_released_.notify_all();
  return tl::unexpected(add_subject(path, error));
}

Status TransferBatch::print_summary(std::string_view verb, const Status& outcome) {
  Status status = progress_.report_outcome();
  if (!outcome && file_count_ == 1) return outcome;
  const double elapsed_s = progress_.get_elapsed_s();
  session_.print_outcome(
      json::object{{"file_count", transferred_count_}, {"size", transferred_bytes_}, {"skipped_count", skipped_count_}},
      fmt::format(
          "{} {} ({}) in {}, {}/s{}", verb, format_count(transferred_count_, "file"), format_bytes(transferred_bytes_),
          format_duration(elapsed_s), format_bytes(transferred_bytes_ / elapsed_s),
          skipped_count_ > 0 ? fmt::format("; skipped {}", format_count(skipped_count_, "identical file")) : ""));
  if (outcome) return status;
  return make_error(outcome.error().code, "{}; run the same command again to transfer the remaining {}",
                    outcome.error().message, format_count(file_count_ - transferred_count_ - skipped_count_, "file"));
}

}  // namespace fta::cli
