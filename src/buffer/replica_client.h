// Reads and writes replicas anywhere in the cluster. For gateways and tape servers.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <semaphore>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/membership.h"
#include "catalog/namespace_operations.h"
#include "common/result.h"

namespace fta::node {
struct NodeContext;
}

namespace fta::buffer {

class LocalReplicas;
class ReplicaRouter;
class Upload;

// A file as the catalog records it.
struct FileRecord {
  FileId file_id;
  int64_t size = 0;
  uint32_t adler32 = 0;
  FTA_FIELDS(FileRecord, file_id, size, adler32)
};

// The verified bytes of one range of a file. While it exists, the replica that it reads is not evicted. Not
// thread-safe.
class ReplicaReader {
 public:
  virtual ~ReplicaReader() = default;

  // Returns the next part of the range (at most 2 MiB), or an empty view after its end. The view is valid until the
  // next call. Every error is retryable.
  virtual Result<std::string_view> read() = 0;
};

// Keeps a replica from eviction until it is destroyed. Calling it restarts the idle timeout of the replica's node.
using ReplicaHold = std::function<Status()>;

// Passes each part that `reader` returns to `consume`.
template <class Consumer>
Status read_all(ReplicaReader& reader, Consumer consume) {
  while (true) {
    const std::string_view part = FTA_TRY(reader.read());
    if (part.empty()) return {};
    FTA_TRY(consume(part));
  }
}

// A new replica of a file that the catalog already records. Destroying it before finish() releases the reservation and
// stores nothing. Not thread-safe.
class ReplicaWriter {
 public:
  virtual ~ReplicaWriter() = default;

  // Appends `data`, which can have any length.
  virtual Status write(std::string_view data) = 0;

  // Succeeds once the receiving node has checked size and Adler-32, synced the replica and published it in the catalog.
  // Errors: digest_mismatch if the bytes are not the file's; any other error is the buffer's fault, not the source's.
  virtual Status finish() = 0;
};

// Thread-safe. One per process; it must outlive its readers and writers.
class ReplicaClient {
 public:
  // `local` is null in a process that is not a buffer node.
  explicit ReplicaClient(node::NodeContext& context, LocalReplicas* local = nullptr);
  ~ReplicaClient();

  // Opens bytes [offset, offset + length) of `file`, from the nearest replica. The reader continues from the next of
  // `replicas` if that fails or turns slow. A read of the whole file also checks its Adler-32 before it returns the
  // last part. Errors: not_on_disk if no replica exists any more (look the file up again), otherwise retryable ones.
  Result<std::unique_ptr<ReplicaReader>> open_reader(const FileRecord& file,
                                                     const std::vector<catalog::ReplicaLocation>& replicas,
                                                     int64_t offset, int64_t length);

  // Opens all of `file` for a consumer that can be faster than one TCP stream: see ParallelReader. The consumer must
  // check the Adler-32. Precondition: this node holds none of `replicas`. Errors: those of open_reader.
  Result<std::unique_ptr<ReplicaReader>> open_bulk_reader(const FileRecord& file,
                                                          const std::vector<catalog::ReplicaLocation>& replicas);

  // Keeps the nearest of `replicas` that exists from eviction. Returns null if no node accepts the hold.
  ReplicaHold hold_file(const FileRecord& file, const std::vector<catalog::ReplicaLocation>& replicas);

  // Chooses a buffer node outside `excluded_domain` and reserves file.size bytes of `space_class` on it. Errors:
  // buffer_full and too_few_nodes (try again later), too_large (no node can ever hold the file).
  Result<std::unique_ptr<ReplicaWriter>> open_writer(const FileRecord& file, catalog::SpaceClass space_class,
                                                     const std::optional<std::string>& excluded_domain = {});

  // See BufferNode. Precondition: `local` is not null.
  Result<std::unique_ptr<Upload>> open_upload(std::optional<int64_t> size);

  // Chooses nodes and ids as open_upload would, but only from the nodes' reports, and reserves nothing.
  Result<catalog::PlacedUpload> place_future_upload(int64_t size);

  ReplicaRouter& get_router() const { return *router_; }

 private:
  // Returns the local node and a few peers, which are drawn again from time to time. With all nodes as candidates,
  // every gateway would rank them all for each upload, and keep a connection to each.
  std::vector<catalog::NodeInfo> select_preferred_nodes(const catalog::NodeList& list);
  bool has_preferred_nodes() const;
  // One attempt. Adds the nodes that do not answer to `unavailable_ids`.
  Result<std::unique_ptr<Upload>> place_upload(std::span<const catalog::NodeInfo> nodes, std::optional<int64_t> size,
                                               std::set<NodeId>& unavailable_ids);

  node::NodeContext& context_;
  LocalReplicas* const local_;
  const std::unique_ptr<ReplicaRouter> router_;
  std::counting_semaphore<> stream_budget_;  // Of all ParallelReaders.
  std::mutex preferred_mutex_;
  std::vector<NodeId> preferred_ids_;
  double redraw_at_s_ = 0;
};

}  // namespace fta::buffer
