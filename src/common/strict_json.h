// Reads JSON that a person writes for FTA's own interfaces, where a misspelled member must not leave a default in
// force.
#pragma once

#include <algorithm>

#include "common/json.h"

namespace fta {

// Like from_json, but returns invalid_argument if `source` has a member that struct T does not list. Does not check
// nested objects.
template <HasFields T>
Result<T> from_strict_json(const json::value& source) {
  constexpr size_t kMaxReportedNameBytes = 100;
  T target = FTA_TRY(from_json<T>(source));
  std::vector<std::string_view> field_names;
  visit_fields(target, [&](const char* name, const auto&) { field_names.emplace_back(name); });
  for (const auto& member : source.get_object()) {
    const std::string_view name = member.key();
    if (std::ranges::find(field_names, name) != field_names.end()) continue;
    return make_error(ErrorCode::invalid_argument, "unknown member {:?}; the members are [{}]",
                      name.substr(0, kMaxReportedNameBytes), fmt::join(field_names, ", "));
  }
  return target;
}

}  // namespace fta
