// Lets a fuzzer choose where the bytes of a connection are split between reads.
#pragma once

#include <boost/algorithm/string/split.hpp>
#include <string>
#include <vector>

// Returns up to `max_count` non-empty parts of `input`, which "|" separates.
inline std::vector<std::string> split_fragments(std::string_view input, size_t max_count) {
  std::vector<std::string> fragments;
  boost::split(fragments, input, [](char byte) { return byte == '|'; });
  std::erase(fragments, "");
  fragments.resize(std::min(fragments.size(), max_count));
  return fragments;
}
