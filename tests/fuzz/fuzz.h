// Each NAME_fuzz.cc defines check_input, which must abort if a parser breaks its contract on `input`.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <string_view>

void check_input(std::string_view input);

inline FuzzedDataProvider make_provider(std::string_view input) {
  return {reinterpret_cast<const uint8_t*>(input.data()), input.size()};
}
