// The XML of PROPFIND. An answer is kMultistatusStart, one element for each entry, and kMultistatusEnd.
#pragma once

#include <string>
#include <string_view>

#include "catalog/namespace_operations.h"
#include "gateway/quota_cache.h"

namespace fta::gateway {

inline constexpr std::string_view kMultistatusStart =
    "<?xml version=\"1.0\" encoding=\"utf-8\"?>\n<D:multistatus xmlns:D=\"DAV:\">\n";
inline constexpr std::string_view kMultistatusEnd = "</D:multistatus>\n";

// Returns invalid_argument unless `body` is empty or a well-formed propfind document.
Status check_propfind_body(std::string_view body);

// Returns the response element, with every supported property, of `entry` at canonical `path`.
std::string format_response_element(std::string_view path, const catalog::Entry& entry,
                                    const std::optional<Quota>& quota = {});

}  // namespace fta::gateway
