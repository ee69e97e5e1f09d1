#include "tape/shared_scan.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "common/file.h"
#include "common/json.h"

namespace fta::tape {
namespace {

constexpr const char* kLockFileName = "scan.lock";  // Holds the start time of the last complete scan.
constexpr double kLockRetryIntervalS = 0.1;

bool has_scan_since(const std::filesystem::path& path, double requested_at_s) {
  const double started_at_s = read_file(path).and_then(parse_json<double>).value_or(0);
  // A time in the future is from before a backward clock step.
  return requested_at_s <= started_at_s && started_at_s <= get_unix_time_s();
}

}  // namespace

Status run_shared_scan(const SharedScan& request, const std::function<Status()>& scan, const std::stop_token& stop) {
  const std::filesystem::path path = request.library_directory / kLockFileName;
  const Result<File> lock_file = File::open(path, O_RDWR | O_CREAT);
  if (!lock_file) return scan();
  const double deadline_s = get_monotonic_s() + request.lock_timeout_s;
  while (true) {
    const bool may_scan = lock_file->try_lock().value_or(true) || get_monotonic_s() >= deadline_s;
    if (has_scan_since(path, request.requested_at_s)) return {};
    if (may_scan) break;
    if (!sleep_for(kLockRetryIntervalS, stop)) return make_error(ErrorCode::cancelled, "the tape server is stopping");
  }
  const double started_at_s = get_unix_time_s();
  FTA_TRY(scan());
  if (const Status status = lock_file->write_at(0, fmt::format("{:24.6f}\n", started_at_s)); !status) {
    spdlog::warn("the library's other servers will repeat this scan: {}", status.error().message);
  }
  return {};
}

}  // namespace fta::tape
