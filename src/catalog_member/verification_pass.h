// One pass over a member's copy: checks its structure, and compares it with as many members as a verdict needs.
#pragma once

#include <functional>

#include "catalog_member/comparison.h"
#include "catalog_member/verdict.h"
#include "catalog_member/verification_state.h"

namespace fta::catalog_member {

struct PassPlan {
  std::string name;
  std::string origin;
  std::map<std::string, ConnectionParameters> members;  // Including `name`.
  PeerStates peer_states;
  bool ignores_absent_members = false;
  bool has_primary = false;
  bool has_shared_damage = false;  // As of the previous pass.
  PassOptions options;
  // Called at each difference, because the comparisons that decide it can take long.
  std::function<void(const Comparison&)> on_difference;
  std::function<bool(const std::string& name)> is_answering;  // Whether that member's supervisor still does.
};

struct PassOutcome {
  Verdict verdict = Verdict::undecided;  // Never sole_copy: such a copy is intact or damaged.
  std::string reason;                    // For `damaged` and `disputed`.
  std::string shared_damage;             // No clone could repair it, so it does not affect the verdict.
  Difference difference;                 // From the last member that differs.
  bool is_independent = false;
  bool is_partial = false;  // It has left out tables that were locked, so another pass must follow.
  std::vector<std::string> differing_members;
};

// False if the verdict would be `undecided` even if every comparable member agreed.
bool can_reach_verdict(const PassPlan& plan);

// True if the copy would become independent if every comparable member agreed.
bool can_confirm_independence(const PassPlan& plan);

Result<PassOutcome> run_verification_pass(const PassPlan& plan, const std::stop_token& stop);

}  // namespace fta::catalog_member
