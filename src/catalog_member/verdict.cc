#include "catalog_member/verdict.h"

#include <algorithm>

namespace fta::catalog_member {
namespace {

bool has_independent_witness(const std::string& origin, const std::vector<PeerEvidence>& peers) {
  return std::ranges::any_of(
      peers, [&](const PeerEvidence& peer) { return peer.result == PeerResult::agrees && peer.origin != origin; });
}

bool is_outvoted(const std::vector<PeerEvidence>& peers) {
  return std::ranges::any_of(peers, [&](const PeerEvidence& peer) {
    std::set<std::string> origins = peer.agreeing_origins;
    origins.insert(peer.origin);
    return peer.result == PeerResult::differs && origins.size() > 1;
  });
}

}  // namespace

Verdict judge_copy(const std::string& origin, const std::vector<PeerEvidence>& peers) {
  const auto has_result = [&](PeerResult result) {
    return std::ranges::count(peers, result, &PeerEvidence::result) > 0;
  };
  if (has_independent_witness(origin, peers)) return Verdict::intact;
  if (is_outvoted(peers)) return Verdict::damaged;
  if (has_result(PeerResult::differs)) return Verdict::disputed;
  for (const PeerEvidence& peer : peers) {
    if (peer.result == PeerResult::agrees && peer.is_verified) return Verdict::intact;
  }
  return has_result(PeerResult::unknown) ? Verdict::undecided : Verdict::sole_copy;
}

bool is_confirmed_independent(const std::string& origin, const std::vector<PeerEvidence>& peers) {
  return has_independent_witness(origin, peers) ||
         std::ranges::count(peers, PeerResult::agrees, &PeerEvidence::result) == std::ssize(peers);
}

}  // namespace fta::catalog_member
