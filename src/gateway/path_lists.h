// Request bodies that list paths.
#pragma once

#include <map>

#include "gateway/call.h"
#include "gateway/item_parser.h"

namespace fta::gateway {

// The most paths in one catalog call, unless the request is atomic. This bounds how long a call holds its row locks.
inline constexpr size_t kPartPathCount = 4000;

// The items of a {"paths": [...]} body. A bad item fails alone.
struct PathList {
  std::vector<std::string> texts;    // Each item as the client spelled it; as JSON if it is not a string.
  std::map<size_t, Error> errors;    // By index into `texts`.
  std::vector<std::string> paths;    // The canonical paths of the items that are well-formed and in scope.
  std::vector<size_t> text_indexes;  // Of each of `paths`.
};

// Reads the body, validates it whole, and then passes each item to `handle_item`, which must charge what it keeps (see
// Exchange::charge_parsed_bytes).
Status read_items(const Call& call, const ItemListFormat& format, const ItemHandler& handle_item);

// Only FTA's own calls reject other members of the body: clients of the Tape REST API may send them.
Result<PathList> read_path_list(const Call& call, auth::Permission permission,
                                UnknownMembers unknown_members = UnknownMembers::ignore);

// Sends `response`, with the member "failed" if `list` has errors. Without has_accepted_item, returns the first of them
// instead, so that a client that reads only the status notices.
Status respond_with_failures(const Call& call, json::object response, const PathList& list, bool has_accepted_item);

// Returns an upper bound of the size of `text` inside a JSON string.
size_t get_escaped_size(std::string_view text);

// Returns a string's value, and the JSON of any other item.
std::string get_item_text(const json::value& item);

// Returns the canonical form of `text` (see parse_json_path), if the caller has `permission` on it.
Result<std::string> authorize_path(const Call& call, std::string_view text, auth::Permission permission);

// Calls `process` for consecutive parts of up to kPartPathCount items, several at once. Stops at the first error.
// With `get_item_bytes`, a part also ends once it has a few megabytes.
Status process_in_parts(size_t item_count, const std::function<Status(size_t begin, size_t end)>& process,
                        const std::function<size_t(size_t index)>& get_item_bytes = {});

// Answers in the order of canonical `paths`.
Result<std::vector<catalog::PathLocality>> get_localities(const Call& call, const std::vector<std::string>& paths);

}  // namespace fta::gateway
