#include "catalog_member/verifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "catalog_member/copy_origin.h"
#include "catalog_member/transaction_statuses.h"
#include "common/clock.h"

namespace fta::catalog_member {
namespace {

constexpr double kUnverifiedPollIntervalS = 0.1;
constexpr double kVerifiedPollIntervalS = 1;
constexpr double kFreezeIntervalS = 2;
constexpr double kScrubIntervalS = 0.5;
constexpr double kMinRepeatDelayS = 3;  // After a pass with a verdict. It is at least as long as that pass was.
constexpr int kMaxMissedPollCount = 2;  // Then a member is no longer used as a witness.
constexpr int kAlarmFailureCount = 10;
constexpr PassOptions kPeriodicPass{.thread_count = 1, .duty_cycle = 0.05};
constexpr PassOptions kUrgentPass{.thread_count = 2};

}  // namespace

Verifier::Verifier(VerifierOptions options)
    : options_(std::move(options)),
      publisher_(options_.get_members().at(options_.name)),
      freezer_(options_.get_members().at(options_.name)) {
  watch_thread_ = std::jthread([this](const std::stop_token& stop) {
    do {
      watch_peers();
    } while (sleep_for(get_state().is_verified ? kVerifiedPollIntervalS : kUnverifiedPollIntervalS, stop));
  });
  pass_thread_ = run_periodically(kUnverifiedPollIntervalS, [this](const auto& stop) { verify_if_due(stop); });
  freeze_thread_ = run_periodically(kFreezeIntervalS, [this](const auto& stop) { freeze_system_tables(stop); });
  scrub_thread_ = run_periodically(kScrubIntervalS, [this](const auto& stop) { scrub_xact_files(stop); });
}

VerificationState Verifier::get_state() const {
  const std::lock_guard lock(mutex_);
  // After a clone or a rewind, state_ describes the previous copy until plan_pass has adopted the new one.
  if (!is_origin_known_) {
    return {state_.copy_status == CopyStatus::absent ? CopyStatus::absent : CopyStatus::behind};
  }
  VerificationState state = state_;
  state.is_verified = verified_at_s_ && state.damage.empty();
  if (state.is_verified) state.verified_age_s = get_monotonic_s() - *verified_at_s_;
  return state;
}

bool Verifier::is_copy_damaged() const {
  const std::lock_guard lock(mutex_);
  if (state_.damage.empty()) return false;
  if (is_origin_known_) return true;
  const CopyOrigin record = read_copy_origin(options_.data_directory);
  return record.owner.empty() && !record.origin.empty();
}

void Verifier::set_situation(CopyStatus copy_status, bool is_primary, bool has_primary) {
  const std::lock_guard lock(mutex_);
  if (copy_status != CopyStatus::comparable) periodic_pass_stop_.request_stop();
  state_.copy_status = copy_status;
  state_.is_primary = is_primary;
  has_primary_ = has_primary;
  if (!has_primary) return;
  ignores_absent_members_ = false;
  trusted_until_s_ = std::min(trusted_until_s_, get_monotonic_s());
}

void Verifier::record_copy_number(int64_t copy_number) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(copy_number_, copy_number) == copy_number) return;
  is_origin_known_ = false;
  verified_at_s_.reset();
  trusted_until_s_ = 0;
  state_.copy_status = CopyStatus::absent;
}

void Verifier::request_pass() {
  const std::lock_guard lock(mutex_);
  is_pass_requested_ = true;
  periodic_pass_stop_.request_stop();
}

void Verifier::record_damage(const std::string& damage, const Difference& difference) {
  const std::lock_guard lock(mutex_);
  periodic_pass_at_s_ = get_monotonic_s() + options_.interval_s;
  damaged_at_s_ = get_monotonic_s();
  if (!state_.damage.empty()) return;
  state_.damage = damage;
  damage_difference_ = difference;
  state_.dispute.clear();
  state_.differing_members.clear();
  spdlog::error("{}", describe_finding(state_));
}

void Verifier::trust_member(const std::string& name) {
  std::unique_lock lock(mutex_);
  if (name == options_.name) {
    spdlog::warn("an operator has declared this copy of the catalog correct");
    needs_witness_ = false;
    if (const Status status = save_origin(false); !status) spdlog::warn("{}", status.error().message);
    verified_at_s_ = get_monotonic_s();
    trusted_until_s_ = std::numeric_limits<double>::infinity();
    state_.damage.clear();
    state_.dispute.clear();
    disputed_ids_ = {};
  } else if (std::ranges::count(state_.differing_members, name) > 0) {
    lock.unlock();
    record_damage(fmt::format("it differs from {}, which an operator has declared correct", name));
  }
}

void Verifier::ignore_absent_members() {
  const std::lock_guard lock(mutex_);
  ignores_absent_members_ = true;
}

void Verifier::set_tls_alarm(std::string alarm) {
  const std::lock_guard lock(mutex_);
  state_.tls_alarm = std::move(alarm);
}

void Verifier::watch_peers() {
  PeerStates states = options_.get_peer_states();
  const VerificationState own = states[options_.name] = get_state();
  for (const auto& [name, state] : states) {
    if (std::ranges::count(state.differing_members, options_.name) > 0) request_pass();
  }
  std::unique_lock lock(mutex_);
  peer_states_ = states;
  for (const auto& [name, parameters] : options_.get_members()) {
    missed_poll_counts_[name] = states.contains(name) ? 0 : missed_poll_counts_[name] + 1;
  }
  const DisputedIds disputed_ids = disputed_ids_;
  lock.unlock();
  if (!own.is_primary) {
    publisher_.reset();
  } else if (const Status status = publisher_.publish_findings(states, disputed_ids); !status) {
    spdlog::warn("the results of verification are not in the catalog yet: {}", status.error().message);
  }
}

void Verifier::scrub_xact_files(const std::stop_token& stop) {
  if (const VerificationState own = get_state(); own.copy_status != CopyStatus::comparable || !own.damage.empty()) {
    return;
  }
  if (!scrub_session_) scrub_session_.emplace(options_.get_members().at(options_.name), stop);
  if (const Status status = read_xact_files(*scrub_session_); !status) {
    spdlog::debug("pg_xact was not read: {}", status.error().message);
  }
}

// A vacuum on a damaged primary would remove the hidden rows from the standbys too.
void Verifier::freeze_system_tables(const std::stop_token& stop) {
  if (const VerificationState own = get_state(); !own.is_primary || !own.is_verified) {
    freezer_.reset();
  } else if (const Status status = freezer_.freeze_changed_tables(stop); !status) {
    spdlog::info("the system tables are not frozen yet: {}", status.error().message);
  }
}

std::optional<PassPlan> Verifier::plan_pass() {
  const std::lock_guard lock(mutex_);
  if (state_.copy_status != CopyStatus::comparable) return {};
  CopyOrigin record = read_copy_origin(options_.data_directory);
  if (record.owner != options_.name) {
    const bool is_rewound = record.owner.empty();  // A rewind keeps most pages, so a verdict of damage still holds.
    if (!is_rewound) replaced_difference_ = state_.damage.empty() ? Difference() : damage_difference_;
    state_ = {
        .copy_status = state_.copy_status, .is_primary = state_.is_primary, .damage = is_rewound ? state_.damage : ""};
    verified_at_s_.reset();
    disputed_ids_ = {};
    earliest_pass_at_s_ = 0;
    record = {.owner = options_.name,
              .origin = record.origin.empty() ? options_.name : record.origin,
              .had_source_witness = record.has_witness};
    if (!write_copy_origin(options_.data_directory, record)) return {};
  }
  state_.origin = record.origin;
  state_.had_source_witness = record.had_source_witness;
  is_origin_known_ = true;
  PassPlan plan{options_.name,           state_.origin, options_.get_members(), peer_states_,
                ignores_absent_members_, has_primary_,  has_shared_damage_};
  // A damaged copy that cannot be replaced yet keeps its periodic passes, because a repair on the primary can heal it.
  const bool is_urgent =
      state_.damage.empty() && (is_pass_requested_ || !verified_at_s_ || !state_.dispute.empty() ||
                                ((needs_witness_ || state_.origin != options_.name) && can_confirm_independence(plan)));
  if (get_monotonic_s() < (is_urgent ? earliest_pass_at_s_ : periodic_pass_at_s_)) return {};

  plan.options = is_urgent ? kUrgentPass : kPeriodicPass;
  if (!has_primary_ && is_urgent) plan.options.thread_count = static_cast<int>(std::thread::hardware_concurrency());
  if (is_urgent && !is_pass_requested_ && !can_reach_verdict(plan)) return {};
  is_pass_requested_ = false;
  periodic_pass_stop_ = is_urgent ? std::stop_source(std::nostopstate) : std::stop_source();
  return plan;
}

void Verifier::verify_if_due(const std::stop_token& stop) {
  const double started_at_s = get_monotonic_s();
  std::optional<PassPlan> plan = plan_pass();
  if (!plan) return;
  plan->on_difference = [this](const Comparison& comparison) {
    request_pass();
    const std::lock_guard lock(mutex_);
    disputed_ids_.file_ids.insert(comparison.file_ids.begin(), comparison.file_ids.end());
    disputed_ids_.tape_ids.insert(comparison.tape_ids.begin(), comparison.tape_ids.end());
  };
  plan->is_answering = [this](const std::string& name) {
    const std::lock_guard lock(mutex_);
    return missed_poll_counts_[name] < kMaxMissedPollCount;
  };
  // Only this thread assigns periodic_pass_stop_.
  std::stop_source pass_stop = periodic_pass_stop_.stop_possible() ? periodic_pass_stop_ : std::stop_source();
  const std::stop_callback forward_stop(stop, [&] { pass_stop.request_stop(); });
  const Result<PassOutcome> outcome = options_.run_pass(*plan, pass_stop.get_token());
  if (pass_stop.stop_requested()) return;
  if (!outcome) {
    record_failure(outcome.error());
    sleep_for(kVerifiedPollIntervalS, stop);
  } else if (outcome->verdict == Verdict::damaged && is_repeated_difference(outcome->difference)) {
    record_outcome({.verdict = Verdict::intact, .shared_damage = outcome->reason, .difference = outcome->difference},
                   started_at_s);
  } else if (outcome->verdict == Verdict::damaged && is_trusted_damage(*plan, *outcome, started_at_s)) {
    record_outcome({.verdict = Verdict::undecided}, started_at_s);
  } else if (outcome->verdict == Verdict::damaged) {
    record_damage(outcome->reason, outcome->difference);
  } else {
    record_outcome(*outcome, started_at_s);
  }
}

// Damage that all members share can show different rows on a primary, which trusts a page's all-visible flag. Each
// clone would then be discarded in turn as soon as it led.
bool Verifier::is_repeated_difference(const Difference& difference) const {
  const std::lock_guard lock(mutex_);
  return state_.is_primary && !replaced_difference_.empty() && replaced_difference_ == difference;
}

// A pass without a primary finds the damage again that the operator has accepted, and does not count it as shared.
bool Verifier::is_trusted_damage(const PassPlan& plan, const PassOutcome& outcome, double started_at_s) const {
  const std::lock_guard lock(mutex_);
  return !plan.has_primary && outcome.difference.empty() && started_at_s <= trusted_until_s_;
}

void Verifier::record_failure(const Error& error) {
  spdlog::info("the verification did not finish: {}", error.message);
  const std::lock_guard lock(mutex_);
  is_pass_requested_ = true;
  if (++failed_pass_count_ >= kAlarmFailureCount) state_.warning = "its verification keeps failing: " + error.message;
}

// Precondition: mutex_ is locked.
Status Verifier::save_origin(bool has_witness) {
  if (!is_origin_known_) return {};
  const CopyOrigin record{options_.name, has_witness ? options_.name : state_.origin, has_witness,
                          state_.had_source_witness};
  if (read_copy_origin(options_.data_directory) != record) FTA_TRY(write_copy_origin(options_.data_directory, record));
  state_.origin = record.origin;
  return {};
}

void Verifier::record_outcome(const PassOutcome& outcome, double started_at_s) {
  const std::lock_guard lock(mutex_);
  if (!is_origin_known_ || damaged_at_s_ >= started_at_s) return;
  failed_pass_count_ = 0;
  has_shared_damage_ = !outcome.shared_damage.empty();
  state_.warning =
      outcome.shared_damage.empty() ? "" : "all catalog members share this damage: " + outcome.shared_damage;
  const double duration_s = get_monotonic_s() - started_at_s;
  periodic_pass_at_s_ = get_monotonic_s() + options_.interval_s;
  if (outcome.verdict == Verdict::intact) state_.damage.clear();
  if (outcome.verdict == Verdict::undecided || !state_.damage.empty()) return;
  const bool is_first_verification = !verified_at_s_ && outcome.verdict == Verdict::intact;
  if (!is_first_verification) earliest_pass_at_s_ = get_monotonic_s() + std::max(kMinRepeatDelayS, duration_s);
  state_.differing_members = outcome.differing_members;
  is_pass_requested_ |= !outcome.differing_members.empty() || outcome.is_partial;
  if (outcome.verdict == Verdict::disputed) {
    if (std::exchange(state_.dispute, outcome.reason).empty()) spdlog::error("{}", describe_finding(state_));
    return;
  }
  if (!verified_at_s_ || outcome.is_independent) {
    needs_witness_ = !outcome.is_independent;
    if (const Status status = save_origin(outcome.is_independent); !status) spdlog::warn("{}", status.error().message);
  }
  if (!verified_at_s_) spdlog::info("verified this copy of the catalog in {:.1f} s", duration_s);
  verified_at_s_ = started_at_s;
  state_.dispute.clear();
  if (outcome.shared_damage.empty() || outcome.difference.empty()) disputed_ids_ = {};
}

}  // namespace fta::catalog_member
