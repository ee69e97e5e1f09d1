#include "maintenance/index_rebuilds.h"

#include <spdlog/spdlog.h>

#include "catalog/maintenance_operations.h"
#include "common/clock.h"

namespace fta::maintenance {
namespace {

constexpr double kCheckIntervalS = 5;
// A rebuild holds a snapshot, which keeps vacuum from the queue tables. So it is followed by a pause this many times as
// long, also if it fails.
constexpr double kPauseFactor = 20;

void run_statement(catalog::Catalog& catalog, const std::string& sql, const std::stop_token& stop) {
  const double start_s = get_monotonic_s();
  const Status status = catalog.execute_utility_statement(sql, stop);
  const double duration_s = get_monotonic_s() - start_s;
  if (status) {
    spdlog::info("{} took {:.2f} s", sql, duration_s);
  } else {
    spdlog::warn("{} failed after {:.2f} s: {}", sql, duration_s, status.error().message);
  }
  sleep_for(kPauseFactor * duration_s, stop);
}

}  // namespace

std::jthread start_index_rebuilds(catalog::Catalog& catalog, catalog::Term term) {
  return run_periodically(kCheckIntervalS, [&catalog, term](const std::stop_token& stop) {
    const Result<catalog::IndexStatement> statement = catalog.call(catalog::GetIndexStatement{term});
    if (!statement) return spdlog::warn("the index check will be repeated: {}", statement.error().message);
    if (statement->sql) run_statement(catalog, *statement->sql, stop);
  });
}

}  // namespace fta::maintenance
