#include "cli/transfer.h"

namespace fta::cli {
namespace {

Status visit_blocks(const File& file, int64_t size, const std::function<void(std::string_view)>& visit_block) {
  std::string block(std::min<int64_t>(size, 512 << 10), '\0');
  for (int64_t offset = 0; offset < size; offset += block.size()) {
    block.resize(std::min<int64_t>(block.size(), size - offset));
    visit_block({block.data(), FTA_TRY(mark_as_local(file.read_at(offset, block)))});
  }
  return {};
}

}  // namespace

Result<uint32_t> compute_file_adler32(const File& file, int64_t size) {
  uint32_t adler32 = kInitialAdler32;
  FTA_TRY(visit_blocks(file, size, [&](std::string_view block) { adler32 = compute_adler32(block, adler32); }));
  return adler32;
}

Result<bool> has_same_content(const catalog::Entry& entry, const File& file) {
  if (!entry.crc32c || file.get_size() != entry.size) return false;
  uint32_t adler32 = kInitialAdler32;
  uint32_t crc32c = 0;
  FTA_TRY(visit_blocks(file, entry.size, [&](std::string_view block) {
    adler32 = compute_adler32(block, adler32);
    crc32c = compute_crc32c(block, crc32c);
  }));
  return adler32 == entry.adler32 && crc32c == entry.crc32c;
}

Status TransferBatch::run_transfer(const std::string& path, int64_t size, const Transfer& transfer) {
  const int slot_count = size >= kLargeFileBytes ? 1 : 0;
  {
    std::unique_lock lock(mutex_);
    slot_released_.wait(lock, [&] { return large_transfer_count_ + slot_count <= kMaxLargeTransferCount; });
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
