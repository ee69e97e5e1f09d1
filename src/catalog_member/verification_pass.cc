#include "catalog_member/verification_pass.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/connection.h"
#include "catalog_member/relations.h"
#include "common/clock.h"

namespace fta::catalog_member {
namespace {

// Each comparable member starts as `agrees`. Standbys come first, to spare the primary. They start after this member's
// name, so that simultaneous passes have different witnesses.
std::vector<PeerEvidence> list_peers(const PassPlan& plan) {
  std::vector<PeerEvidence> peers;
  for (const auto& [name, parameters] : plan.members) {
    if (name == plan.name) continue;
    if (!plan.peer_states.contains(name)) {
      peers.push_back({name, name, false, plan.ignores_absent_members ? PeerResult::no_copy : PeerResult::unknown});
      continue;
    }
    const VerificationState& state = plan.peer_states.at(name);
    PeerEvidence peer{name, state.origin, state.is_verified};
    if (state.copy_status == CopyStatus::comparable) peer.result = PeerResult::agrees;
    if (state.copy_status == CopyStatus::absent || !state.damage.empty()) peer.result = PeerResult::no_copy;
    peers.push_back(peer);
  }
  std::ranges::stable_sort(peers, {}, [&](const PeerEvidence& peer) {
    return std::pair(plan.peer_states.contains(peer.name) && plan.peer_states.at(peer.name).is_primary,
                     peer.name < plan.name);
  });
  return peers;
}

// An intact catalog can record a lost file, which has no archive jobs if it was lost before it reached tape. Stuck jobs
// and disputed names destroy nothing, and their repair needs a primary. This also runs before an upgrade, so it uses
// only what version 0.1.0 defines.
constexpr const char* kFirstViolationSql = R"sql(
  SELECT violation FROM jsonb_path_query(check_invariants('{}'), '$.violations[*] ? (@.kind != "lost_file")') violation
  WHERE CASE WHEN violation->>'kind' ~ '^(stuck_|queue_totals|disputed_name)' THEN false
             WHEN violation->>'kind' <> 'missing_tape_copy' THEN true
             ELSE NOT EXISTS (SELECT FROM file_states WHERE file_id = (violation->>'subject')::bigint
                                                            AND NOT is_archived AND locality = 'lost') END)sql";

// Returns the first violation of the audit's catalog checks, or "".
Result<std::string> find_invariant_violation(ConnectionParameters parameters, const std::stop_token& stop) {
  const catalog::AbandonCheck is_stopped = [&] { return stop.stop_requested(); };
  parameters["options"] = "-c role=fta -c search_path=fta,public -c lock_timeout=2s";
  const auto connection = FTA_TRY(catalog::Connection::open(parameters, is_stopped));
  if (FTA_TRY(connection->execute_sql("SELECT to_regproc('check_invariants')", {}, is_stopped)).empty()) return "";
  return connection->execute_sql(kFirstViolationSql, {}, is_stopped);
}

// A primary that writes to a damaged page sends it to all standbys. True if every comparable member has structural
// damage too, unless this is a cold start. The comparison then shows whether it is the same damage.
Result<bool> is_damage_shared(const PassPlan& plan, const PassOptions& options, const std::stop_token& stop) {
  // Another clone would have it too. A primary can miss such damage, because it skips index entries marked as dead.
  if (plan.has_primary && (plan.origin != plan.name || plan.has_shared_damage)) return true;
  bool is_running = plan.has_primary;
  for (const auto& [name, state] : plan.peer_states) {
    if (name == plan.name || state.copy_status != CopyStatus::comparable || !plan.members.contains(name)) continue;
    if (!FTA_TRY(check_member_structure(plan.members.at(name), options, stop))) return false;
    is_running |= state.is_verified;
  }
  return is_running;
}

// Ends early if the witness stops answering. A query to a paused or unreachable member would wait for its long timeout.
Result<Comparison> compare_with_witness(const PassPlan& plan, const std::string& name, const std::stop_token& stop) {
  constexpr double kCheckIntervalS = 0.1;
  std::stop_source comparison_stop;
  const std::jthread monitor = run_periodically(kCheckIntervalS, [&](const auto&) {
    if (stop.stop_requested() || !plan.is_answering(name)) comparison_stop.request_stop();
  });
  return compare_members(plan.members.at(plan.name), plan.members.at(name), plan.options, comparison_stop.get_token());
}

void compare_differing_peers(const PassPlan& plan, std::vector<PeerEvidence>& peers, const std::stop_token& stop) {
  for (auto first = peers.begin(); first != peers.end(); ++first) {
    for (auto second = std::next(first); second != peers.end(); ++second) {
      if (first->result != PeerResult::differs || second->result != PeerResult::differs) continue;
      if (judge_copy(plan.origin, peers) != Verdict::disputed) return;
      const auto result =
          compare_members(plan.members.at(first->name), plan.members.at(second->name), plan.options, stop);
      if (result && !result->first_damage && !result->second_damage && result->difference.empty()) {
        first->agreeing_origins.insert(second->origin);
        // Such a clone has inherited no damage, so with its source it outvotes a copy that no pass has verified.
        for (const std::string& name : {first->name, second->name}) {
          if (plan.peer_states.at(name).had_source_witness && !plan.peer_states.at(plan.name).is_verified) {
            first->agreeing_origins.insert(name);
          }
        }
      }
    }
  }
}

}  // namespace

bool can_reach_verdict(const PassPlan& plan) { return judge_copy(plan.origin, list_peers(plan)) != Verdict::undecided; }

bool can_confirm_independence(const PassPlan& plan) { return is_confirmed_independent(plan.origin, list_peers(plan)); }

Result<PassOutcome> run_verification_pass(const PassPlan& plan, const std::stop_token& stop) {
  const ConnectionParameters& own = plan.members.at(plan.name);
  PassOptions structure_options = plan.options;
  structure_options.is_compared = true;
  PassOutcome outcome;
  // A standby keeps the locks of a transaction that a crash has interrupted until there is a primary.
  Session session(own, stop);
  const bool has_locks = has_locked_relations(session).value_or(false);
  outcome.is_partial = has_locks && plan.options.duty_cycle == 1;
  // Damage to the system catalogs can make this check fail, and the comparison then finds it.
  const auto structure = check_member_structure(own, structure_options, stop);
  if (const auto damage = structure.value_or(std::nullopt)) {
    if (!FTA_TRY(is_damage_shared(plan, structure_options, stop))) return PassOutcome{Verdict::damaged, *damage};
    outcome.shared_damage = *damage;
  }
  std::vector<PeerEvidence> peers;
  for (const PeerEvidence& listed_peer : list_peers(plan)) {
    PeerEvidence& peer = peers.emplace_back(listed_peer);
    if (peer.result != PeerResult::agrees) continue;
    const Result<Comparison> comparison = compare_with_witness(plan, peer.name, stop);
    if (!comparison) {
      spdlog::info("the comparison with {} did not finish: {}", peer.name, comparison.error().message);
      peer.result = PeerResult::unknown;
    } else if (comparison->first_damage) {
      return PassOutcome{Verdict::damaged, *comparison->first_damage};
    } else if (comparison->second_damage) {
      peer.result = PeerResult::no_copy;
      outcome.differing_members.push_back(peer.name);
    } else if (!comparison->difference.empty()) {
      peer.result = PeerResult::differs;
      outcome.differing_members.push_back(peer.name);
      outcome.reason = fmt::format("it differs from {}: {}", peer.name, describe_difference(comparison->difference));
      outcome.difference = comparison->difference;
      plan.on_difference(*comparison);
    } else if (peer.origin != plan.origin) {
      break;
    }
  }
  compare_differing_peers(plan, peers, stop);
  outcome.verdict = judge_copy(plan.origin, peers);
  if (outcome.verdict != Verdict::damaged && outcome.verdict != Verdict::disputed) FTA_TRY(structure);
  outcome.is_independent = is_confirmed_independent(plan.origin, peers);
  if (outcome.verdict == Verdict::sole_copy) {
    const auto damage = FTA_TRY(check_member_structure(own, plan.options, stop));
    std::string finding = damage.value_or("");
    if (!damage && !has_locks) finding = FTA_TRY(find_invariant_violation(own, stop));
    // A running catalog has no better copy to turn to, and keeps going under an alarm.
    outcome.verdict = finding.empty() || plan.has_primary ? Verdict::intact : Verdict::damaged;
    outcome.shared_damage = finding;
    outcome.reason = "no other copy exists, and it is inconsistent: " + finding;
  }
  return outcome;
}

}  // namespace fta::catalog_member
