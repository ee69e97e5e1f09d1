#include <cmath>

#include "common/settings.h"
#include "fuzz.h"

void check_input(std::string_view input) {
  for (const char* key : {"_bytes", "_bytes_per_s", "_s", "count"}) {
    FTA_CHECK(std::isfinite(fta::parse_quantity(key, input).value_or(0)));
  }
  // The first byte selects a key, which mutations alone would rarely spell.
  static const auto defaults = fta::list_settings({});
  if (input.empty()) return;
  const std::string& key = std::next(defaults.begin(), static_cast<uint8_t>(input[0]) % defaults.size())->first;
  for (const std::string& assignment : {std::string(input), fmt::format("{}={}", key, input.substr(1))}) {
    fta::Settings settings;
    if (!fta::apply_assignment(settings, assignment) || !fta::validate_settings(settings)) continue;
    fta::Settings copy;
    const auto values = fta::list_settings(settings);
    for (const auto& [name, value] : values) FTA_CHECK(fta::assign_setting(copy, name, value));
    FTA_CHECK(fta::list_settings(copy) == values);
  }
}
