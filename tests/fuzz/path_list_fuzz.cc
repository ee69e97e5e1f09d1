#include "cli/path_list.h"
#include "fuzz.h"

void check_input(std::string_view input) {
  const auto paths = fta::cli::parse_path_list(input, "list");
  if (!paths) return;
  std::string canonical_list;
  for (const std::string& path : *paths) canonical_list += path + "\n";
  FTA_CHECK(fta::cli::parse_path_list(canonical_list, "list").value() == *paths);
}
