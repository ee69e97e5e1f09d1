#include "catalog_member/difference.h"

#include <fmt/format.h>

#include <vector>

namespace fta::catalog_member {

std::string describe_difference(const Difference& difference) {
  constexpr size_t kMaxDescribedRelationCount = 8;
  std::vector<std::string> descriptions;
  for (const auto& [name, relation] : difference.relations) {
    if (descriptions.size() == kMaxDescribedRelationCount) {
      descriptions.push_back(fmt::format("{} more relations", difference.relations.size() - descriptions.size()));
      break;
    }
    descriptions.push_back(fmt::format("{}: {} {} in blocks {} to {}", name, relation.item_count,
                                       relation.is_index ? "pages" : "rows", relation.first_block,
                                       relation.last_block));
  }
  if (difference.transaction_id) {
    descriptions.push_back(fmt::format("pg_xact: status of transaction {}", *difference.transaction_id));
  }
  return fmt::format("{}", fmt::join(descriptions, "; "));
}

}  // namespace fta::catalog_member
