#include "gateway/failed_uploads.h"

namespace fta::gateway {

void FailedUploads::queue_record(catalog::Catalog& catalog, CleanupQueue& queue,
                                 const catalog::RecordFailedReplacement& failure) {
  std::unique_lock lock(mutex_);
  const auto entry = queued_users_and_paths_.emplace(failure.user, failure.path);
  lock.unlock();
  queue.add_task([this, &catalog, entry] {
    Status status = catalog.call(catalog::RecordFailedReplacement{entry->first, entry->second}).map([](auto) {});
    if (status || !status.error().is_retryable()) {
      const std::lock_guard erase_lock(mutex_);
      queued_users_and_paths_.erase(entry);
    }
    return status;
  });
}

Status FailedUploads::check_delete(catalog::Catalog& catalog, const catalog::CheckCleanupDelete& check) const {
  if (const std::lock_guard lock(mutex_); queued_users_and_paths_.contains({check.user, check.path})) {
    return make_error(ErrorCode::precondition_failed,
                      "the failed upload to {} left no remains; the path can be deleted after the catalog has recorded "
                      "that failure",
                      check.path);
  }
  return catalog.call(check).map([](auto) {});
}

}  // namespace fta::gateway
