// The disk buffer of the simulator: all nodes as one space ledger with one segmented cache.
#pragma once

#include <array>
#include <list>
#include <unordered_map>

#include "buffer/cache_segments.h"
#include "scheduler/cluster_state.h"

namespace fta::simulator {

using catalog::SpaceClass;

class ModelBuffer {
 public:
  explicit ModelBuffer(const Settings& settings);

  int64_t get_available_bytes(SpaceClass space_class) const;
  void set_repack_reserve(double fraction) { repack_reserve_fraction_ = fraction; }
  scheduler::BufferState get_state() const;
  bool contains(size_t file_index) const { return replicas_.contains(file_index); }

  // Stores the file, or changes who is charged for it. With no class it is evictable, and the most recently used of
  // `segment`.
  void store_file(size_t file_index, int64_t size, std::optional<SpaceClass> space_class,
                  buffer::CacheSegment segment = buffer::kUnreadSegment);
  void remove_file(size_t file_index);

  // The size that a new file takes until it is archived.
  int64_t get_ingest_bytes(int64_t size) const { return replica_count_ * size; }

 private:
  struct Replica {
    int64_t byte_count = 0;
    std::optional<SpaceClass> space_class;
    buffer::CacheSegment segment = buffer::kUnreadSegment;
    std::list<size_t>::iterator cache_entry;
  };

  const int64_t capacity_bytes_;
  const int replica_count_;
  const std::array<double, 3> floor_fractions_;  // By SpaceClass.
  double repack_reserve_fraction_ = 0;
  int64_t used_bytes_ = 0;
  std::array<int64_t, 3> class_bytes_{};
  std::unordered_map<size_t, Replica> replicas_;
  std::array<std::list<size_t>, buffer::kCacheSegmentCount> cache_;  // The least recently used is first.
  buffer::SegmentBytes segment_bytes_{};
};

}  // namespace fta::simulator
