// How two members' copies of the catalog differ.
#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>

namespace fta::catalog_member {

struct RelationDifference {
  bool is_index = false;
  size_t item_count = 0;  // Rows of a table, or pages of an index.
  int64_t first_block = std::numeric_limits<int64_t>::max();
  int64_t last_block = 0;
  bool operator==(const RelationDifference&) const = default;
};

struct Difference {
  std::map<std::string, RelationDifference> relations;  // By name.
  std::optional<int64_t> transaction_id;                // One whose status in pg_xact differs.

  bool empty() const { return relations.empty() && !transaction_id; }
  bool operator==(const Difference&) const = default;
};

// For an operator. It names only the first relations.
std::string describe_difference(const Difference& difference);

}  // namespace fta::catalog_member
