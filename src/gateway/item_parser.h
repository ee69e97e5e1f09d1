// Parses the items of a bulk call one at a time, because the tree of a whole body can take 50 times the body's size.
#pragma once

#include <functional>

#include "common/json.h"

namespace fta::gateway {

// An item is cut off after this many JSON values.
inline constexpr size_t kMaxItemValueCount = 2000;

enum class UnknownMembers { ignore, reject };

// Describes a body of the form {"NAME": [ITEM, ...]}.
struct ItemListFormat {
  std::string_view member_name;
  size_t max_item_count = 0;
  UnknownMembers unknown_members = UnknownMembers::ignore;
};

struct ItemListSize {
  size_t item_count = 0;
  size_t max_item_text_bytes = 0;  // Of the keys and strings of one item.
};

using ItemHandler = std::function<Status(const json::value& item, bool is_truncated)>;

// Calls `handle_item` for each item of `body`, until the first error. Without a handler, it
// only validates and measures the body, and allocates nothing for its items.
Result<ItemListSize> parse_items(std::string_view body, const ItemListFormat& format,
                                 const ItemHandler& handle_item = {});

}  // namespace fta::gateway
