#include "catalog_member/copy_replacement.h"

#include <algorithm>

namespace fta::catalog_member {
namespace {

using States = std::map<std::string, MemberState>;

bool can_discard_damaged_copy(const std::string& name, const std::string& primary, const States& states) {
  const auto is_verified = [](const auto& entry) {
    return entry.second.is_current && entry.second.verification.is_verified;
  };
  const auto has_damage = [](const auto& entry) {
    return entry.second.is_current && !entry.second.verification.damage.empty();
  };
  const auto member_count = std::ssize(states.at(primary).member_names);
  const auto verified_count = std::ranges::count_if(states, is_verified);
  if (2 * verified_count > member_count) return true;
  // Copies from a damaged primary can leave most members damaged. The first goes while all others confirm commits.
  const auto first_damaged = std::ranges::find_if(states, has_damage);
  return is_verified(*states.find(primary)) && first_damaged != states.end() && first_damaged->first == name &&
         verified_count + std::ranges::count_if(states, has_damage) == member_count;
}

// Unless the others are a majority, it waits for one that is about to catch up.
bool can_discard_stalled_copy(const std::string& name, const std::string& primary, States states) {
  const auto member_count = std::ssize(states.at(primary).member_names);
  states.erase(name);
  return 2 * std::ranges::count_if(states, [](const auto& entry) { return entry.second.is_current; }) > member_count ||
         std::ranges::none_of(states, [&](const auto& entry) {
           return entry.first != primary && !entry.second.is_current && entry.second.stall_count == 0;
         });
}

}  // namespace

// The primary has every acknowledged commit. But even a damaged or stalled copy holds WAL, and can be the only other
// one.
bool can_discard_copy(const std::string& name, int stall_count, const std::string& primary, const States& states) {
  if (!states.contains(primary) || !describe_finding(states.at(primary).verification).empty()) return false;
  if (stall_count < kRebuildStallCount) return can_discard_damaged_copy(name, primary, states);
  return stall_count >= kMaxDeferredStallCount || can_discard_stalled_copy(name, primary, states);
}

}  // namespace fta::catalog_member
