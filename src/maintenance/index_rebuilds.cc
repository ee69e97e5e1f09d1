#include "maintenance/index_rebuilds.h"

#include <spdlog/spdlog.h>

#include "catalog/maintenance_operations.h"
#include "common/clock.h"

namespace fta::maintenance {
namespace {

// A rebuild holds a snapshot, which keeps vacuum from the queue tables. So it is followed by a pause this many times as
// long, also if it fails.
constexpr double kPauseFactor = 20;

}  // namespace

Status rebuild_next_index(catalog::Catalog& catalog, catalog::Term term, const std::stop_token& stop) {
  const std::optional<std::string> sql = FTA_TRY(catalog.call(catalog::GetIndexStatement{term})).sql;
  if (!sql) return {};
  const double start_s = get_monotonic_s();
  Status status = catalog.execute_utility_statement(*sql, stop);
  const double duration_s = get_monotonic_s() - start_s;
  if (status) {
    spdlog::info("{} took {:.2f} s", *sql, duration_s);
  } else {
    spdlog::warn("{} failed after {:.2f} s: {}", *sql, duration_s, status.error().message);
  }
  sleep_for(kPauseFactor * duration_s, stop);
  return status;
}

}  // namespace fta::maintenance
