// The buffer role of an ftad process: its replicas, their maintenance, and the routes that other nodes call.
#pragma once

#include <memory>
#include <optional>

#include "buffer/replica_client.h"
#include "buffer/upload.h"

namespace fta::buffer {

// Thread-safe.
class BufferNode {
 public:
  // Registers the routes, and returns once the inventory is reconciled with the catalog (R8).
  static Result<std::unique_ptr<BufferNode>> start(node::NodeContext& context);
  ~BufferNode();

  // Places and reserves two replicas in different failure domains. `size` is empty for a chunked upload, whose
  // reservations grow as it is written. Errors: buffer_full, too_few_nodes, too_large (no two nodes can ever hold it),
  // unavailable (the catalog has not answered in catalog_wait_s).
  Result<std::unique_ptr<Upload>> open_upload(std::optional<int64_t> size);

  // Reserves the replicas of an upload that is already registered, and so needs no BeginUpload. Returns null if there
  // is none. Precondition: `size` is 1 to kMaxPooledUploadBytes.
  std::unique_ptr<Upload> open_pooled_upload(int64_t size);

  // Call it when the catalog has fenced one of those uploads, because the others may be fenced too.
  void discard_pooled_uploads();

  // See HotFiles.
  NodeId route_read(const catalog::Entry& entry, int64_t byte_count, bool may_redirect);
  Result<std::unique_ptr<ReplicaReader>> open_reader(const catalog::Entry& entry, int64_t offset, int64_t length);

  // See ReplicaClient::hold_file. The hold lasts until the returned thread is destroyed.
  std::jthread hold_file(const catalog::Entry& entry);

 private:
  struct Parts;
  explicit BufferNode(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace fta::buffer
