// The two replicas of a new file, while a client uploads it.
#pragma once

#include <string_view>
#include <vector>

#include "buffer/replica_client.h"

namespace fta::buffer {

// A larger file takes longer to store than a catalog call, and should be refused before it is stored.
inline constexpr int64_t kMaxPooledUploadBytes = 256 << 10;

// Use: BeginUpload(file_id, replicas), write..., finish, CommitUpload; after any error, AbortUpload. Destroying it
// before finish() releases both reservations and stores nothing. After finish() the replicas stay until the catalog
// orders them unlinked. If one replica fails, the upload registers another in its place. Not thread-safe.
class Upload {
 public:
  virtual ~Upload() = default;

  virtual FileId get_file_id() const = 0;
  // The initial replicas.
  virtual const std::vector<catalog::ReplicaLocation>& get_replicas() const = 0;

  // Appends `data` to both replicas. Any length works; 256 KiB to 1 MiB is fastest. Errors: buffer_full or too_large
  // (an upload of unknown size outgrew the buffer, or the disk is full), invalid_argument (beyond the declared size),
  // otherwise retryable ones.
  virtual Status write(std::string_view data) = 0;

  // Syncs both replicas and returns the size and Adler-32 of what was written. Errors: those of write, and
  // invalid_argument if that is less than the declared size. An empty file needs no Upload: destroy it unfinished.
  virtual Result<FileRecord> finish() = 0;
};

}  // namespace fta::buffer
