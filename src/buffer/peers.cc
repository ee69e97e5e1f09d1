#include "buffer/peers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "buffer/parallel_sink.h"
#include "buffer/transfer_frames.h"
#include "node/addressing.h"

namespace fta::buffer {
namespace {

constexpr double kRefusalTimeoutS = 0.2;
constexpr size_t kMaxResponseBytes = 1 << 16;

}  // namespace

// One request that the prober watches.
class Peers::Connection {
 public:
  Connection(Peers& peers, const std::string& url, const AbandonCheck& should_abandon)
      : watch(peers.prober_, url, should_abandon), peers_(peers), url_(url) {}

  // Runs a blocking operation of the HTTP client.
  template <class Operation>
  auto run_operation(Operation operation, bool is_bulk = false) {
    auto result = watch.run_operation(operation, is_bulk);
    if (!result && watch.is_abandoned()) {
      result = make_error(ErrorCode::cancelled, "buffer node {} is slow or has lost its lease", url_);
    } else if (!result) {
      const std::string cause = watch.get_stop_token().stop_requested() ? "it does not answer" : result.error().message;
      result = make_error(ErrorCode::unavailable, "the connection to buffer node {} failed: {}", url_, cause);
    }
    return result;
  }

  // Runs an operation that opens the stream. Its failure makes the node unreachable.
  template <class Request, class Operation>
  Status open(NodeId node_id, const char* method, const char* path, const Request& request, Operation operation) {
    const http::ClientRequest head{.method = method,
                                   .url = url_ + path + node::format_recipient_query(node_id),
                                   .headers = {{kRequestHeader, format_json(request)}},
                                   .stop = watch.get_stop_token()};
    const auto connect = [&] {
      return check_connect_fault(url_).and_then([&] { return operation(peers_.client_, head); });
    };
    stream = FTA_TRY(run_operation(connect).or_else([&](const Error& error) {
      if (error.code != ErrorCode::cancelled) peers_.prober_.mark_unreachable(url_, error);
    }));
    return {};
  }

  // Returns the node's own error if it has sent one.
  Result<FileRecord> read_outcome(bool is_bulk = false) {
    return http::parse_json_response<FileRecord>(
        FTA_TRY(run_operation([&] { return stream->read_response(kMaxResponseBytes); }, is_bulk)));
  }

  tl::unexpected<Error> read_refusal() {
    const Result<FileRecord> outcome = read_outcome();
    if (!outcome) return tl::unexpected(outcome.error());
    return make_error(ErrorCode::unavailable, "buffer node {} answered before the end of the request", url_);
  }

  const std::string& get_url() const { return url_; }

  Prober::StreamWatch watch;
  std::unique_ptr<http::Stream> stream;

 private:
  Peers& peers_;
  const std::string url_;
};

class Peers::Sink final : public ReplicaSink {
 public:
  Sink(Peers& peers, const std::string& url, bool is_bulk, const AbandonCheck& should_abandon)
      : connection_(peers, url, should_abandon), is_bulk_(is_bulk) {}

  template <class Request>
  Status open(NodeId node_id, const char* path, const Request& request, std::optional<int64_t> content_length,
              bool expect_continue = true) {
    FTA_TRY(connection_.open(node_id, "PUT", path, request,
                             [&](const http::Client& client, const http::ClientRequest& head) {
                               return client.open_upload(head, content_length, expect_continue);
                             }));
    if (FTA_TRY(connection_.run_operation([&] { return connection_.stream->await_continue(); }))) return {};
    return connection_.read_refusal();
  }

  Status write(std::string_view data) override {
    return send([&] { return connection_.stream->write(data); });
  }

  Status end_input() override {
    if (std::exchange(has_ended_input_, true)) return {};
    return send([&] { return connection_.stream->finish_request(); });
  }

  Result<FileRecord> finish() override {
    FTA_TRY(end_input());
    return connection_.read_outcome(is_bulk_);
  }

 private:
  template <class Operation>
  Status send(Operation operation) {
    if (connection_.run_operation(operation, is_bulk_)) return {};
    connection_.stream->set_io_timeout(kRefusalTimeoutS);
    return connection_.read_refusal();
  }

  Connection connection_;
  const bool is_bulk_;
  bool has_ended_input_ = false;
};

class Peers::Reader final : public ReplicaReader {
 public:
  Reader(Peers& peers, const std::string& url, const ReadRequest& request, const AbandonCheck& should_abandon)
      : connection_(peers, url, should_abandon),
        is_bulk_(request.length >= kMinBulkBytes),
        remainder_(request),
        buffer_(std::make_unique_for_overwrite<char[]>(std::min(request.length, kBlockPayloadBytes) +
                                                       kFrameChecksumBytes)) {
    remainder_.accepts_frames = true;
  }

  Status open(NodeId node_id) {
    FTA_TRY(connection_.open(node_id, "GET", kReplicaPath, remainder_, std::mem_fn(&http::Client::open_download)));
    if (connection_.stream->get_head().is_success()) return {};
    return connection_.read_refusal();
  }

  Result<std::string_view> read() override {
    const size_t payload_bytes = get_frame_payload_bytes(remainder_.offset, remainder_.length);
    const auto read_frame = [&] {
      return connection_.stream->read({buffer_.get(), payload_bytes + kFrameChecksumBytes});
    };
    const std::string_view frame(buffer_.get(), FTA_TRY(connection_.run_operation(read_frame, is_bulk_)));
    connection_.watch.record_received_data();
    if (frame.empty()) return frame;
    const std::string_view payload = frame.substr(0, payload_bytes);
    const FrameChecksum checksum = compute_frame_checksum(remainder_.file.file_id, remainder_.offset, payload);
    if (!std::ranges::equal(frame.substr(payload.size()), checksum)) return reject_frame();
    remainder_.offset += std::ssize(payload);
    remainder_.length -= std::ssize(payload);
    return payload;
  }

 private:
  // Not `corrupt`: the sender has verified the block, so its replica is intact.
  tl::unexpected<Error> reject_frame() const {
    auto error = make_error(ErrorCode::unavailable,
                            "the bytes at offset {} from buffer node {} fail their CRC32C; check the network",
                            remainder_.offset, connection_.get_url());
    spdlog::warn("file_id={} {}", remainder_.file.file_id, error.value().message);
    return error;
  }

  Connection connection_;
  const bool is_bulk_;
  ReadRequest remainder_;
  const std::unique_ptr<char[]> buffer_;
};

Result<std::unique_ptr<ReplicaSink>> Peers::open_sink(NodeId node_id, const std::string& url,
                                                      const SinkRequest& request, const AbandonCheck& should_abandon) {
  auto sink = std::make_unique<Sink>(*this, url, request.is_bulk(), should_abandon);
  FTA_TRY(sink->open(node_id, kReplicaPath, request, request.has_ranges ? std::nullopt : request.size));
  if (!request.has_ranges) return sink;
  const auto send_range = [=, this](int64_t offset, std::string_view data, const AbandonCheck& is_cancelled) -> Status {
    Sink range(*this, url, true, [&] { return is_cancelled() || (should_abandon && should_abandon()); });
    FTA_TRY(range.open(node_id, kReplicaRangePath, RangeRequest{request.key.replica_id, offset}, data.size(), false));
    FTA_TRY(range.write(data));
    FTA_TRY(range.finish());
    return {};
  };
  return std::make_unique<ParallelSink>(std::move(sink), send_range);
}

Result<std::unique_ptr<ReplicaReader>> Peers::open_reader(NodeId node_id, const std::string& url,
                                                          const ReadRequest& request,
                                                          const AbandonCheck& should_abandon) {
  auto reader = std::make_unique<Reader>(*this, url, request, should_abandon);
  FTA_TRY(reader->open(node_id));
  return reader;
}

Result<ReplicaHold> Peers::hold_replica(NodeId node_id, const std::string& url, const ReadRequest& request) {
  auto body = std::make_shared<Sink>(*this, url, false, nullptr);
  FTA_TRY(body->open(node_id, kReplicaHoldPath, request, std::nullopt));
  return ReplicaHold([body = std::move(body)] { return body->write("\n"); });
}

}  // namespace fta::buffer
