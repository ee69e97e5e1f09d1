#include <cmath>
#include <sstream>

#include "bench/replay/trace.h"
#include "common/path.h"
#include "fuzz.h"

void check_input(std::string_view input) {
  std::istringstream stream{std::string(input)};
  const auto trace = fta::bench::parse_trace(stream);
  FTA_CHECK(trace || trace.error().message.starts_with("line "));
  if (!trace) return;
  double time_s = 0;
  for (const auto& operation : trace->operations) {
    FTA_CHECK(std::isfinite(operation.time_s) && operation.time_s >= time_s && operation.size >= 0);
    time_s = operation.time_s;
    for (const std::string& path : operation.paths) FTA_CHECK(fta::normalize_path(path).value() == path);
  }
  for (const auto& preload : trace->preloads) FTA_CHECK(preload.size >= 0 && preload.tape >= 0);
}
