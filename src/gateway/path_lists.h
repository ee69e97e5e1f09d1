// Request bodies that list paths.
#pragma once

#include "gateway/call.h"

namespace fta::gateway {

// The most paths in one catalog call, unless the request is atomic. This bounds how long a call holds its row locks.
inline constexpr size_t kPartPathCount = 4000;

enum class UnknownMembers { ignore, reject };

// Returns the paths of a {"paths": [...]} body as the client spelled them. Only FTA's own calls reject other members:
// clients of the Tape REST API may send them.
Result<std::vector<std::string>> read_path_list(const Call& call,
                                                UnknownMembers unknown_members = UnknownMembers::ignore);

// Returns the canonical form of `text` (see parse_json_path), if the caller has `permission` on it.
Result<std::string> authorize_path(const Call& call, std::string_view text, auth::Permission permission);

// Like authorize_path, for a request that fails as a whole.
Result<std::vector<std::string>> authorize_paths(const Call& call, const std::vector<std::string>& texts,
                                                 auth::Permission permission);

// Calls `process` for consecutive parts of up to kPartPathCount items, several at once. Stops at the first error.
Status process_in_parts(size_t item_count, const std::function<Status(size_t begin, size_t end)>& process);

// Answers in the order of canonical `paths`.
Result<std::vector<catalog::PathLocality>> get_localities(const Call& call, const std::vector<std::string>& paths);

}  // namespace fta::gateway
