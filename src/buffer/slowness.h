// Decides whether this buffer node is much slower than the others. Every measure is compared with what other nodes
// achieve at the same time, so an overload of all of them makes none slow. Pure: no I/O, no clock, no lock.
// See docs/slow-nodes.md.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/fields.h"
#include "common/ids.h"

namespace fta::buffer {

// The values of BufferReport::slowness. Each cause can produce the symptoms of the earlier ones.
enum class Slowness { none, network, disk, process };

// What a node tells the nodes that probe it, as their reference.
struct NodeMeasures {
  std::optional<double> response_s;  // The lowest that its observers report.
  std::optional<double> sync_s;      // The mean time to make a replica durable.
  double traffic_bytes_per_s = 0;    // Of its replicas, read and written.
  double network_bytes_per_s = 0;    // Of its whole machine, in the busier direction.
  double cpu_cores = 0;
  double stalled_fraction = 0;  // Of the time, in which the process did not run.
  FTA_FIELDS(NodeMeasures, response_s, sync_s, traffic_bytes_per_s, network_bytes_per_s, cpu_cores, stalled_fraction)
};

struct TransferRates {
  double test_bytes_per_s = 0;     // See transfer_check.h.
  double traffic_bytes_per_s = 0;  // Beside the test.
  FTA_FIELDS(TransferRates, test_bytes_per_s, traffic_bytes_per_s)
};

// What a gateway or a tape server has seen of the node that it probes.
struct ProbeRequest {
  NodeId sender_id;
  std::optional<double> response_s;        // Only from an observer: a buffer node that probes this one regularly.
  double wait_s = 0;                       // Of the sender's large transfers, since its last probe.
  std::optional<double> test_bytes_per_s;  // The result of a requested test,
  std::optional<TransferRates> control;    // and that of another node at the same time.
  FTA_FIELDS(ProbeRequest, sender_id, response_s, wait_s, test_bytes_per_s, control)
};

BOOST_DEFINE_ENUM_CLASS(TransferTest, none, alone, with_control)

struct ProbeAnswer {
  NodeMeasures measures;
  TransferTest requested_test = TransferTest::none;
  bool is_disk_hung = false;  // The prober treats the node like one that does not answer.
  FTA_FIELDS(ProbeAnswer, measures, requested_test, is_disk_hung)
};

// The node's own totals since its start.
struct NodeTotals {
  int64_t traffic_bytes = 0;
  std::vector<int64_t> interface_bytes;  // One for each direction of each network interface of the machine.
  double disk_wait_s = 0;                // Of large transfers.
  double sync_s = 0;
  int64_t sync_count = 0;
  double cpu_s = 0;
  double stalled_s = 0;  // By how much its timers were late.
};

struct Verdict {
  Slowness cause = Slowness::none;
  std::string evidence;
};

class SlownessDetector {
 public:
  // A node that moves `sufficient_bytes_per_s` is not slow by its transfers, however fast the others are.
  explicit SlownessDetector(double sufficient_bytes_per_s) : sufficient_bytes_per_s_(sufficient_bytes_per_s) {}

  ProbeAnswer answer_probe(const ProbeRequest& probe, double now_s);

  // Call about twice a second. `references` are the current measures of other buffer nodes.
  void update_verdict(const NodeTotals& totals, std::span<const NodeMeasures> references, double now_s);

  const Verdict& get_verdict() const;

  // A node that is avoided stores no replicas, so it must sync test writes to show that its disk has recovered.
  bool needs_test_sync() const { return sync_.verdict.cause != Slowness::none; }

 private:
  // A latency that must stay far above the references for persistence_s.
  struct LatencySymptom {
    const char* subject;
    std::optional<double> NodeMeasures::*measure;
    double min_latency_s;
    double persistence_s;
    std::optional<double> first_seen_at_s;
    double last_seen_at_s = 0;
    Verdict verdict;
  };

  struct Observation {
    double response_s = 0;
    double received_at_s = 0;
  };

  struct Sample {
    NodeTotals totals;
    double peer_wait_s = 0;
    double taken_at_s = 0;
  };

  void update_symptom(LatencySymptom& symptom, Slowness cause, std::span<const NodeMeasures> references,
                      double now_s) const;
  bool is_busy(Slowness cause, std::span<const NodeMeasures> references, double now_s) const;
  bool has_much_traffic(Slowness cause) const;
  double get_suspicious_rate(double now_s) const;
  void apply_test_result(const ProbeRequest& probe, double now_s);

  const double sufficient_bytes_per_s_;
  std::map<NodeId, Observation> observations_;
  double peer_wait_s_ = 0;
  std::deque<Sample> samples_;
  NodeMeasures measures_;
  double link_busy_until_s_ = 0;

  LatencySymptom response_{"an answer", &NodeMeasures::response_s, 0.05, 1.5};
  // Longer than the window of the samples, so that one slow sync is not enough.
  LatencySymptom sync_{"a sync", &NodeMeasures::sync_s, 0.1, 4};

  Verdict transfer_verdict_;
  Slowness suspected_cause_ = Slowness::none;
  std::optional<double> test_due_at_s_;
  int failed_test_count_ = 0;  // In a row.
  TransferRates control_;
  double control_at_s_ = 0;
  std::optional<double> passed_at_s_;
  double passed_traffic_bytes_per_s_ = 0;
};

}  // namespace fta::buffer
