// The receiving end of one new replica, on this node or another.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "buffer/replica_client.h"
#include "catalog/replica_operations.h"

namespace fta::buffer {

// PUT stores a replica, and GET reads a range of one. The header holds a SinkRequest or a ReadRequest as JSON.
inline constexpr const char* kReplicaPath = "/api/internal/replica";
// PUT takes the bytes of a RangeRequest.
inline constexpr const char* kReplicaRangePath = "/api/internal/replica-range";
// PUT keeps the replica of a ReadRequest on disk for as long as its body lasts.
inline constexpr const char* kReplicaHoldPath = "/api/internal/replica-hold";
inline constexpr const char* kRequestHeader = "FTA-Replica-Request";

// From this length on, bandwidth and not latency decides how long a transfer takes.
inline constexpr int64_t kMinBulkBytes = 1 << 20;

// Is polled during a stream, also from other threads, and must not block. Once it has returned true, the stream fails
// with `cancelled`.
using AbandonCheck = std::function<bool()>;

struct SinkRequest {
  catalog::ReplicaKey key;
  catalog::SpaceClass space_class = catalog::SpaceClass::ingest;
  std::optional<int64_t> size;
  // Set if the catalog records the file: the node then checks the replica and publishes it. Empty for an upload.
  std::optional<uint32_t> adler32;
  bool has_ranges = false;  // The bytes follow in RangeRequests, and this request's body is ignored.
  FTA_FIELDS(SinkRequest, key, space_class, size, adler32, has_ranges)

  bool is_bulk() const { return size.value_or(kMinBulkBytes) >= kMinBulkBytes; }
};

// See parallel_sink.h.
struct RangeRequest {
  ReplicaId replica_id;
  int64_t offset = 0;
  FTA_FIELDS(RangeRequest, replica_id, offset)
};

struct ReadRequest {
  ReplicaId replica_id;
  FileRecord file;
  int64_t offset = 0;
  int64_t length = 0;
  // The replica is still being written: the range ends early with the last block in its file, and takes no reference.
  bool is_partial = false;
  bool accepts_frames = false;  // Set by Peers. An earlier version would take the checksums for content.
  FTA_FIELDS(ReadRequest, replica_id, file, offset, length, is_partial, accepts_frames)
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

// Checks the length of a stream before its sinks do, so that a wrong one is not taken for a node's failure.
class LengthCheck {
 public:
  LengthCheck(std::optional<int64_t> declared_size, ErrorCode error_code)
      : declared_size_(declared_size), error_code_(error_code) {}

  std::optional<int64_t> get_declared_size() const { return declared_size_; }

  Status add_bytes(int64_t byte_count) {
    size_ += byte_count;
    return size_ > declared_size_.value_or(size_) ? reject_size() : Status();
  }

  Status check_end() const { return size_ == 0 || size_ != declared_size_.value_or(size_) ? reject_size() : Status(); }

 private:
  Status reject_size() const {
    return make_error(error_code_, "received {} bytes, expected {}", size_, declared_size_.value_or(1));
  }

  const std::optional<int64_t> declared_size_;
  const ErrorCode error_code_;
  int64_t size_ = 0;
};

}  // namespace fta::buffer
