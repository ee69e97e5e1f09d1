// The read flow: GET, HEAD, and the reading half of a third-party push.
#pragma once

#include "gateway/call.h"
#include "gateway/header_fields.h"

namespace fta::gateway {

// The query parameter that authorizes a redirected GET of one path.
inline constexpr const char* kSignatureParameter = "signature";

// Receives consecutive verified bytes of ranges[range_index].
using RangeSink = std::function<Status(size_t range_index, std::string_view data)>;

// Passes the non-empty `ranges` of `entry` to `sink`. The last bytes are passed only after the catalog has confirmed
// that the file is still live (P3); otherwise the error is not_found.
Status read_ranges(Gateway& gateway, const catalog::Entry& entry, std::span<const ByteRange> ranges,
                   const RangeSink& sink);

// Returns not_on_disk if `entry` has no readable replica, after queueing its recall if the caller may stage it.
// Any other caller gets `unavailable` if the file is pinned.
Status require_disk_copy(const Call& call, const catalog::Entry& entry);

Status handle_get(const Call& call);
Status handle_head(const Call& call);

}  // namespace fta::gateway
