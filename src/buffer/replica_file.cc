#include "buffer/replica_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <array>
#include <boost/endian/arithmetic.hpp>

namespace fta::buffer {
namespace {

using boost::endian::little_int64_t;
using boost::endian::little_uint32_t;

constexpr int64_t kChecksumBytes = kBlockBytes - kBlockPayloadBytes;
constexpr int64_t kMinDirectFileBytes = 2 * kDirectBufferBytes;
constexpr int64_t kMinDirectRangeBytes = 4 * kBlockBytes;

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

// A block's checksum covers its address too, so that a misdirected write is detected.
uint32_t compute_address_checksum(ReplicaId replica_id, int64_t block_index) {
  const std::array<little_int64_t, 2> address = {replica_id.value, block_index};
  return compute_crc32c(view_bytes(address));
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
  while (!data.empty()) {
    const int64_t block_offset = size_ % kBlockPayloadBytes;
    if (block_offset == 0) {
      if (size_ == kBlockPayloadBytes) FTA_TRY(open_file(path_.native() + std::string(kPartialSuffix)));
      if (size_ > 0) FTA_TRY(seal_block());
      block_checksum_ = compute_address_checksum(key_.replica_id, size_ / kBlockPayloadBytes);
    }
    const std::string_view part = data.substr(0, kBlockPayloadBytes - block_offset);
    adler32_ = compute_adler32(part, adler32_);
    block_checksum_ = compute_crc32c(part, block_checksum_);
    if (writer_) {
      FTA_TRY(writer_->append(part));
    } else {
      first_block_.append(part);
    }
    size_ += std::ssize(part);
    data.remove_prefix(part.size());
  }
  return {};
}

Status ReplicaFileWriter::finish() {
  FTA_CHECK(size_ > 0);
  if (!writer_) FTA_TRY(open_file(path_));
  FTA_TRY(seal_block());
  FTA_TRY(writer_->append(view_bytes(make_footer(cluster_id_, key_.replica_id, get_record()))));
  FTA_TRY(writer_->finish());
  // Renaming first lets one journal commit cover the name and the content. A crash in between leaves a torn file
  // that the catalog does not record.
  if (unfinished_path_ != path_) FTA_TRY(rename_file(unfinished_path_, path_));
  unfinished_path_ = path_;
  FTA_TRY(writer_->get_file().sync());
  unfinished_path_.clear();
  return {};
}

Status ReplicaFileWriter::open_file(const std::filesystem::path& path) {
  writer_.emplace(FTA_TRY(File::open(path, O_WRONLY | O_CREAT | O_EXCL)));
  unfinished_path_ = path;
  return writer_->append(std::string(std::move(first_block_)));
}

Status ReplicaFileWriter::seal_block() { return writer_->append(view_bytes(little_uint32_t(block_checksum_))); }

ReplicaFileReader::ReplicaFileReader(File file, ReplicaId replica_id, const FileRecord& record)
    : file_(std::move(file)),
      replica_id_(replica_id),
      record_(record),
      block_(std::make_unique_for_overwrite<char[]>(std::min(record.size + kChecksumBytes, kBlockBytes))),
      end_offset_(record.size) {}

Result<ReplicaFileReader> ReplicaFileReader::open(const std::filesystem::path& path, std::string_view cluster_id,
                                                  ReplicaKey key) {
  File file = FTA_TRY(File::open(path, O_RDONLY));
  const int64_t stored_length = FTA_TRY(file.get_size());
  const int64_t size = get_payload_size(stored_length);
  Footer footer;
  if (size > 0) FTA_TRY(file.read_at(stored_length - kFooterBytes, {reinterpret_cast<char*>(&footer), sizeof(footer)}));
  const FileRecord record{key.file_id, size, footer.adler32};
  if (view_bytes(footer) != view_bytes(make_footer(cluster_id, key.replica_id, record))) {
    return make_error(ErrorCode::corrupt, "replica {} of file {} has an invalid footer or length", key.replica_id,
                      key.file_id);
  }
  return ReplicaFileReader(std::move(file), key.replica_id, record);
}

// The writer extends the file sequentially. A block that a footer's length follows cannot be the short last one.
Result<ReplicaFileReader> ReplicaFileReader::open_partial(const std::filesystem::path& path, ReplicaKey key) {
  File file = FTA_TRY(File::open(path.native() + std::string(ReplicaFileWriter::kPartialSuffix), O_RDONLY));
  const int64_t block_count = std::max<int64_t>(FTA_TRY(file.get_size()) - kFooterBytes, 0) / kBlockBytes;
  return ReplicaFileReader(std::move(file), key.replica_id, {key.file_id, block_count * kBlockPayloadBytes});
}

Status ReplicaFileReader::set_range(int64_t offset, int64_t length, bool is_reused) {
  if (offset < 0 || length < 0 || length > record_.size - offset) {
    return make_error(ErrorCode::invalid_argument, "offset {} and length {} are outside file {} of {} bytes", offset,
                      length, record_.file_id, record_.size);
  }
  offset_ = offset;
  end_offset_ = offset + length;
  direct_reader_.reset();
  if (record_.size >= kMinDirectFileBytes && length >= kMinDirectRangeBytes && !is_reused) {
    const int64_t end_index = std::min(divide_rounding_up(end_offset_, kBlockPayloadBytes), get_last_block_index());
    direct_reader_ =
        DirectReader::open(file_.get_path(), offset_ / kBlockPayloadBytes * kBlockBytes, end_index * kBlockBytes);
  }
  return {};
}

// The last block of a replica has an unaligned length, so it is read through the page cache.
Result<std::string_view> ReplicaFileReader::read_block(int64_t block_index, size_t stored_bytes) {
  if (block_index == get_last_block_index()) direct_reader_.reset();
  if (direct_reader_ != nullptr) return direct_reader_->read(stored_bytes);
  return std::string_view(block_.get(),
                          FTA_TRY(file_.read_at(block_index * kBlockBytes, {block_.get(), stored_bytes})));
}

Result<std::string_view> ReplicaFileReader::read() {
  if (offset_ == end_offset_) return std::string_view();
  const int64_t block_index = offset_ / kBlockPayloadBytes;
  const int64_t block_offset = block_index * kBlockPayloadBytes;
  const size_t payload_bytes = std::min(kBlockPayloadBytes, record_.size - block_offset);
  const std::string_view block = FTA_TRY(read_block(block_index, payload_bytes + kChecksumBytes));
  const std::string_view payload = block.substr(0, payload_bytes);
  const little_uint32_t checksum = compute_crc32c(payload, compute_address_checksum(replica_id_, block_index));
  if (block.substr(payload.size()) != view_bytes(checksum)) {
    return make_error(ErrorCode::corrupt, "block {} of replica {} of file {} fails its CRC32C", block_index,
                      replica_id_, record_.file_id);
  }
  const std::string_view part = payload.substr(offset_ - block_offset, end_offset_ - offset_);
  offset_ += std::ssize(part);
  return part;
}

Status ReplicaFileReader::verify_blocks(const std::function<Status(int64_t)>& on_progress) {
  ::posix_fadvise(file_.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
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
