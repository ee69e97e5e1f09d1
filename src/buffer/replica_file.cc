#include "buffer/replica_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

namespace fta::buffer {
namespace {

using boost::endian::little_int64_t;
using boost::endian::little_uint32_t;

constexpr int64_t kChecksumBytes = kBlockBytes - kBlockPayloadBytes;
constexpr int64_t kWritebackBytes = 32 * kBlockBytes;

struct Footer {
  std::array<char, 8> magic = {'F', 'T', 'A', 'R', 'E', 'P', 'L', '\n'};
  little_uint32_t version = 1;
  std::array<char, 32> cluster_id = {};
  little_int64_t file_id = 0;
  little_int64_t replica_id = 0;
  little_int64_t size = 0;
  little_uint32_t adler32 = 0;
  little_uint32_t crc32c = 0;
};
static_assert(sizeof(Footer) == kFooterBytes);

template <class T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

Footer make_footer(std::string_view cluster_id, ReplicaId replica_id, const FileRecord& record) {
  Footer footer{
      .file_id = record.file_id.value, .replica_id = replica_id.value, .size = record.size, .adler32 = record.adler32};
  cluster_id.copy(footer.cluster_id.data(), footer.cluster_id.size());
  footer.crc32c = compute_crc32c(view_bytes(footer).substr(0, kFooterBytes - kChecksumBytes));
  return footer;
}

// Covers the block's address too, so that a misdirected write is detected.
little_uint32_t compute_block_checksum(ReplicaId replica_id, int64_t block_index, std::string_view payload) {
  const std::array<little_int64_t, 2> address = {replica_id.value, block_index};
  return compute_crc32c(payload, compute_crc32c(view_bytes(address)));
}

int64_t divide_rounding_up(int64_t dividend, int64_t divisor) { return (dividend + divisor - 1) / divisor; }

}  // namespace

int64_t get_stored_length(int64_t size) {
  return size + kChecksumBytes * divide_rounding_up(size, kBlockPayloadBytes) + kFooterBytes;
}

int64_t get_payload_size(int64_t stored_length) {
  const int64_t block_bytes = stored_length - kFooterBytes;
  const int64_t size = block_bytes - kChecksumBytes * divide_rounding_up(block_bytes, kBlockBytes);
  return size > 0 && get_stored_length(size) == stored_length ? size : 0;
}

ReplicaFileWriter::ReplicaFileWriter(std::filesystem::path path, std::string_view cluster_id, ReplicaKey key)
    : path_(std::move(path)), cluster_id_(cluster_id), key_(key) {}

ReplicaFileWriter::~ReplicaFileWriter() {
  if (unfinished_path_.empty()) return;
  if (const Status status = remove_file(unfinished_path_); !status) {
    spdlog::error("file_id={} unfinished replica remains until the next start: {}", key_.file_id,
                  status.error().message);
  }
}

Status ReplicaFileWriter::write(std::string_view data) {
  if (block_.empty()) block_.reserve(std::min<size_t>(data.size(), kBlockBytes) + kChecksumBytes + kFooterBytes);
  while (!data.empty()) {
    if (block_.size() == kBlockPayloadBytes) {
      seal_block();
      FTA_TRY(write_block(path_.native() + std::string(kPartialSuffix)));
      if (stored_length_ % kWritebackBytes == 0) FTA_TRY(start_writeback());
    }
    const std::string_view part = data.substr(0, kBlockPayloadBytes - block_.size());
    block_.append(part);
    size_ += std::ssize(part);
    data.remove_prefix(part.size());
  }
  return {};
}

Status ReplicaFileWriter::finish() {
  FTA_CHECK(size_ > 0);
  seal_block();
  block_.append(view_bytes(make_footer(cluster_id_, key_.replica_id, get_record())));
  FTA_TRY(write_block(path_));
  // Renaming first lets one journal commit cover the name and the content. A crash in between leaves a torn file
  // that the catalog does not record.
  if (unfinished_path_ != path_) FTA_TRY(rename_file(unfinished_path_, path_));
  unfinished_path_ = path_;
  FTA_TRY(file_.sync());
  unfinished_path_.clear();
  return {};
}

void ReplicaFileWriter::seal_block() {
  adler32_ = compute_adler32(block_, adler32_);
  block_.append(view_bytes(compute_block_checksum(key_.replica_id, stored_length_ / kBlockBytes, block_)));
}

Status ReplicaFileWriter::write_block(const std::filesystem::path& path_if_new) {
  if (unfinished_path_.empty()) {
    file_ = FTA_TRY(File::open(path_if_new, O_WRONLY | O_CREAT | O_EXCL));
    unfinished_path_ = path_if_new;
  }
  FTA_TRY(file_.write_at(stored_length_, block_));
  stored_length_ += std::ssize(block_);
  block_.clear();
  return {};
}

// Overlaps the disk with the network, and bounds the dirty data that the final sync waits for. Dropping the written
// pages lets the kernel reuse them at once: see journal/replica-store.md.
Status ReplicaFileWriter::start_writeback() {
  const auto sync_range = [&](int64_t offset, unsigned flags) -> Status {
    if (::sync_file_range(file_.descriptor(), offset, kWritebackBytes, flags) == 0) return {};
    return make_system_error("write back", file_.path());
  };
  FTA_TRY(sync_range(stored_length_ - kWritebackBytes, SYNC_FILE_RANGE_WRITE));
  const int64_t awaited_offset = stored_length_ - 4 * kWritebackBytes;
  if (awaited_offset < 0) return {};
  FTA_TRY(sync_range(awaited_offset, SYNC_FILE_RANGE_WAIT_BEFORE));
  ::posix_fadvise(file_.descriptor(), awaited_offset, kWritebackBytes, POSIX_FADV_DONTNEED);
  return {};
}

Result<ReplicaFileReader> ReplicaFileReader::open(const std::filesystem::path& path, std::string_view cluster_id,
                                                  ReplicaKey key) {
  ReplicaFileReader reader;
  reader.file_ = FTA_TRY(File::open(path, O_RDONLY));
  const int64_t stored_length = FTA_TRY(reader.file_.get_size());
  const int64_t size = get_payload_size(stored_length);
  Footer footer;
  if (size > 0) {
    FTA_TRY(reader.file_.read_at(stored_length - kFooterBytes, {reinterpret_cast<char*>(&footer), sizeof(footer)}));
  }
  reader.record_ = {key.file_id, size, footer.adler32};
  if (view_bytes(footer) != view_bytes(make_footer(cluster_id, key.replica_id, reader.record_))) {
    return make_error(ErrorCode::corrupt, "replica {} of file {} has an invalid footer or length", key.replica_id,
                      key.file_id);
  }
  reader.replica_id_ = key.replica_id;
  reader.block_ = std::make_unique_for_overwrite<char[]>(std::min(size + kChecksumBytes, kBlockBytes));
  reader.end_offset_ = size;
  return reader;
}

Status ReplicaFileReader::set_range(int64_t offset, int64_t length) {
  if (offset < 0 || length < 0 || length > record_.size - offset) {
    return make_error(ErrorCode::invalid_argument, "offset {} and length {} are outside file {} of {} bytes", offset,
                      length, record_.file_id, record_.size);
  }
  offset_ = offset;
  end_offset_ = offset + length;
  return {};
}

Result<std::string_view> ReplicaFileReader::read() {
  if (offset_ == end_offset_) return std::string_view();
  const int64_t block_index = offset_ / kBlockPayloadBytes;
  const int64_t block_offset = block_index * kBlockPayloadBytes;
  const std::string_view payload(block_.get(), std::min(kBlockPayloadBytes, record_.size - block_offset));
  const std::span block(block_.get(), payload.size() + kChecksumBytes);
  if (FTA_TRY(file_.read_at(block_index * kBlockBytes, block)) != block.size() ||
      std::memcmp(compute_block_checksum(replica_id_, block_index, payload).data(), &block[payload.size()],
                  kChecksumBytes) != 0) {
    return make_error(ErrorCode::corrupt, "block {} of replica {} of file {} fails its CRC32C", block_index,
                      replica_id_, record_.file_id);
  }
  const std::string_view part = payload.substr(offset_ - block_offset, end_offset_ - offset_);
  offset_ += std::ssize(part);
  return part;
}

Status ReplicaFileReader::verify(const std::function<Status(int64_t)>& on_progress) {
  ::posix_fadvise(file_.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  FTA_TRY(set_range(0, record_.size));
  uint32_t adler32 = kInitialAdler32;
  while (offset_ < end_offset_) {
    const std::string_view part = FTA_TRY(read());
    adler32 = compute_adler32(part, adler32);
    FTA_TRY(on_progress(std::ssize(part)));
  }
  if (adler32 == record_.adler32) return {};
  return make_error(ErrorCode::corrupt, "replica {} of file {} fails its Adler-32", replica_id_, record_.file_id);
}

}  // namespace fta::buffer
