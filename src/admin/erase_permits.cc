#include "admin/erase_permits.h"

#include "catalog/admin_operations.h"
#include "common/clock.h"

namespace fta::admin {

Result<std::vector<std::string>> wait_for_erases(catalog::Catalog& catalog,
                                                 const std::vector<std::string>& tape_names) {
  constexpr double kTimeoutS = 2;
  constexpr double kPollIntervalS = 0.05;
  const double deadline_s = get_monotonic_s() + kTimeoutS;
  while (true) {
    const auto permits = FTA_TRY(catalog.call(catalog::ListErasePermits{tape_names}));
    const auto pending = std::ranges::find(permits, false, &catalog::ErasePermit::has_ended);
    if (pending == permits.end()) {
      std::vector<std::string> warnings(permits.size());
      std::ranges::transform(permits, warnings.begin(), [](const catalog::ErasePermit& permit) {
        return fmt::format("tape {} was being erased when it was disabled; its deleted files may be gone", permit.tape);
      });
      return warnings;
    }
    if (get_monotonic_s() >= deadline_s) {
      return make_error(ErrorCode::unavailable,
                        "tape {0} gets no new mount, but tape server {1} has not confirmed an erase of it that was "
                        "permitted before; repeat the command once {1} has continued, restarted or been removed",
                        pending->tape, pending->node);
    }
    sleep_for(kPollIntervalS);
  }
}

}  // namespace fta::admin
