#include "buffer/prober.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "buffer/transfer_check.h"
#include "common/fault_point.h"
#include "common/progress.h"
#include "common/random.h"

namespace fta::buffer {
namespace {

constexpr double kTickIntervalS = 0.1;
constexpr double kBlockedBeforeProbeS = 0.2;
// A probe right after a late answer would reach a node that runs intermittently while it still runs.
constexpr double kMinProbeIntervalS = 0.2;
constexpr double kMeanRoutineIntervalS = 1;
constexpr double kLateResponseS = 0.05;      // The next probe follows after kMinProbeIntervalS.
constexpr size_t kReportedResponseRank = 2;  // The third longest sample, so that a single pause does not count.
constexpr double kMinReportedWaitS = 0.1;
constexpr double kIdlePeerLifetimeS = 10;
// For a node that has been answering late, the timeout grows to this multiple of that time, within the other factor.
constexpr double kResponseTimeoutFactor = 10;
constexpr double kMaxTimeoutGrowth = 4;

}  // namespace

Status check_connect_fault([[maybe_unused]] const std::string& url) {
  if (!FTA_INJECT_ERROR(("peers.connect_error." + url.substr(url.rfind(':') + 1)).c_str())) return {};
  return make_error(ErrorCode::unavailable, "injected connect error");
}

Prober::StreamWatch::StreamWatch(Prober& prober, const std::string& url, AbandonCheck should_abandon)
    : prober_(prober), should_abandon_(std::move(should_abandon)) {
  const std::lock_guard lock(prober_.mutex_);
  peer_ = &prober_.peers_[url];
  peer_->watches.insert(this);
  prober_.peer_added_.notify_one();
}

Prober::StreamWatch::~StreamWatch() {
  const std::lock_guard lock(prober_.mutex_);
  peer_->watches.erase(this);
}

bool Prober::StreamWatch::is_blocked() const { return blocked_since_s_ < get_monotonic_s() - kBlockedBeforeProbeS; }

Prober::Prober(const http::Client& client, ProberOptions options)
    : client_(client),
      options_(std::move(options)),
      thread_(run_periodically(kTickIntervalS, [this](const std::stop_token& stop) {
        wait_for_peers(stop);
        start_due_probes();
      })) {}

void Prober::wait_for_peers(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  peer_added_.wait(lock, stop, [&] { return options_.list_observed_nodes || !peers_.empty(); });
}

bool Prober::is_unreachable(const std::string& url) const {
  const auto found = peers_.find(url);
  return found != peers_.end() && found->second.is_unreachable;
}

bool Prober::is_reachable(const std::string& url) const {
  const std::lock_guard lock(mutex_);
  return !is_unreachable(url);
}

void Prober::wait_until_reachable(const std::vector<std::string>& urls, double timeout_s) const {
  std::unique_lock lock(mutex_);
  const ExpectedWait wait;
  probed_.wait_for(lock, Seconds(timeout_s),
                   [&] { return std::ranges::none_of(urls, std::bind_front(&Prober::is_unreachable, this)); });
}

void Prober::set_unreachable(const std::string& url, Peer& peer, const Error& error) {
  if (!std::exchange(peer.is_unreachable, true)) spdlog::warn("buffer node {} is unreachable: {}", url, error.message);
}

void Prober::mark_unreachable(const std::string& url, const Error& error) {
  const std::lock_guard lock(mutex_);
  set_unreachable(url, peers_[url], error);
  peer_added_.notify_one();
}

void Prober::request_probe(const std::string& url) {
  const std::lock_guard lock(mutex_);
  peers_[url].is_probe_requested = true;
  peer_added_.notify_one();
}

std::vector<NodeMeasures> Prober::list_reference_measures() const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeMeasures> references;
  for (const auto& [url, peer] : peers_) {
    if (peer.is_observed && peer.measures) references.push_back(*peer.measures);
  }
  return references;
}

void Prober::start_due_probes() {
  const ProgressWatch progress("the probe of the peers");
  FTA_FAULT_POINT("peers.before_probe");
  const std::lock_guard lock(mutex_);
  update_observed_nodes();
  for (auto& [url, peer] : peers_) {
    for (StreamWatch* watch : peer.watches) {
      if (watch->stop_.stop_requested() || !watch->should_abandon_ || !watch->should_abandon_()) continue;
      watch->is_abandoned_ = true;
      watch->stop_.request_stop();
    }
    if (peer.is_unreachable && !options_.is_member(url)) peer.is_unreachable = false;
    if (!is_probe_due(peer)) continue;
    peer.is_probing = true;
    tasks_.start_task(
        std::bind_front(&Prober::send_probe, this, url, take_probe_request(peer), compute_probe_timeout(peer)));
  }
  std::erase_if(peers_, [cutoff_s = get_monotonic_s() - kIdlePeerLifetimeS](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.watches.empty() && !peer.is_unreachable && !peer.is_observed && !peer.is_probing && !peer.is_testing &&
           peer.probed_at_s < cutoff_s;
  });
  probed_.notify_all();
}

void Prober::update_observed_nodes() {
  if (!options_.list_observed_nodes || get_monotonic_s() < observed_nodes_at_s_ + kMeanRoutineIntervalS) return;
  observed_nodes_at_s_ = get_monotonic_s();
  for (auto& [url, peer] : peers_) peer.is_observed = false;
  for (const ObservedNode& node : options_.list_observed_nodes()) {
    Peer& peer = peers_[node.url];
    peer.is_observed = true;
    peer.is_slow = node.is_slow;
  }
}

bool Prober::is_probe_due(const Peer& peer) {
  if (peer.is_probing) return false;
  if (peer.is_unreachable || peer.is_probe_requested || peer.test_bytes_per_s) return true;
  const double now_s = get_monotonic_s();
  if (now_s < peer.probed_at_s + kMinProbeIntervalS) return false;
  return (peer.is_observed && now_s >= peer.routine_probe_at_s) ||
         peer.waits.get_totals().wait_s >= peer.reported_wait_s + kMinReportedWaitS ||
         std::ranges::any_of(peer.watches, &StreamWatch::is_blocked);
}

ProbeRequest Prober::take_probe_request(Peer& peer) const {
  const double wait_s = peer.waits.get_totals().wait_s;
  ProbeRequest request{.sender_id = options_.sender_id,
                       .wait_s = wait_s - std::exchange(peer.reported_wait_s, wait_s),
                       .test_bytes_per_s = std::exchange(peer.test_bytes_per_s, std::nullopt),
                       .control = std::exchange(peer.control, std::nullopt)};
  if (peer.is_observed) {
    auto responses_s = peer.responses_s;
    std::ranges::sort(responses_s, std::greater());
    request.response_s = responses_s[kReportedResponseRank];
  }
  return request;
}

double Prober::compute_probe_timeout(const Peer& peer) const {
  if (peer.is_unreachable) return options_.timeout_s;
  return std::clamp(kResponseTimeoutFactor * std::ranges::max(peer.responses_s), options_.timeout_s,
                    kMaxTimeoutGrowth * options_.timeout_s);
}

void Prober::send_probe(const std::string& url, const ProbeRequest& request, double timeout_s) {
  const double started_at_s = get_monotonic_s();
  const Result<http::Response> response = check_connect_fault(url).and_then([&] {
    return client_.send({.method = "PUT",
                         .url = url + kProbePath,
                         .body = format_json(request),
                         .io_timeout_s = timeout_s,
                         .stop = shutdown_.get_token()});
  });
  const double now_s = get_monotonic_s();
  const Result<ProbeAnswer> answer = response.and_then(http::parse_json_response<ProbeAnswer>);

  const std::lock_guard lock(mutex_);
  Peer& peer = peers_.at(url);
  peer.is_probing = false;
  peer.probed_at_s = now_s;
  std::shift_right(peer.responses_s.begin(), peer.responses_s.end(), 1);
  peer.responses_s.front() = now_s - started_at_s;
  // Random, or the probes could keep hitting the active phase of a node that stalls periodically.
  peer.routine_probe_at_s =
      peer.responses_s.front() > kLateResponseS ? now_s : now_s + kMeanRoutineIntervalS * (0.5 + draw_fraction());
  peer.measures = answer ? std::optional(answer->measures) : std::nullopt;
  if (answer && answer->requested_test != TransferTest::none && !std::exchange(peer.is_testing, true)) {
    tasks_.start_task(std::bind_front(&Prober::test_transfers, this, url, answer->requested_test));
  }
  const bool is_requested = std::exchange(peer.is_probe_requested, false);
  const bool is_disk_hung = answer && answer->is_disk_hung;
  if (response && !is_disk_hung) {
    peer.is_unreachable = false;
    probed_.notify_all();
  } else if (is_disk_hung || peer.received_at_s < started_at_s + timeout_s / 2) {
    const Error error = response ? Error{ErrorCode::unavailable, "its disk hangs"} : response.error();
    if (is_requested) set_unreachable(url, peer, error);
    for (StreamWatch* watch : peer.watches) {
      if (!watch->is_blocked()) continue;
      set_unreachable(url, peer, error);
      watch->stop_.request_stop();
    }
  }
}

// The two tests run at the same time, so that whatever slows this process, or all nodes, slows both.
void Prober::test_transfers(const std::string& url, TransferTest test) {
  std::unique_lock lock(mutex_);
  const auto control_peer = std::ranges::find_if(peers_, [&](const auto& entry) {
    return entry.first != url && entry.second.is_observed && !entry.second.is_slow && entry.second.measures;
  });
  std::optional<TransferRates> control;
  std::future<double> control_test;
  if (test == TransferTest::with_control) {
    if (control_peer == peers_.end()) {
      peers_.at(url).is_testing = false;
      return;
    }
    control = {.traffic_bytes_per_s = control_peer->second.measures.value_or(NodeMeasures{}).traffic_bytes_per_s};
    control_test = std::async(std::launch::async, run_transfer_test, std::cref(client_), control_peer->first);
  }
  lock.unlock();
  const double test_bytes_per_s = run_transfer_test(client_, url);
  if (control) control->test_bytes_per_s = control_test.get();
  spdlog::debug("transfer test of {}: {:.0f} MB/s, control {}", url, test_bytes_per_s / 1e6, format_json(control));
  lock.lock();
  Peer& peer = peers_.at(url);
  peer.is_testing = false;
  peer.test_bytes_per_s = test_bytes_per_s;
  peer.control = control;
}

}  // namespace fta::buffer
