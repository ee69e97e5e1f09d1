#include "buffer/slowness.h"

#include <algorithm>
#include <functional>

namespace fta::buffer {
namespace {

constexpr double kWindowS = 2;
constexpr size_t kMinOpinionCount = 2;  // Of observers, and of references. One alone may be the faulty party.
constexpr double kObservationLifetimeS = 4;

constexpr double kLatencyFactor = 5;
constexpr double kLatencyRecoveryS = 5;
constexpr double kMinStalledFraction = 0.1;
// Latency that comes with this much more CPU time than the references use is the result of load.
constexpr double kBusyCpuFactor = 2;
constexpr double kBusyCpuMarginCores = 0.1;
constexpr double kMinBusyTrafficFraction = 0.2;  // Of sufficient_bytes_per_s.
constexpr double kResponseMemoryS = 12;          // How long observers still report the late answers of a busy link.

constexpr double kSaturatedFraction = 0.8;  // Of the time, in which some transfer waits for this node.
constexpr double kTestRateFactor = 2;
constexpr double kCapacityFactor = 4;
constexpr double kRecoveredCapacityFactor = 3;
constexpr int kRequiredFailedTestCount = 2;
constexpr double kTestIntervalS = 5;  // While the node is slow, and after a request that brought no result.
constexpr double kControlLifetimeS = 60;
constexpr double kMinPassLifetimeS = 20;
constexpr double kMaxPassLifetimeS = 300;

// The upper median of the references that have the measure.
template <class Measure>
std::optional<double> compute_median(std::span<const NodeMeasures> references, const Measure& measure) {
  std::vector<double> values;
  for (const NodeMeasures& reference : references) {
    if (const std::optional<double> value = std::invoke(measure, reference)) values.push_back(*value);
  }
  if (values.size() < kMinOpinionCount) return std::nullopt;
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// Between processes that stall, a delay depends on whose stalls happen to overlap, and says nothing about either.
bool are_references_stalled(std::span<const NodeMeasures> references) {
  return 2 * std::ranges::count_if(
                 references,
                 [](const NodeMeasures& reference) { return reference.stalled_fraction > kMinStalledFraction; }) >
         std::ssize(references);
}

// The load on the resource that `cause` names. Drives and clients on the node's machine share its link.
double get_traffic(Slowness cause, const NodeMeasures& measures) {
  return std::max(measures.traffic_bytes_per_s, cause == Slowness::network ? measures.network_bytes_per_s : 0);
}

// Not the sum, because bonds, VLANs and tunnels count a byte on several interfaces.
int64_t get_largest_increase(const std::vector<int64_t>& earlier, const std::vector<int64_t>& later) {
  int64_t increase = 0;
  for (size_t index = 0; index < later.size() && earlier.size() == later.size(); ++index) {
    increase = std::max(increase, later[index] - earlier[index]);
  }
  return increase;
}

// A busy node gives a test only a share, but its traffic shows what it can do.
double get_capacity(const TransferRates& rates) { return std::max(rates.test_bytes_per_s, rates.traffic_bytes_per_s); }

}  // namespace

ProbeAnswer SlownessDetector::answer_probe(const ProbeRequest& probe, double now_s) {
  peer_wait_s_ += probe.wait_s;
  if (probe.test_bytes_per_s && test_due_at_s_) apply_test_result(probe, now_s);
  if (!probe.response_s) return {measures_};
  observations_[probe.sender_id] = {*probe.response_s, now_s};
  if (!test_due_at_s_ || now_s < *test_due_at_s_) return {measures_};
  test_due_at_s_ = now_s + kTestIntervalS;
  // The periodic tests of a slow node must not keep a healthy one busy.
  const bool has_control = transfer_verdict_.cause != Slowness::none && now_s < control_at_s_ + kControlLifetimeS;
  return {measures_, has_control ? TransferTest::alone : TransferTest::with_control};
}

void SlownessDetector::update_verdict(const NodeTotals& totals, std::span<const NodeMeasures> references,
                                      double now_s) {
  samples_.push_back({totals, peer_wait_s_, now_s});
  while (samples_.size() > 1 && samples_[1].taken_at_s <= now_s - kWindowS) samples_.pop_front();
  const Sample& first = samples_.front();
  const double window_s = now_s - first.taken_at_s;
  if (window_s < kWindowS) return;

  measures_ = {
      .traffic_bytes_per_s = static_cast<double>(totals.traffic_bytes - first.totals.traffic_bytes) / window_s,
      .network_bytes_per_s =
          static_cast<double>(get_largest_increase(first.totals.interface_bytes, totals.interface_bytes)) / window_s,
      .cpu_cores = (totals.cpu_s - first.totals.cpu_s) / window_s,
      .stalled_fraction = (totals.stalled_s - first.totals.stalled_s) / window_s};
  if (totals.sync_s > first.totals.sync_s) {
    measures_.sync_s = (totals.sync_s - first.totals.sync_s) /
                       std::max(static_cast<double>(totals.sync_count - first.totals.sync_count), 1.0);
  }
  std::erase_if(observations_,
                [&](const auto& entry) { return entry.second.received_at_s < now_s - kObservationLifetimeS; });
  if (observations_.size() >= kMinOpinionCount) {
    const auto get_response_s = [](const auto& entry) { return entry.second.response_s; };
    measures_.response_s = get_response_s(*std::ranges::min_element(observations_, {}, get_response_s));
  }

  if (has_much_traffic(Slowness::network)) link_busy_until_s_ = now_s + kResponseMemoryS;
  const bool is_stalled = measures_.stalled_fraction > kMinStalledFraction;
  update_symptom(response_, is_stalled ? Slowness::process : Slowness::network, references, now_s);
  update_symptom(sync_, is_stalled ? Slowness::process : Slowness::disk, references, now_s);

  // Waits alone prove nothing: the link of the waiting node can be the slow one. They only start the tests.
  const bool is_disk_saturated = totals.disk_wait_s - first.totals.disk_wait_s > kSaturatedFraction * window_s;
  const bool is_saturated = is_disk_saturated || peer_wait_s_ - first.peer_wait_s > kSaturatedFraction * window_s;
  const Slowness cause = is_stalled ? Slowness::process : is_disk_saturated ? Slowness::disk : Slowness::network;
  if (!test_due_at_s_ && is_saturated && !are_references_stalled(references) &&
      get_traffic(cause, measures_) < get_suspicious_rate(now_s)) {
    test_due_at_s_ = now_s;
    suspected_cause_ = cause;
  }
}

const Verdict& SlownessDetector::get_verdict() const {
  const std::array verdicts = {&transfer_verdict_, &response_.verdict, &sync_.verdict};
  return **std::ranges::max_element(verdicts, {}, &Verdict::cause);
}

void SlownessDetector::update_symptom(LatencySymptom& symptom, Slowness cause, std::span<const NodeMeasures> references,
                                      double now_s) const {
  const double latency_s = (measures_.*symptom.measure).value_or(0);
  const std::optional<double> reference_s = compute_median(references, symptom.measure);
  const double limit_s = std::max(symptom.min_latency_s, kLatencyFactor * reference_s.value_or(0));
  const bool has_verdict = symptom.verdict.cause != Slowness::none;
  if (has_verdict ? latency_s > limit_s / 2
                  : latency_s > limit_s && reference_s && !is_busy(cause, references, now_s) &&
                        !are_references_stalled(references)) {
    symptom.first_seen_at_s = symptom.first_seen_at_s.value_or(now_s);
    symptom.last_seen_at_s = now_s;
    if (has_verdict || now_s < *symptom.first_seen_at_s + symptom.persistence_s) return;
    symptom.verdict = {cause, fmt::format("{} takes {:.0f} ms, and {:.0f} ms on other nodes", symptom.subject,
                                          1e3 * latency_s, 1e3 * reference_s.value_or(0))};
  } else {
    symptom.first_seen_at_s.reset();
    if (now_s > symptom.last_seen_at_s + kLatencyRecoveryS) symptom.verdict = {};
  }
}

// A link or a disk that carries much traffic has long queues. Only a transfer test can tell whether it is also slow.
bool SlownessDetector::is_busy(Slowness cause, std::span<const NodeMeasures> references, double now_s) const {
  const double reference_cores = compute_median(references, &NodeMeasures::cpu_cores).value_or(0);
  if (measures_.cpu_cores > kBusyCpuFactor * reference_cores + kBusyCpuMarginCores) return true;
  if (cause == Slowness::network) return now_s < link_busy_until_s_;
  return cause == Slowness::disk && has_much_traffic(cause);
}

bool SlownessDetector::has_much_traffic(Slowness cause) const {
  return get_traffic(cause, measures_) > kMinBusyTrafficFraction * sufficient_bytes_per_s_;
}

// After a passed test, another one is worth its cost only if the traffic has halved, or is low enough for a failure.
double SlownessDetector::get_suspicious_rate(double now_s) const {
  if (!passed_at_s_ || now_s > *passed_at_s_ + kMaxPassLifetimeS) return sufficient_bytes_per_s_;
  const bool is_recent = now_s < *passed_at_s_ + kMinPassLifetimeS;
  return std::min(sufficient_bytes_per_s_,
                  is_recent ? passed_traffic_bytes_per_s_ / 2 : get_capacity(control_) / kCapacityFactor);
}

void SlownessDetector::apply_test_result(const ProbeRequest& probe, double now_s) {
  if (probe.control) {
    control_ = *probe.control;
    control_at_s_ = now_s;
  }
  const TransferRates rates{probe.test_bytes_per_s.value_or(0), get_traffic(suspected_cause_, measures_)};
  const bool has_verdict = transfer_verdict_.cause != Slowness::none;
  const double min_capacity = get_capacity(control_) / (has_verdict ? kRecoveredCapacityFactor : kCapacityFactor);
  if (get_capacity(rates) >= std::min(min_capacity, sufficient_bytes_per_s_) ||
      rates.test_bytes_per_s >= control_.test_bytes_per_s / kTestRateFactor) {
    transfer_verdict_ = {};
    test_due_at_s_.reset();
    failed_test_count_ = 0;
    // A node that has just recovered is tested again at the first suspicion.
    passed_at_s_ = has_verdict ? std::nullopt : std::optional(now_s);
    passed_traffic_bytes_per_s_ = rates.traffic_bytes_per_s;
  } else if (++failed_test_count_ < kRequiredFailedTestCount) {
    test_due_at_s_ = now_s;
  } else if (!has_verdict) {
    transfer_verdict_ = {suspected_cause_, fmt::format("it moves at most {:.0f} MB/s, and another node {:.0f} MB/s",
                                                       get_capacity(rates) / 1e6, get_capacity(control_) / 1e6)};
  }
}

}  // namespace fta::buffer
