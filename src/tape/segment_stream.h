// Moves a segment from a drive that reads it to one that rewrites it, without a replica. The records keep their
// checksums on the way. See catalog::OfferSegment.
#pragma once

#include <condition_variable>
#include <map>

#include "catalog/tape_operations.h"
#include "node/context.h"
#include "tape/chunk_queue.h"

namespace fta::tape {

// The segments that the streaming mounts of one server can send. Thread-safe.
class SegmentOffers {
 public:
  struct Offer {
    catalog::Segment segment;
    ChunkQueue records;  // From the header to the trailer. Either side aborts it after a failure.
  };

  // Calls `announce`, which returns whether the segment is needed, and repeats that until a write mount requests the
  // segment. Returns null if it is not needed, or on `stop`. Otherwise the caller must fill or abort the records.
  Result<std::shared_ptr<Offer>> wait_for_request(MountId mount_id, const catalog::Segment& segment,
                                                  const std::function<Result<bool>()>& announce,
                                                  const std::stop_token& stop);

  // Errors: not_on_disk if the mount does not offer the file now.
  Result<std::shared_ptr<Offer>> take_offer(MountId mount_id, FileId file_id);

 private:
  std::mutex mutex_;
  std::condition_variable_any offer_taken_;
  std::map<MountId, std::shared_ptr<Offer>> offers_;
};

// Adds the route from which open_segment_stream reads.
void add_segment_stream_route(const node::NodeContext& context, std::shared_ptr<SegmentOffers> offers);

// Precondition: `job` has a stream_source. Returns its payload, of which each block has passed its CRC32C.
Result<ByteSource> open_segment_stream(const node::NodeContext& context, const catalog::ArchiveJob& job,
                                       double timeout_s, const std::stop_token& stop);

}  // namespace fta::tape
