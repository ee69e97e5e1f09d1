// Strong id types. Zero means "no id".
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <compare>
#include <cstdint>
#include <functional>

#include "common/result.h"

namespace fta {

template <class Tag>
struct Id {
  int64_t value = 0;

  explicit operator bool() const { return value != 0; }
  friend auto operator<=>(const Id&, const Id&) = default;
};

using FileId = Id<struct FileTag>;
using ReplicaId = Id<struct ReplicaTag>;
using NodeId = Id<struct NodeTag>;
using Incarnation = Id<struct IncarnationTag>;
using LibraryId = Id<struct LibraryTag>;
using PoolId = Id<struct PoolTag>;
using TapeId = Id<struct TapeTag>;
using DriveId = Id<struct DriveTag>;
using MountId = Id<struct MountTag>;
using ClaimId = Id<struct ClaimTag>;

// Generates ids that no other process generates (R3): the high bits are the incarnation, which the catalog issued in
// a replicated commit. Thread-safe.
class IdGenerator {
 public:
  static constexpr int kCounterBits = 36;

  explicit IdGenerator(Incarnation incarnation) : prefix_(incarnation.value << kCounterBits) {}

  template <class T>
  T generate_id() {
    const int64_t counter = ++counter_;
    FTA_CHECK(counter < (int64_t{1} << kCounterBits));
    return T{prefix_ | counter};
  }

 private:
  const int64_t prefix_;
  std::atomic<int64_t> counter_ = 0;
};

}  // namespace fta

template <class Tag>
struct std::hash<fta::Id<Tag>> {
  size_t operator()(fta::Id<Tag> id) const noexcept { return std::hash<int64_t>{}(id.value); }
};

template <class Tag>
struct fmt::formatter<fta::Id<Tag>> : fmt::formatter<int64_t> {
  auto format(fta::Id<Tag> id, format_context& context) const { return formatter<int64_t>::format(id.value, context); }
};
