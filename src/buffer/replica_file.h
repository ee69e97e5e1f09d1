// The on-disk format of one replica: see docs/replica-format.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "buffer/replica_client.h"
#include "catalog/replica_operations.h"
#include "common/checksum.h"
#include "common/direct_io.h"

namespace fta::buffer {

using catalog::ReplicaKey;

inline constexpr int64_t kBlockBytes = 256 << 10;
inline constexpr int64_t kBlockPayloadBytes = kBlockBytes - 4;
inline constexpr int64_t kFooterBytes = 76;

// The length on disk of a replica with `size` bytes of payload, and the inverse (0 if no size has that length).
int64_t get_stored_length(int64_t size);
int64_t get_payload_size(int64_t stored_length);

// Writes a replica sequentially. A replica of more than one block has the suffix kPartialSuffix until it is complete.
// Destruction before finish() has succeeded unlinks it.
class ReplicaFileWriter {
 public:
  static constexpr std::string_view kPartialSuffix = ".partial";

  ReplicaFileWriter(std::filesystem::path path, std::string_view cluster_id, ReplicaKey key);
  ~ReplicaFileWriter();

  Status write(std::string_view data);

  // Syncs the content. The caller syncs the directory.
  Status finish();

  FileRecord get_record() const { return {key_.file_id, size_, adler32_}; }

 private:
  Status open_file(const std::filesystem::path& path);
  Status seal_block();

  const std::filesystem::path path_;
  const std::string_view cluster_id_;
  const ReplicaKey key_;
  std::string first_block_;  // Held back until the name of the file is known.
  std::optional<DirectWriter> writer_;
  std::filesystem::path unfinished_path_;
  int64_t size_ = 0;
  uint32_t block_checksum_ = 0;
  uint32_t adler32_ = kInitialAdler32;
};

// Reads a range, verifying each block. Errors: not_found, corrupt and io_error.
class ReplicaFileReader final : public ReplicaReader {
 public:
  // Checks the footer against `cluster_id`, `key` and the file's length. The range is the whole replica.
  static Result<ReplicaFileReader> open(const std::filesystem::path& path, std::string_view cluster_id, ReplicaKey key);

  // Opens the replica that a ReplicaFileWriter is writing for `path`. Its size is that of the full blocks so far.
  static Result<ReplicaFileReader> open_partial(const std::filesystem::path& path, ReplicaKey key);

  // A long range of a large file bypasses the page cache unless `is_reused`, which says that more reads of it are
  // likely.
  Status set_range(int64_t offset, int64_t length, bool is_reused = false);
  Result<std::string_view> read() override;

  // Reads the whole replica from the device, not from the page cache, and also checks its Adler-32. `on_progress`
  // gets the size of each block, and can fail the call.
  Status verify_blocks(const std::function<Status(int64_t)>& on_progress);

  const FileRecord& get_record() const { return record_; }

 private:
  ReplicaFileReader(File file, ReplicaId replica_id, const FileRecord& record);

  int64_t get_last_block_index() const { return (record_.size - 1) / kBlockPayloadBytes; }
  Result<std::string_view> read_block(int64_t block_index, size_t stored_bytes);

  File file_;
  std::unique_ptr<DirectReader> direct_reader_;  // Covers the range's blocks, except for the last of the file.
  ReplicaId replica_id_;
  FileRecord record_;
  std::unique_ptr<char[]> block_;
  int64_t offset_ = 0;
  int64_t end_offset_ = 0;
};

}  // namespace fta::buffer
