// Admission control for one node's disk (P5). Pure: no I/O, no clock, no lock.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "catalog/operation.h"
#include "common/result.h"

namespace fta::buffer {

using catalog::SpaceClass;

// Counts the bytes that cannot be evicted ("held"), by class. All other bytes are free space. Each class has a floor
// that the others cannot reserve, except with one file that is larger than the limit of its class, or than repack's
// floor.
class SpaceLedger {
 public:
  static constexpr int kClassCount = 3;
  // How long space accumulates for a refused file that is not retried.
  static constexpr double kClaimLifetimeS = 15;
  // A drive retries at least every 0.25 s. Once it stops, the file has been stored on another node or skipped, and its
  // claim would only stall a repack that has a deadline.
  static constexpr double kRepackClaimLifetimeS = 0.4;

  // `floor_bytes` is indexed by SpaceClass, and sums to at most `capacity_bytes`.
  SpaceLedger(int64_t capacity_bytes, const std::array<int64_t, kClassCount>& floor_bytes);

  // Grows a file's reservation from `reserved_bytes` to `total_bytes`. Errors: buffer_full, and too_large if
  // total_bytes exceeds the capacity.
  Status reserve_bytes(SpaceClass space_class, int64_t reserved_bytes, int64_t total_bytes, double now_s);

  // Holds bytes that are already on the disk, even beyond the limit of the class.
  void charge_bytes(SpaceClass space_class, int64_t byte_count);
  void release_bytes(SpaceClass space_class, int64_t byte_count);

  // Keeps `byte_count` for repack like a floor, except that the other classes' floors take precedence.
  void set_repack_reserve(int64_t byte_count) { get_account(SpaceClass::repack).reserve_bytes = byte_count; }

  // The headroom is the size of the largest file on tape. If it exceeds repack's floor, repack can take that many free
  // bytes even from the other floors, and the other classes leave them unless they hold no other file. Their floors
  // take precedence, except over the part that is within the repack reserve.
  void raise_repack_headroom(int64_t byte_count) { headroom_bytes_[0] = std::max(headroom_bytes_[0], byte_count); }
  // Forgets the sizes that were last passed to raise_repack_headroom before the previous call.
  void expire_repack_headroom() { headroom_bytes_ = {0, headroom_bytes_[0]}; }
  // A headroom above repack's limit does not fit beside the floors, so one node of the cluster keeps it, ahead of its
  // ingest floor. The others keep none.
  void set_keeps_oversize_headroom(bool keeps_headroom) { keeps_oversize_headroom_ = keeps_headroom; }

  // Ends the claim that a stored file of `size` bytes satisfies.
  void record_stored_file(SpaceClass space_class, int64_t size);

  int64_t get_held_bytes(SpaceClass space_class) const { return get_account(space_class).held_bytes; }
  int64_t get_total_held_bytes() const;
  // For a file that has reserved_bytes already.
  int64_t get_available_bytes(SpaceClass space_class, int64_t reserved_bytes = 0) const;
  // What several files could reserve together. Unlike the only file of a class, they must leave the headroom.
  int64_t get_multi_file_bytes(SpaceClass space_class) const { return compute_available_bytes(space_class, true); }
  // The size up to which every file could be reserved now. Can exceed the limit of the class.
  int64_t get_max_file_bytes(SpaceClass space_class) const;
  // Files above the limit of the class could be reserved now up to this size, even if smaller ones could not. Zero if
  // no such file could.
  int64_t get_max_oversize_bytes(SpaceClass space_class) const;
  // The capacity less the floors of the other classes.
  int64_t get_limit_bytes(SpaceClass space_class) const;
  int64_t get_capacity_bytes() const { return capacity_bytes_; }

 private:
  // The largest recently refused file. Half of the bytes released since are withheld from smaller files, so that
  // neither size starves the other, and space that was free at the refusal stays usable.
  struct Claim {
    int64_t size = 0;
    int64_t withheld_bytes = 0;
    double expires_at_s = 0;
  };

  struct Account {
    int64_t floor_bytes = 0;
    int64_t reserve_bytes = 0;
    int64_t held_bytes = 0;
    Claim claim;
  };

  int64_t get_headroom_bytes() const { return std::ranges::max(headroom_bytes_); }
  int64_t get_unused_headroom_bytes() const;
  int64_t compute_available_bytes(SpaceClass space_class, bool has_other_file) const;
  bool can_satisfy_claim(SpaceClass space_class) const;
  int64_t get_free_bytes() const { return capacity_bytes_ - get_total_held_bytes(); }
  // Whether a file of `total_bytes` is above the limit of its class, and the other files of the class are within it.
  bool may_exceed_limit(SpaceClass space_class, int64_t reserved_bytes, int64_t total_bytes) const;
  Account& get_account(SpaceClass space_class) { return accounts_[static_cast<int>(space_class)]; }
  const Account& get_account(SpaceClass space_class) const { return accounts_[static_cast<int>(space_class)]; }

  int64_t capacity_bytes_;
  std::array<int64_t, 2> headroom_bytes_{};  // The maxima since and before the last expire_repack_headroom.
  bool keeps_oversize_headroom_ = false;
  std::array<Account, kClassCount> accounts_;
};

}  // namespace fta::buffer
