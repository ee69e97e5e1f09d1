#include "tape/format.h"

#include "common/path.h"
#include "tape/record.h"

namespace fta::tape {
namespace {

constexpr std::string_view kMagic = "FTA-TAPE";
constexpr size_t kClusterIdBytes = 32;
constexpr int64_t kMaxFileSize = int64_t{1} << 62;  // Keeps get_segment_length from overflowing.

// The body of a trailer, and the start of a header's.
std::string encode_identity(const FileHeader& header) {
  std::string body;
  append_integer(body, header.file_id.value);
  append_integer(body, header.size);
  append_integer(body, header.adler32);
  return body;
}

FileHeader take_identity(std::string_view& body) {
  return {.file_id = FileId{take_integer<int64_t>(body)},
          .size = take_integer<int64_t>(body),
          .adler32 = take_integer<uint32_t>(body)};
}

}  // namespace

std::string encode_label(const Label& label) {
  FTA_CHECK(label.cluster_id.size() == kClusterIdBytes);
  std::string body(kMagic);
  append_integer<uint16_t>(body, kFormatVersion);
  body += label.cluster_id;
  append_integer(body, label.tape_id.value);
  append_integer(body, label.generation);
  std::string record;
  append_record(record, RecordType::label, body);
  return record;
}

Result<Label> read_label(const ByteSource& source) {
  constexpr size_t kBodyBytes = kLabelBytes - kRecordFramingBytes;
  std::string buffer;
  std::string_view body = FTA_TRY(read_record(source, RecordType::label, kBodyBytes, kBodyBytes, buffer));
  if (!body.starts_with(kMagic)) return make_error(ErrorCode::corrupt, "the label does not start with {}", kMagic);
  body.remove_prefix(kMagic.size());
  if (const int version = take_integer<uint16_t>(body); version != kFormatVersion) {
    return make_error(ErrorCode::precondition_failed, "the tape has format version {}, expected {}", version,
                      kFormatVersion);
  }
  Label label{.cluster_id = std::string(body.substr(0, kClusterIdBytes))};
  if (!is_printable_text(label.cluster_id)) return make_error(ErrorCode::corrupt, "the cluster id is not text");
  body.remove_prefix(kClusterIdBytes);
  label.tape_id = TapeId{take_integer<int64_t>(body)};
  label.generation = take_integer<int64_t>(body);
  return label;
}

Result<std::string> SegmentEncoder::encode_next(const ByteSource& payload, int64_t max_bytes, std::string output) {
  FTA_CHECK(!is_finished_);
  const int64_t end_offset = std::min(offset_ + max_bytes, header_.size);
  output.clear();
  output.reserve(get_segment_length(end_offset - offset_, header_.path.size()));
  if (offset_ == 0) {
    std::string body = encode_identity(header_);
    append_integer<uint16_t>(body, header_.copy_number);
    append_record(output, RecordType::header, body + header_.path);
  }
  while (offset_ < end_offset) {
    const int64_t block_bytes = std::min(kDataBlockBytes, end_offset - offset_);
    adler32_ = compute_adler32(FTA_TRY(append_record(output, RecordType::data, block_bytes, payload)), adler32_);
    offset_ += block_bytes;
  }
  if (offset_ < header_.size) return output;
  if (adler32_ != header_.adler32) {
    return make_error(ErrorCode::digest_mismatch, "file {} has Adler-32 {:08x}, expected {:08x}", header_.file_id,
                      adler32_, header_.adler32);
  }
  append_record(output, RecordType::trailer, encode_identity(header_));
  is_finished_ = true;
  return output;
}

Result<FileHeader> read_header(const ByteSource& source) {
  constexpr size_t kFixedBytes = kHeaderBytes - kRecordFramingBytes;
  std::string buffer;
  // Moving a directory can make a file's path longer than kMaxPathBytes.
  std::string_view body = FTA_TRY(read_record(source, RecordType::header, kFixedBytes, 16 << 20, buffer));
  FileHeader header = take_identity(body);
  header.copy_number = take_integer<uint16_t>(body);
  header.path = body;
  if (header.size < 0 || header.size > kMaxFileSize) {
    return make_error(ErrorCode::corrupt, "the header of file {} has size {}", header.file_id, header.size);
  }
  return header;
}

Result<FileHeader> read_trailer(const ByteSource& source) {
  constexpr size_t kBodyBytes = kTrailerBytes - kRecordFramingBytes;
  std::string buffer;
  std::string_view body = FTA_TRY(read_record(source, RecordType::trailer, kBodyBytes, kBodyBytes, buffer));
  return take_identity(body);
}

Status read_payload(const ByteSource& source, const FileHeader& header, const ByteSink& sink) {
  std::string buffer;
  std::string_view block;
  uint32_t adler32 = kInitialAdler32;
  for (int64_t offset = 0; offset < header.size; offset += kDataBlockBytes) {
    if (offset > 0) FTA_TRY(sink(block));
    const int64_t block_bytes = std::min(kDataBlockBytes, header.size - offset);
    block = FTA_TRY(read_record(source, RecordType::data, block_bytes, block_bytes, buffer));
    adler32 = compute_adler32(block, adler32);
  }
  if (encode_identity(FTA_TRY(read_trailer(source))) != encode_identity(header)) {
    return make_error(ErrorCode::corrupt, "the trailer of file {} differs from its header", header.file_id);
  }
  if (adler32 != header.adler32) {
    return make_error(ErrorCode::corrupt, "file {} has Adler-32 {:08x} on tape, expected {:08x}", header.file_id,
                      adler32, header.adler32);
  }
  return block.empty() ? Status{} : sink(block);
}

}  // namespace fta::tape
