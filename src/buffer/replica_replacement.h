// A new second replica for an upload in progress.
#pragma once

#include "buffer/following_reader.h"
#include "buffer/replica_router.h"

namespace fta::buffer {

// Copies the surviving replica to another node on its own thread, while the client's bytes still extend that replica.
// Not thread-safe.
class ReplicaReplacement {
 public:
  struct Request {
    FileId file_id;
    std::optional<int64_t> size;
    catalog::ReplicaLocation survivor;
    std::string survivor_domain;
    NodeId failed_node_id;
    Error failure;
  };

  // Precondition: the upload is registered in the catalog.
  ReplicaReplacement(ReplicaRouter& router, Request request);
  ~ReplicaReplacement();

  // Call once the survivor is durable. Returns what the new replica holds, once that is durable and registered too. An
  // error has the code of Request::failure.
  Result<FileRecord> finish(const FileRecord& survivor_record);

 private:
  Result<FileRecord> copy_with_retries();
  Result<FileRecord> copy_survivor();
  Status refresh_candidates();
  void record_failure(NodeId node_id, const Error& error);

  ReplicaRouter& router_;
  const Request request_;
  std::set<NodeId> excluded_node_ids_;  // Of the copy's thread.
  std::atomic<bool> is_cancelled_ = false;
  std::promise<Result<FileRecord>> survivor_promise_;
  const FollowingReader::Outcome survivor_outcome_ = survivor_promise_.get_future();
  std::future<Result<FileRecord>> copy_;
};

}  // namespace fta::buffer
