#include "admin/erase_permits.h"

#include "admin/library_servers.h"
#include "catalog/admin_operations.h"
#include "catalog/tape_operations.h"
#include "common/api.h"
#include "common/clock.h"
#include "common/random.h"
#include "node/addressing.h"

namespace fta::admin {
namespace {

// A drive holds the cartridge's lock from before its permit until after its erase, so a free lock ends the permit.
// Returns whether it has. Asks a random server, because any of them can be stalled.
Result<bool> end_permit_if_unlocked(const node::NodeContext& context, const catalog::ErasePermit& permit) {
  constexpr double kQueryTimeoutS = 1;
  const auto servers = FTA_TRY(list_library_servers(context, permit.tape));
  const catalog::NodeInfo& server = servers[static_cast<size_t>(draw_fraction() * static_cast<double>(servers.size()))];
  const http::ClientRequest request{
      .method = "POST",
      .url = server.url + kCartridgeLockTarget + node::format_recipient_query(server.node_id),
      .io_timeout_s = kQueryTimeoutS};
  if (FTA_TRY(context.client.send_json<bool>(request, CartridgeLockQuery{permit.tape}))) return false;
  FTA_TRY(context.get_catalog().call(catalog::FinishErase{permit.mount_id}));
  return true;
}

}  // namespace

Result<std::vector<std::string>> wait_for_erases(const node::NodeContext& context,
                                                 const std::vector<std::string>& tape_names) {
  constexpr double kTimeoutS = 2;
  constexpr double kPollIntervalS = 0.05;
  const double deadline_s = get_monotonic_s() + kTimeoutS;
  while (true) {
    const auto permits = FTA_TRY(context.get_catalog().call(catalog::ListErasePermits{tape_names}));
    const auto pending = std::ranges::find(permits, false, &catalog::ErasePermit::has_ended);
    if (pending == permits.end()) {
      std::vector<std::string> warnings(permits.size());
      std::ranges::transform(permits, warnings.begin(), [](const catalog::ErasePermit& permit) {
        return fmt::format("tape {} was being erased when it was disabled; its deleted files may be gone", permit.tape);
      });
      return warnings;
    }
    const Result<bool> has_ended = end_permit_if_unlocked(context, *pending);
    if (has_ended.value_or(false)) continue;
    if (get_monotonic_s() >= deadline_s) {
      return make_error(ErrorCode::unavailable,
                        "tape {0} gets no new mount, but tape server {1} has not confirmed an erase of it that was "
                        "permitted before, and {2}; repeat the command once {1} has continued, or once its process has "
                        "ended and a server of its library is up",
                        pending->tape, pending->node,
                        has_ended ? "the cartridge is still locked" : has_ended.error().message);
    }
    sleep_for(kPollIntervalS);
  }
}

}  // namespace fta::admin
