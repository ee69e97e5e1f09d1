// Sends one replica over several connections, where a single one is slower than a drive. Stripe N of the file goes to
// stream N modulo SinkRequest::stream_count. The sockets' buffers let all of them transmit at once.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <stop_token>

#include "buffer/local_replicas.h"

namespace fta::buffer {

inline constexpr int64_t kStripeBytes = kBlockPayloadBytes;

// The length of the body of request.stream_index. Empty if the size of the file is unknown.
std::optional<int64_t> get_stream_length(const SinkRequest& request);

// The sending side.
class StripedSink final : public ReplicaSink {
 public:
  explicit StripedSink(std::vector<std::unique_ptr<ReplicaSink>> streams) : streams_(std::move(streams)) {}

  Status write(std::string_view data) override;
  Status end_input() override;
  Result<FileRecord> finish() override;

 private:
  const std::vector<std::unique_ptr<ReplicaSink>> streams_;
  int64_t offset_ = 0;
};

// The receiving side: the handlers of the streams write to one sink, in the order of the file. Thread-safe.
class StripeAssembler {
 public:
  StripeAssembler(std::unique_ptr<ReplicaSink> sink, int64_t size) : sink_(std::move(sink)), size_(size) {}

  // Waits until the bytes before `offset` are written. The last write finishes the sink.
  Status write_at(int64_t offset, std::string_view data, const std::stop_token& stop);
  // Releases the sink and fails the other streams, unless the outcome is already known.
  void abort_replica(const Error& error);
  Result<FileRecord> wait_for_outcome(const std::stop_token& stop);

 private:
  void set_outcome(Result<FileRecord> outcome);
  Result<FileRecord> get_outcome() const;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::unique_ptr<ReplicaSink> sink_;
  const int64_t size_;
  int64_t offset_ = 0;
  std::optional<Result<FileRecord>> outcome_;
};

// The striped replicas that a node is receiving. Thread-safe.
class StripeAssemblers {
 public:
  // Stream 0 opens the sink, with the errors of LocalReplicas::open_sink. The others must arrive while it is open.
  Result<std::shared_ptr<StripeAssembler>> attach_stream(LocalReplicas& local, const SinkRequest& request);

 private:
  std::mutex mutex_;
  std::map<ReplicaId, std::weak_ptr<StripeAssembler>> assemblers_;
};

}  // namespace fta::buffer
