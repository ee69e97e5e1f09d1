// What a member tells the others about its copy of the catalog.
#pragma once

#include <boost/describe/enum.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/fields.h"

namespace fta::catalog_member {

// `absent`: the member is empty, or cannot reach the others' WAL position. `behind`: it has not reached it yet.
BOOST_DEFINE_ENUM_CLASS(CopyStatus, behind, absent, comparable)

struct VerificationState {
  CopyStatus copy_status = CopyStatus::behind;
  bool is_primary = false;
  // The member from which this copy was cloned, until a third copy confirms it; then its own name.
  std::string origin;
  bool had_source_witness = false;             // See CopyOrigin.
  bool is_verified = false;                    // It has had a clean pass since it started, and is not damaged.
  std::optional<double> verified_age_s;        // Since the start of the last clean pass.
  std::string damage;                          // If not empty, the copy must be replaced.
  std::string dispute;                         // Not empty while a copy differs and no third one decides.
  std::string warning;                         // Damage that all members share, or the reason why passes do not finish.
  std::vector<std::string> differing_members;  // In the last pass. Each of them starts a pass of its own at once.
  std::string tls_alarm;                       // It reaches the catalog together with the findings.
  FTA_FIELDS(VerificationState, tls_alarm, copy_status, is_primary, origin, is_verified, verified_age_s, damage,
             dispute, warning, differing_members, had_source_witness)
};

// For an operator. Returns "" unless the copy is damaged or disputed.
inline std::string describe_finding(const VerificationState& state) {
  if (!state.damage.empty()) return "its copy of the catalog is damaged: " + state.damage;
  if (state.dispute.empty()) return "";
  return state.dispute + "; start a third member, or name the correct one with `fta cluster trust-member`";
}

using PeerStates = std::map<std::string, VerificationState>;

// What the rows that differ between members refer to.
struct DisputedIds {
  std::set<int64_t> file_ids;
  std::set<int64_t> tape_ids;
};

}  // namespace fta::catalog_member
