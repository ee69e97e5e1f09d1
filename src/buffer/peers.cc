#include "buffer/peers.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "buffer/replica_file.h"
#include "common/clock.h"
#include "common/fault_point.h"
#include "common/progress.h"
#include "node/addressing.h"

namespace fta::buffer {
namespace {

constexpr double kProbeIntervalS = 0.1;
constexpr double kBlockedBeforeProbeS = 0.2;
constexpr size_t kMaxResponseBytes = 1 << 16;

http::ClientOptions set_timeouts(http::ClientOptions options, double timeout_s) {
  options.connect_timeout_s = options.io_timeout_s = timeout_s;
  return options;
}

}  // namespace

// One request that the prober watches.
class Peers::Connection {
 public:
  Connection(Peers& peers, std::string node_url) : url(std::move(node_url)), peers_(peers) {
    const std::lock_guard lock(peers_.mutex_);
    peers_.connections_.insert(this);
  }

  ~Connection() {
    const std::lock_guard lock(peers_.mutex_);
    peers_.connections_.erase(this);
  }

  // Runs a blocking operation of the HTTP client.
  template <class Operation>
  auto run_operation(Operation operation) {
    blocked_since_s = get_monotonic_s();
    auto result = operation();
    blocked_since_s = INFINITY;
    if (!result) {
      const std::string cause = stop.stop_requested() ? "it does not answer" : result.error().message;
      result = make_error(ErrorCode::unavailable, "the connection to buffer node {} failed: {}", url, cause);
    }
    return result;
  }

  // Runs an operation that opens the stream. Its failure makes the node unreachable.
  template <class Request, class Operation>
  Status open(NodeId node_id, const char* method, const Request& request, Operation operation) {
    const http::ClientRequest head{.method = method,
                                   .url = url + kReplicaPath + node::format_recipient_query(node_id),
                                   .headers = {{kRequestHeader, format_json(request)}},
                                   .stop = stop.get_token()};
    stream = FTA_TRY(run_operation([&] { return operation(peers_.client_, head); }).or_else([&](const Error& error) {
      peers_.mark_unreachable(url, error);
    }));
    return {};
  }

  // Returns the node's own error if it has sent one.
  Result<FileRecord> read_outcome() {
    return http::parse_json_response<FileRecord>(
        FTA_TRY(run_operation([&] { return stream->read_response(kMaxResponseBytes); })));
  }

  tl::unexpected<Error> read_refusal() {
    const Result<FileRecord> outcome = read_outcome();
    if (!outcome) return tl::unexpected(outcome.error());
    return make_error(ErrorCode::unavailable, "buffer node {} answered before the end of the request", url);
  }

  const std::string url;
  std::stop_source stop;
  std::atomic<double> blocked_since_s = INFINITY;
  std::unique_ptr<http::Stream> stream;

 private:
  Peers& peers_;
};

class Peers::Sink final : public ReplicaSink {
 public:
  Sink(Peers& peers, const std::string& url) : connection_(peers, url) {}

  Status open(NodeId node_id, const SinkRequest& request) {
    FTA_TRY(connection_.open(node_id, "PUT", request, [&](const http::Client& client, const http::ClientRequest& head) {
      return client.open_upload(head, request.size);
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
    return connection_.read_outcome();
  }

 private:
  template <class Operation>
  Status send(Operation operation) {
    if (connection_.run_operation(operation)) return {};
    connection_.stream->set_io_timeout(kBlockedBeforeProbeS);
    return connection_.read_refusal();
  }

  Connection connection_;
  bool has_ended_input_ = false;
};

class Peers::Reader final : public ReplicaReader {
 public:
  Reader(Peers& peers, const std::string& url, int64_t length)
      : connection_(peers, url),
        buffer_bytes_(std::min(length, kBlockBytes)),
        buffer_(std::make_unique_for_overwrite<char[]>(buffer_bytes_)) {}

  Status open(NodeId node_id, const ReadRequest& request) {
    FTA_TRY(connection_.open(node_id, "GET", request, std::mem_fn(&http::Client::open_download)));
    if (connection_.stream->get_head().is_success()) return {};
    return connection_.read_refusal();
  }

  Result<std::string_view> read() override {
    const size_t byte_count = FTA_TRY(connection_.run_operation([&] {
      return connection_.stream->read({buffer_.get(), buffer_bytes_});
    }));
    return std::string_view(buffer_.get(), byte_count);
  }

 private:
  Connection connection_;
  const size_t buffer_bytes_;
  const std::unique_ptr<char[]> buffer_;
};

Peers::Peers(const http::Client& client, http::ClientOptions probe_options, double probe_timeout_s,
             UrlPredicate is_member)
    : client_(client),
      probe_client_(set_timeouts(std::move(probe_options), probe_timeout_s)),
      is_member_(std::move(is_member)),
      prober_(run_periodically(kProbeIntervalS, [this](const std::stop_token&) { probe_nodes(); })) {}

Result<std::unique_ptr<ReplicaSink>> Peers::open_sink(NodeId node_id, const std::string& url,
                                                      const SinkRequest& request) {
  auto sink = std::make_unique<Sink>(*this, url);
  FTA_TRY(sink->open(node_id, request));
  return sink;
}

Result<std::unique_ptr<ReplicaReader>> Peers::open_reader(NodeId node_id, const std::string& url,
                                                          const ReadRequest& request) {
  auto reader = std::make_unique<Reader>(*this, url, request.length);
  FTA_TRY(reader->open(node_id, request));
  return reader;
}

bool Peers::is_reachable(const std::string& url) const {
  const std::lock_guard lock(mutex_);
  return !unreachable_urls_.contains(url);
}

void Peers::wait_until_reachable(const std::vector<std::string>& urls, double timeout_s) const {
  std::unique_lock lock(mutex_);
  probed_.wait_for(lock, Seconds(timeout_s), [&] {
    return std::ranges::none_of(urls, [&](const std::string& url) { return unreachable_urls_.contains(url); });
  });
}

void Peers::mark_unreachable(const std::string& url, const Error& error) {
  const std::lock_guard lock(mutex_);
  if (unreachable_urls_.insert(url).second) spdlog::warn("buffer node {} is unreachable: {}", url, error.message);
}

void Peers::probe_nodes() {
  const ProgressWatch watch("the probe of the peers");
  FTA_FAULT_POINT("peers.before_probe");
  std::set<std::string> unresponsive_urls;
  for (auto& [url, probe] : probes_) {
    if (probe.wait_for(Seconds(0)) != std::future_status::ready) continue;
    if (const Result<http::Response> response = probe.get()) {
      const std::lock_guard lock(mutex_);
      unreachable_urls_.erase(url);
    } else {
      mark_unreachable(url, response.error());
      unresponsive_urls.insert(url);
    }
  }
  std::erase_if(probes_, [](const auto& probe) { return !probe.second.valid(); });

  std::unique_lock lock(mutex_);
  std::erase_if(unreachable_urls_, std::not_fn(is_member_));
  probed_.notify_all();
  std::set<std::string> urls = unreachable_urls_;
  for (Connection* connection : connections_) {
    if (connection->blocked_since_s > get_monotonic_s() - kBlockedBeforeProbeS) continue;
    urls.insert(connection->url);
    if (unresponsive_urls.contains(connection->url)) connection->stop.request_stop();
  }
  lock.unlock();
  for (const std::string& url : urls) {
    if (probes_.contains(url)) continue;
    probes_[url] =
        std::async(std::launch::async, [this, url] { return probe_client_.send({.url = url + "/healthz"}); });
  }
}

}  // namespace fta::buffer
