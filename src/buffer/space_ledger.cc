#include "buffer/space_ledger.h"

#include <algorithm>

namespace fta::buffer {

SpaceLedger::SpaceLedger(int64_t capacity_bytes, const std::array<int64_t, kClassCount>& floor_bytes)
    : capacity_bytes_(capacity_bytes) {
  for (int index = 0; index < kClassCount; ++index) accounts_[index].floor_bytes = floor_bytes[index];
}

Status SpaceLedger::reserve_bytes(SpaceClass space_class, int64_t reserved_bytes, int64_t total_bytes, double now_s) {
  if (total_bytes > capacity_bytes_) {
    return make_error(ErrorCode::too_large, "a file of {} bytes exceeds buffer_capacity_bytes ({})", total_bytes,
                      capacity_bytes_);
  }
  Account& account = get_account(space_class);
  Claim& claim = account.claim;
  if (now_s > claim.expires_at_s) claim = {};
  const bool is_claimant = total_bytes >= claim.size;
  const int64_t available_bytes =
      (may_exceed_limit(space_class, reserved_bytes, total_bytes) ? get_free_bytes()
                                                                  : get_available_bytes(space_class, reserved_bytes)) -
      (is_claimant || !can_satisfy_claim(space_class) ? 0 : claim.withheld_bytes);

  if (total_bytes - reserved_bytes > available_bytes) {
    const double lifetime_s = space_class == SpaceClass::repack ? kRepackClaimLifetimeS : kClaimLifetimeS;
    if (is_claimant) claim = {total_bytes, claim.withheld_bytes, now_s + lifetime_s};
    return make_error(ErrorCode::buffer_full, "the buffer is full: {} bytes requested for {}, {} available",
                      total_bytes - reserved_bytes, get_name(space_class), std::max<int64_t>(available_bytes, 0));
  }
  // The claim itself lasts until the file is stored: its other replica may still be refused.
  if (is_claimant) claim.withheld_bytes = 0;
  account.held_bytes += total_bytes - reserved_bytes;
  return {};
}

void SpaceLedger::charge_bytes(SpaceClass space_class, int64_t byte_count) {
  get_account(space_class).held_bytes += byte_count;
}

void SpaceLedger::release_bytes(SpaceClass space_class, int64_t byte_count) {
  Account& account = get_account(space_class);
  FTA_CHECK(byte_count <= account.held_bytes);
  account.held_bytes -= byte_count;
  Claim& claim = account.claim;
  const int64_t withheld_bytes = byte_count >= claim.size ? byte_count : (byte_count + 1) / 2;
  claim.withheld_bytes = std::min(claim.size, claim.withheld_bytes + withheld_bytes);
}

void SpaceLedger::record_stored_file(SpaceClass space_class, int64_t size) {
  Claim& claim = get_account(space_class).claim;
  if (size >= claim.size) claim = {};
}

int64_t SpaceLedger::get_total_held_bytes() const {
  int64_t held_bytes = 0;
  for (const Account& account : accounts_) held_bytes += account.held_bytes;
  return held_bytes;
}

// Files within repack's floor do not use it up, because they can be repairs that wait for the repack.
int64_t SpaceLedger::get_unused_headroom_bytes() const {
  const Account& repack = get_account(SpaceClass::repack);
  const int64_t headroom_bytes = get_headroom_bytes();
  if (headroom_bytes <= repack.floor_bytes) return 0;
  return std::clamp<int64_t>(headroom_bytes + repack.floor_bytes - repack.held_bytes, 0, headroom_bytes);
}

int64_t SpaceLedger::get_available_bytes(SpaceClass space_class, int64_t reserved_bytes) const {
  return compute_available_bytes(space_class, get_held_bytes(space_class) > reserved_bytes);
}

int64_t SpaceLedger::compute_available_bytes(SpaceClass space_class, bool has_other_file) const {
  const Account& own = get_account(space_class);
  const int64_t free_bytes = get_free_bytes();
  int64_t shared_bytes = free_bytes;
  for (const Account& other : accounts_) {
    if (&other == &own) continue;
    shared_bytes -= std::max({other.floor_bytes, other.reserve_bytes, other.held_bytes}) - other.held_bytes;
  }
  const int64_t headroom_bytes = get_unused_headroom_bytes();
  const bool is_oversize = get_headroom_bytes() > get_limit_bytes(SpaceClass::repack);
  int64_t max_bytes = free_bytes;
  if (space_class == SpaceClass::repack) {
    shared_bytes = std::max(shared_bytes, headroom_bytes);
  } else if (has_other_file && (!is_oversize || keeps_oversize_headroom_)) {
    const Account& recall = get_account(SpaceClass::recall);
    const int64_t recall_floor_bytes =
        &own == &recall ? 0 : std::max<int64_t>(0, recall.floor_bytes - recall.held_bytes);
    shared_bytes = std::min(shared_bytes, free_bytes - headroom_bytes - recall_floor_bytes);
    max_bytes -= is_oversize && space_class == SpaceClass::ingest
                     ? headroom_bytes + recall_floor_bytes
                     : std::min(headroom_bytes, get_account(SpaceClass::repack).reserve_bytes);
  }
  return std::max<int64_t>(std::min(max_bytes, std::max(shared_bytes, own.floor_bytes - own.held_bytes)), 0);
}

int64_t SpaceLedger::get_max_file_bytes(SpaceClass space_class) const {
  const int64_t available_bytes = get_available_bytes(space_class);
  return available_bytes < get_limit_bytes(space_class)
             ? available_bytes
             : std::max(available_bytes, get_max_oversize_bytes(space_class));
}

int64_t SpaceLedger::get_max_oversize_bytes(SpaceClass space_class) const {
  return may_exceed_limit(space_class, 0, get_free_bytes()) ? get_free_bytes() : 0;
}

// False if the claim would not fit even after its class has released everything. Withholding space would then block the
// smaller files until another class shrinks, which can itself depend on them.
bool SpaceLedger::can_satisfy_claim(SpaceClass space_class) const {
  const Account& account = get_account(space_class);
  const bool is_oversize = account.claim.size > get_limit_bytes(space_class);
  return account.claim.size <=
         account.held_bytes + (is_oversize ? get_free_bytes() : get_available_bytes(space_class, account.held_bytes));
}

bool SpaceLedger::may_exceed_limit(SpaceClass space_class, int64_t reserved_bytes, int64_t total_bytes) const {
  const int64_t limit_bytes = get_limit_bytes(space_class);
  return total_bytes > limit_bytes && get_held_bytes(space_class) - reserved_bytes <= limit_bytes;
}

int64_t SpaceLedger::get_limit_bytes(SpaceClass space_class) const {
  int64_t limit_bytes = capacity_bytes_ + get_account(space_class).floor_bytes;
  for (const Account& account : accounts_) limit_bytes -= account.floor_bytes;
  return limit_bytes;
}

}  // namespace fta::buffer
