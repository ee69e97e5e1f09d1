// The on-tape format, specified in docs/tape-format.md. The constants and length functions need no linking.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "common/checksum.h"
#include "common/ids.h"
#include "common/result.h"

namespace fta::tape {

inline constexpr int kFormatVersion = 1;
inline constexpr int64_t kRecordFramingBytes = 9;  // Type, body length and CRC32C.
inline constexpr int64_t kDataBlockBytes = 256 << 10;
inline constexpr int64_t kLabelBytes = kRecordFramingBytes + 58;
inline constexpr int64_t kHeaderBytes = kRecordFramingBytes + 22;  // Without the path.
inline constexpr int64_t kTrailerBytes = kRecordFramingBytes + 20;

// The exact number of bytes that a file occupies on tape, from its header to the end of its trailer.
constexpr int64_t get_segment_length(int64_t size, size_t path_bytes) {
  const int64_t block_count = size / kDataBlockBytes + (size % kDataBlockBytes != 0 ? 1 : 0);
  return kHeaderBytes + static_cast<int64_t>(path_bytes) + block_count * kRecordFramingBytes + size + kTrailerBytes;
}

// The largest file that fits on a blank tape, with the slack that archive claims require.
constexpr int64_t get_max_file_size(int64_t capacity_bytes, size_t path_bytes) {
  const int64_t block_count = capacity_bytes / kDataBlockBytes + 2;
  return capacity_bytes - kLabelBytes - get_segment_length(0, 2 * path_bytes) - block_count * kRecordFramingBytes;
}

struct Label {
  std::string cluster_id;  // 32 hexadecimal digits.
  TapeId tape_id;
  int64_t generation = 0;
  friend bool operator==(const Label&, const Label&) = default;
};

struct FileHeader {
  FileId file_id;
  int64_t size = 0;
  uint32_t adler32 = kInitialAdler32;
  int copy_number = 0;
  std::string path;  // At the time of writing.
  friend bool operator==(const FileHeader&, const FileHeader&) = default;

  int64_t get_length() const { return get_segment_length(size, path.size()); }
};

// Fills the whole buffer with the next bytes of a stream, or fails.
using ByteSource = std::function<Status(std::span<char>)>;
using ByteSink = std::function<Status(std::string_view)>;

std::string encode_label(const Label& label);

// Encodes one file, a few data blocks at a time.
class SegmentEncoder {
 public:
  explicit SegmentEncoder(FileHeader header) : header_(std::move(header)) {}

  // Returns the records of the next `max_bytes` (whole blocks) of `payload`, preceded by the header if they are the
  // first and followed by the trailer if they are the last. `output` only supplies memory. Fails with digest_mismatch
  // instead of producing a trailer for a wrong Adler-32.
  Result<std::string> encode_next(const ByteSource& payload, int64_t max_bytes = kDataBlockBytes,
                                  std::string output = {});
  bool is_finished() const { return is_finished_; }

 private:
  FileHeader header_;
  int64_t offset_ = 0;
  uint32_t adler32_ = kInitialAdler32;
  bool is_finished_ = false;
};

// The decoders consume exactly their records. They fail with `corrupt` on wrong bytes, and pass on errors of `source`.
Result<Label> read_label(const ByteSource& source);
Result<FileHeader> read_header(const ByteSource& source);

// Reads the data and the trailer that follow `header`. Each block reaches `sink` after its CRC32C has been checked, and
// the last block only after the Adler-32 and the trailer have been checked too.
Status read_payload(const ByteSource& source, const FileHeader& header, const ByteSink& sink);

// Returns the file id, size and Adler-32 of a trailer.
Result<FileHeader> read_trailer(const ByteSource& source);

}  // namespace fta::tape
