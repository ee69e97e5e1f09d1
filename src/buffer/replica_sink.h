// The receiving end of one new replica, on this node or another.
#pragma once

#include <optional>
#include <string_view>

#include "buffer/replica_client.h"
#include "catalog/replica_operations.h"

namespace fta::buffer {

// PUT stores a replica, and GET reads a range of one. The header holds a SinkRequest or a ReadRequest as JSON.
inline constexpr const char* kReplicaPath = "/api/internal/replica";
inline constexpr const char* kRequestHeader = "FTA-Replica-Request";

struct SinkRequest {
  catalog::ReplicaKey key;
  catalog::SpaceClass space_class = catalog::SpaceClass::ingest;
  std::optional<int64_t> size;
  // Set if the catalog records the file: the node then checks the replica and publishes it. Empty for an upload.
  std::optional<uint32_t> adler32;
  FTA_FIELDS(SinkRequest, key, space_class, size, adler32)
};

struct ReadRequest {
  ReplicaId replica_id;
  FileRecord file;
  int64_t offset = 0;
  int64_t length = 0;
  FTA_FIELDS(ReadRequest, replica_id, file, offset, length)
};

// Holds a reservation. Destroying it before finish() stores nothing. After an error it can only be destroyed.
class ReplicaSink {
 public:
  virtual ~ReplicaSink() = default;

  virtual Status write(std::string_view data) = 0;

  // Optional before finish(): lets another node sync while the caller does something else.
  virtual Status end_input() { return {}; }

  // Returns what was stored, once it is durable.
  virtual Result<FileRecord> finish() = 0;
};

}  // namespace fta::buffer
