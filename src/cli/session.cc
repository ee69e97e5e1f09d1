#include "cli/session.h"

#include <algorithm>

#include "common/clock.h"

namespace fta::cli {
namespace {

constexpr double kDefaultTransferTimeoutS = 300;
constexpr int kUnreportedAttemptCount = 3;
constexpr double kMinPollIntervalS = 0.05;
constexpr double kMaxPollIntervalS = 10;

}  // namespace

client::CallOptions Session::make_transfer_options(Progress& progress, int64_t file_size) const {
  constexpr int64_t kMaxSmallFileBytes = 64 << 10;  // Larger files need the bandwidth of several nodes.
  const double transfer_timeout_s = timeout_s.value_or(kDefaultTransferTimeoutS);
  const auto report = [&progress, transfer_timeout_s](const Error& error, int attempt_index) {
    if (attempt_index == kUnreportedAttemptCount && error.is_retryable()) {
      const bool is_full = error.code == ErrorCode::buffer_full;
      progress.print_notice(fmt::format("{}; retrying for up to {} (--timeout)",
                                        is_full ? "the archive's buffer is full" : error.message,
                                        format_duration(transfer_timeout_s)));
    }
    return true;
  };
  return {
      .timeout_s = transfer_timeout_s, .on_attempt_error = report, .shares_endpoint = file_size <= kMaxSmallFileBytes};
}

Status Session::wait_until(std::string_view description, const std::function<Result<bool>()>& poll) const {
  const double started_at_s = get_monotonic_s();
  while (!FTA_TRY(poll())) {
    const double elapsed_s = get_monotonic_s() - started_at_s;
    const double remaining_s = timeout_s ? *timeout_s - elapsed_s : kMaxPollIntervalS;
    if (remaining_s <= 0) {
      return make_error(ErrorCode::timeout, "timed out after {} (--timeout) waiting for {}", format_duration(elapsed_s),
                        description);
    }
    sleep_for(std::min(std::clamp(elapsed_s / 20, kMinPollIntervalS, kMaxPollIntervalS), remaining_s));
  }
  return {};
}

}  // namespace fta::cli
