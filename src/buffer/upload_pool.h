// Uploads that are registered in the catalog before their files arrive, so that a small file waits for one catalog call
// instead of two. Only a gateway with a steady stream of small files keeps any. See docs/buffer.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "buffer/replicated_upload.h"

namespace fta::buffer {

// Thread-safe. The catalog aborts the uploads that remain when the node restarts or loses its lease.
class UploadPool {
 public:
  explicit UploadPool(ReplicaClient& client);

  // See BufferNode.
  std::unique_ptr<Upload> open_upload(int64_t size);
  void discard_uploads();

 private:
  struct PooledUpload {
    catalog::PlacedUpload upload;
    double expires_at_s = 0;
  };

  std::optional<catalog::PlacedUpload> take_upload();
  void maintain_pool(const std::stop_token& stop);
  std::vector<catalog::PlacedUpload> place_uploads(size_t count) const;

  // Precondition: mutex_ is held.
  void suspend_pool();  // Empties it, and keeps it empty for the lifetime of an upload.
  void remove_expired_entries(double now_s);
  size_t get_refill_count() const;

  ReplicaClient& client_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<PooledUpload> uploads_;    // Oldest first.
  std::deque<double> request_times_s_;  // Of the recent calls of open_upload.
  std::vector<FileId> unused_file_ids_;
  double suspended_until_s_ = 0;
  std::jthread thread_;
};

}  // namespace fta::buffer
