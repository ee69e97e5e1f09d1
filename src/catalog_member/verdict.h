// Decides from comparisons whether a member's copy of the catalog is intact. A pure function.
#pragma once

#include <set>
#include <string>
#include <vector>

namespace fta::catalog_member {

enum class PeerResult {
  agrees,
  differs,
  unknown,  // It has, or may have, a copy that was not compared.
  no_copy,  // It is empty, is damaged, or cannot reach this member's WAL position.
};

struct PeerEvidence {
  std::string name;
  std::string origin;  // See VerificationState.
  bool is_verified = false;
  PeerResult result = PeerResult::unknown;
  std::set<std::string> agreeing_origins;  // Of the other differing peers with which this differing peer agrees.
};

enum class Verdict {
  intact,
  sole_copy,  // No independent copy exists, so only the catalog's own consistency can be checked.
  damaged,    // Two independent copies agree with each other, and not with this one.
  disputed,   // A copy differs, and no third one decides.
  undecided,  // No witness is available yet.
};

// `origin` is that of the member that is judged. Copies of one origin count as one, because a clone inherits damage.
Verdict judge_copy(const std::string& origin, const std::vector<PeerEvidence>& peers);

// True if the copy can be a witness for its source from now on: an independent copy agrees, or all members do.
bool is_confirmed_independent(const std::string& origin, const std::vector<PeerEvidence>& peers);

}  // namespace fta::catalog_member
