// The pseudo-random content of a trace's files. Any range is computed on demand, so memory does not depend on size.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace fta::bench {

struct Content {
  int64_t seed = 0;
  int64_t size = 0;
};

void generate_content(int64_t seed, int64_t offset, std::span<char> buffer);

// Finds which of several contents a download consists of.
class ContentMatcher {
 public:
  explicit ContentMatcher(std::vector<Content> candidates) : candidates_(std::move(candidates)) {}

  // Takes consecutive parts; offset 0 starts again. Returns false if no candidate begins with the bytes so far.
  bool compare_bytes(int64_t offset, std::string_view data);

  // Returns the seeds of the candidates that equal a download that has ended after `size` bytes.
  std::vector<int64_t> get_matching_seeds(int64_t size) const;

 private:
  std::vector<Content> candidates_;
  std::vector<Content> matches_;
  int64_t compared_bytes_ = 0;
  std::string expected_;
};

}  // namespace fta::bench
