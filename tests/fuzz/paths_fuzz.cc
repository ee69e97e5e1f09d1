#include "common/path.h"
#include "fuzz.h"
#include "gateway/paths.h"

void check_input(std::string_view input) {
  for (const auto parse : {fta::normalize_path, fta::gateway::parse_json_path, fta::gateway::parse_url_path}) {
    const auto path = parse(input);
    if (!path) continue;
    FTA_CHECK(fta::normalize_path(*path).value() == *path && fta::is_within_directory(*path, "/"));
    FTA_CHECK(fta::is_printable_text(*path) && path->size() <= fta::kMaxPathBytes);
    for (const char* forbidden : {"//", "/./", "/../"}) {
      FTA_CHECK(*path == "/" || (*path + "/").find(forbidden) == std::string::npos);
    }
  }
}
