// Claims a write mount's jobs and reads them ahead of the drive, as encoded records.
#pragma once

#include <thread>

#include "tape/chunk_queue.h"
#include "tape/mount.h"
#include "tape/small_file_window.h"

namespace fta::tape {

// The claimed files form one stream of tape bytes. Claims stay within lead_bytes of the part of it that the drive has
// consumed, reads start within fetch_lead_bytes and stay within buffer_bytes. The methods belong to the drive's thread.
class ArchiveFeed {
 public:
  struct ClaimedFile {
    catalog::ArchiveJob job;
    FileHeader header;
    int64_t stream_offset = 0;
    double queued_at_s = 0;              // On the monotonic clock.
    std::optional<int64_t> batch_bytes;  // See should_flush_before.
    ChunkQueue records;                  // Aborted, and the job deferred, if the file cannot be read.
  };

  struct State {
    std::shared_ptr<ClaimedFile> next_file;
    bool is_queue_empty = false;  // At the last claim, like is_waiting.
    bool is_waiting = false;
    bool is_tape_full = false;
  };

  ArchiveFeed(const Mount& mount, int64_t free_bytes);
  ~ArchiveFeed();

  // Returns at once if there is a next file or the tape is full, and otherwise after the next claim or `timeout_s`.
  Result<State> wait_for_file(double timeout_s);

  void consume_bytes(int64_t byte_count);

  // Removes the next file. If it was not written, its space on tape is free again.
  void finish_file(bool is_written);

 private:
  Status claim_jobs(const std::stop_token& stop);
  bool needs_claim() const;
  void fetch_files(const std::stop_token& stop);
  Status fetch_file(ClaimedFile& file, const std::stop_token& stop);
  void set_error(const Error& error);

  const Mount& mount_;
  std::mutex mutex_;
  std::condition_variable_any claim_needed_;
  std::condition_variable_any claim_finished_;
  std::condition_variable_any fetch_possible_;
  std::deque<std::shared_ptr<ClaimedFile>> files_;
  std::deque<std::shared_ptr<ClaimedFile>> unfetched_files_;
  SmallFileWindow small_files_;
  int64_t claimed_offset_ = 0;
  int64_t consumed_offset_ = 0;
  int64_t in_flight_bytes_ = 0;  // Those last consumed, which the drive is still writing.
  int64_t notified_offset_ = 0;  // consumed_offset_ when it last woke the fetch threads.
  int64_t free_bytes_;
  bool is_queue_empty_ = false;
  bool is_waiting_ = false;
  bool is_tape_full_ = false;
  std::optional<Error> error_;
  std::vector<std::jthread> threads_;
};

}  // namespace fta::tape
