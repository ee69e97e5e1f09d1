// Reads one range from whichever replica works.
#pragma once

#include <functional>

#include "buffer/replica_sink.h"
#include "common/checksum.h"

namespace fta::buffer {

// Fails once every replica has failed at the same offset. A replica that has made progress gets another attempt, since
// its node closes a connection that a slow consumer leaves idle. An abandoned stream (see AbandonCheck) is no failure.
class FailoverReader final : public ReplicaReader {
 public:
  using Opener = std::function<Result<std::unique_ptr<ReplicaReader>>(NodeId, const ReadRequest&)>;

  // `replicas` are in order of preference. range.replica_id is ignored.
  FailoverReader(const ReadRequest& range, std::vector<catalog::ReplicaLocation> replicas, Opener opener);

  Status open();
  Result<std::string_view> read() override;

 private:
  void record_failure(const Error& error);

  ReadRequest remainder_;
  const bool is_whole_file_;
  const std::vector<catalog::ReplicaLocation> replicas_;
  const Opener opener_;
  std::unique_ptr<ReplicaReader> source_;
  size_t replica_index_ = 0;
  size_t failure_count_ = 0;  // Since the last progress.
  bool has_progress_ = false;
  Error error_;
  uint32_t adler32_ = kInitialAdler32;
};

}  // namespace fta::buffer
