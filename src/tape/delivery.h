// Brings one recalled file to a buffer node, on a worker thread, so that the drive only moves raw bytes.
#pragma once

#include <future>

#include "buffer/replica_client.h"
#include "catalog/tape_operations.h"
#include "common/progress.h"
#include "common/task_pool.h"
#include "tape/mount.h"

namespace fta::tape {

// Reserves space, then decodes and verifies the segment's bytes from get_records() into the new replica, then has it
// published. Destruction abandons the bytes that are not yet decoded.
class Delivery {
 public:
  Delivery(TaskPool& workers, const Mount& mount, const catalog::RecallJob& job);
  ~Delivery();

  const catalog::RecallJob& get_job() const { return job_; }
  ChunkQueue& get_records() { return records_; }

  const Status& wait_for_reservation() const {
    const ExpectedWait wait;
    return reservation_.get();
  }
  bool wait_until_finished(double timeout_s) const;

  // Errors: `corrupt` if the tape's bytes are wrong, `unavailable` for any failure of the buffer, and the error with
  // which get_records() was aborted.
  const Status& wait_for_result() const {
    const ExpectedWait wait;
    return result_.get();
  }

 private:
  Status deliver_file(const Mount& mount);

  const catalog::RecallJob job_;
  ChunkQueue records_;
  std::promise<Status> reservation_promise_;
  const std::shared_future<Status> reservation_ = reservation_promise_.get_future();
  std::shared_future<Status> result_;
};

}  // namespace fta::tape
