// The eviction order of the files that are safe on tape. See journal/buffer-cache.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace fta::buffer {

// Each segment is in least-recently-used order. Streams of new files and of campaigns therefore do not displace the
// datasets that users request repeatedly.
enum CacheSegment : uint8_t {
  kUnreadSegment,   // Written, and not requested since.
  kReadSegment,     // Requested, in a dataset that is not popular.
  kPopularSegment,  // In a dataset with repeated requests.
  kCacheSegmentCount
};

using SegmentBytes = std::array<int64_t, kCacheSegmentCount>;

inline CacheSegment get_cache_segment(bool was_requested, bool is_popular) {
  if (is_popular) return kPopularSegment;
  return was_requested ? kReadSegment : kUnreadSegment;
}

// Returns the segment that most exceeds its share. The others use what one segment does not fill.
inline CacheSegment select_victim_segment(const SegmentBytes& bytes) {
  constexpr std::array<double, kCacheSegmentCount> kShares{0.08, 0.12, 0.8};
  constexpr std::array kSegments{kUnreadSegment, kReadSegment, kPopularSegment};
  return *std::ranges::max_element(
      kSegments, {}, [&](CacheSegment segment) { return static_cast<double>(bytes[segment]) / kShares[segment]; });
}

}  // namespace fta::buffer
