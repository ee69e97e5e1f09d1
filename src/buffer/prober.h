// Probes other buffer nodes, to find those that have stopped answering and to let them find that they are slow.
#pragma once

#include <array>
#include <atomic>
#include <cmath>
#include <condition_variable>
#include <set>
#include <vector>

#include "buffer/replica_sink.h"
#include "buffer/slowness.h"
#include "buffer/wait_meter.h"
#include "common/task_pool.h"
#include "http/client.h"

namespace fta::buffer {

// PUT takes a ProbeRequest and returns a ProbeAnswer.
inline constexpr const char* kProbePath = "/api/internal/probe";

// Fails while the fault point peers.connect_error.PORT is armed for the port of `url`.
Status check_connect_fault(const std::string& url);

struct ObservedNode {
  std::string url;
  bool is_slow = false;
};

struct ProberOptions {
  double timeout_s = 0;
  // An unreachable URL is forgotten once this rejects it.
  std::function<bool(const std::string& url)> is_member;
  NodeId sender_id;
  // The nodes to probe even without streams. Null in a process that is not a buffer node.
  std::function<std::vector<ObservedNode>()> list_observed_nodes;
};

// A healthy node can block a stream for a catalog failover, so I/O timeouts are long. Instead, a node that blocks a
// stream is probed. If it does not answer, its streams are cancelled and it is unreachable until it answers again.
// Each probe also tells the node's SlownessDetector what this process has seen. Thread-safe; must outlive its watches.
class Prober {
  struct Peer;

 public:
  // Registers one request with the prober, which can cancel it through get_stop_token().
  class StreamWatch {
   public:
    StreamWatch(Prober& prober, const std::string& url, AbandonCheck should_abandon);
    ~StreamWatch();

    // Runs a blocking operation of the request. With `is_bulk`, its duration counts as a wait for the node.
    template <class Operation>
    auto run_operation(const Operation& operation, bool is_bulk) {
      blocked_since_s_ = get_monotonic_s();
      auto result = is_bulk ? peer_->waits.measure_operation(operation) : operation();
      blocked_since_s_ = INFINITY;
      return result;
    }

    // A node that is sending is reachable, even if a probe is queued behind its data.
    void record_received_data() { peer_->received_at_s = get_monotonic_s(); }

    std::stop_token get_stop_token() const { return stop_.get_token(); }
    // True if the cause of the cancellation was `should_abandon`.
    bool is_abandoned() const { return is_abandoned_; }

   private:
    friend class Prober;

    bool is_blocked() const;

    Prober& prober_;
    const AbandonCheck should_abandon_;
    Peer* peer_;
    std::stop_source stop_;
    std::atomic<double> blocked_since_s_ = INFINITY;
    std::atomic<bool> is_abandoned_ = false;
  };

  Prober(const http::Client& client, ProberOptions options);
  ~Prober() { shutdown_.request_stop(); }

  bool is_reachable(const std::string& url) const;
  void mark_unreachable(const std::string& url, const Error& error);
  // Makes the node unreachable if its next probe fails, even if it blocks no stream.
  void request_probe(const std::string& url);
  // Returns once all `urls` are reachable, or after `timeout_s`.
  void wait_until_reachable(const std::vector<std::string>& urls, double timeout_s) const;

  // Of the observed nodes that have answered recently.
  std::vector<NodeMeasures> list_reference_measures() const;

 private:
  static constexpr size_t kResponseSampleCount = 8;
  static constexpr size_t kMaxConcurrentProbeCount = 1024;

  struct Peer {
    WaitMeter waits;
    std::atomic<double> received_at_s = 0;

    // The other members require mutex_.
    std::set<StreamWatch*> watches;
    bool is_unreachable = false;
    bool is_observed = false;
    bool is_slow = false;
    bool is_probing = false;
    bool is_probe_requested = false;
    bool is_testing = false;
    double probed_at_s = 0;  // The end of the last probe.
    double routine_probe_at_s = 0;
    std::array<double, kResponseSampleCount> responses_s{};  // Newest first.
    double reported_wait_s = 0;
    std::optional<double> test_bytes_per_s;  // Not reported yet, like `control`.
    std::optional<TransferRates> control;
    std::optional<NodeMeasures> measures;  // Empty unless the last probe was answered.
  };

  void wait_for_peers(const std::stop_token& stop);
  void start_due_probes();
  void send_probe(const std::string& url, const ProbeRequest& request, double timeout_s);
  void test_transfers(const std::string& url, TransferTest test);

  // The functions below require mutex_.
  void update_observed_nodes();
  static bool is_probe_due(const Peer& peer);
  ProbeRequest take_probe_request(Peer& peer) const;
  double compute_probe_timeout(const Peer& peer) const;
  static void set_unreachable(const std::string& url, Peer& peer, const Error& error);
  bool is_unreachable(const std::string& url) const;

  const http::Client& client_;
  const ProberOptions options_;
  std::stop_source shutdown_;
  mutable std::mutex mutex_;
  mutable std::condition_variable probed_;
  std::condition_variable_any peer_added_;
  std::map<std::string, Peer> peers_;  // By URL.
  double observed_nodes_at_s_ = 0;
  TaskPool tasks_{kMaxConcurrentProbeCount};
  std::jthread thread_;
};

}  // namespace fta::buffer
