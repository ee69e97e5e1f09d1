#include "fuzz.h"
#include "gateway/item_parser.h"

void check_input(std::string_view input) {
  fta::json::array items;
  bool has_truncated_item = false;
  const auto add_item = [&](const fta::json::value& item, bool is_truncated) {
    items.push_back(item);
    has_truncated_item |= is_truncated;
    return fta::Status();
  };
  if (!fta::gateway::parse_items(input, {"paths", 100}, add_item) || has_truncated_item) return;
  FTA_CHECK(fta::format_json(fta::parse_json(input).value().at("paths")) == fta::json::serialize(items));
}
