#include "bench/replay/content.h"

#include <algorithm>
#include <cstring>

namespace fta::bench {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

// The SplitMix64 finalizer: a bijection whose outputs for consecutive inputs look independent.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

void generate_content(int64_t seed, int64_t offset, std::span<char> buffer) {
  uint64_t counter = mix_bits(seed) + static_cast<uint64_t>(offset) / kWordBytes;
  const auto write_word = [&](size_t skipped_bytes, size_t byte_count) {
    const uint64_t word = mix_bits(counter++);
    std::memcpy(buffer.data(), reinterpret_cast<const char*>(&word) + skipped_bytes, byte_count);
    buffer = buffer.subspan(byte_count);
  };
  const size_t misalignment = static_cast<uint64_t>(offset) % kWordBytes;
  if (!buffer.empty()) write_word(misalignment, std::min(kWordBytes - misalignment, buffer.size()));
  while (buffer.size() >= kWordBytes) write_word(0, kWordBytes);
  if (!buffer.empty()) write_word(0, buffer.size());
}

bool ContentMatcher::compare_bytes(int64_t offset, std::string_view data) {
  if (offset == 0) {
    matches_ = candidates_;
  } else if (offset != compared_bytes_) {
    matches_.clear();
  }
  compared_bytes_ = offset + std::ssize(data);
  expected_.resize(data.size());
  std::erase_if(matches_, [&](const Content& content) {
    generate_content(content.seed, offset, expected_);
    return content.size < compared_bytes_ || expected_ != data;
  });
  return !matches_.empty();
}

std::vector<int64_t> ContentMatcher::get_matching_seeds(int64_t size) const {
  std::vector<int64_t> seeds;
  if (size != 0 && size != compared_bytes_) return seeds;
  for (const Content& content : size == 0 ? candidates_ : matches_) {
    if (content.size == size) seeds.push_back(content.seed);
  }
  return seeds;
}

}  // namespace fta::bench
