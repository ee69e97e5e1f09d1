// Keeps the DELETE that follows a failed upload from overtaking the record of that failure, which a catalog outage
// delays. See catalog/replacement_operations.h.
#pragma once

#include <mutex>
#include <set>

#include "catalog/catalog.h"
#include "catalog/replacement_operations.h"
#include "gateway/cleanup_queue.h"

namespace fta::gateway {

// Thread-safe. It must outlive the CleanupQueue, which also bounds its size.
class FailedUploads {
 public:
  // Sends `failure` in the background until it commits.
  void queue_record(catalog::Catalog& catalog, CleanupQueue& queue, const catalog::RecordFailedReplacement& failure);

  // Like the operation, but also refuses the path of a queued record.
  Status check_delete(catalog::Catalog& catalog, const catalog::CheckCleanupDelete& check) const;

 private:
  mutable std::mutex mutex_;
  std::multiset<std::pair<std::string, std::string>> queued_users_and_paths_;
};

}  // namespace fta::gateway
