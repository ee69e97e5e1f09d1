// Reads a replica while it is being written.
#pragma once

#include <future>

#include "buffer/replica_sink.h"

namespace fta::buffer {

// Returns the blocks that have reached the replica's file, and waits for more.
class FollowingReader final : public ReplicaReader {
 public:
  // What the replica's sink has returned from finish(), or the error that ended it.
  using Outcome = std::shared_future<Result<FileRecord>>;
  using Opener = std::function<Result<std::unique_ptr<ReplicaReader>>(const ReadRequest&)>;

  // Of range.file, only the id is used. The range ends early at the end of the file.
  FollowingReader(const ReadRequest& range, Outcome outcome, Opener opener);

  Result<std::string_view> read() override;

 private:
  Status open_source(double delay_s);

  ReadRequest remainder_;
  const Outcome outcome_;
  const Opener opener_;
  std::unique_ptr<ReplicaReader> source_;
};

}  // namespace fta::buffer
