#include "catalog_server/backup_waiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/clock.h"
#include "common/json.h"

namespace fta::catalog_server {
namespace {

// Between these bounds, the delay before a poll is kPollDelayFraction of the time already waited.
constexpr double kMinPollDelayS = 0.0001;
constexpr double kMaxPollDelayS = 0.02;
constexpr double kPollDelayFraction = 0.2;
constexpr double kQueryTimeoutS = 10;

struct BackupPosition {
  int64_t lsn = 0;
  std::optional<std::string> halt_message;
  FTA_FIELDS(BackupPosition, lsn, halt_message)
};

}  // namespace

BackupWaiter::BackupWaiter(const ClusterConfig& config, const NodeConfig& member)
    : is_enabled_(config.settings.backup_nodes > 0 && config.settings.backup_is_synchronous),
      connection_parameters_(catalog::make_client_parameters(config, member)) {
  std::vector<std::string> names;
  for (const NodeConfig& node : select_nodes(config.nodes, Role::backup)) names.push_back(node.name);
  node_names_json_ = format_json(names);
}

Status BackupWaiter::wait_for_lsn(int64_t lsn, double deadline_s, const catalog::AbandonCheck& is_stopped) {
  if (!is_enabled_) return {};
  const double started_at_s = get_monotonic_s();
  while (backup_lsn_ < lsn) {
    if (is_stopped() || get_monotonic_s() > deadline_s) {
      if (!is_stopped() && std::exchange(warned_lsn_, backup_lsn_) != backup_lsn_) {
        spdlog::warn("calls fail, because no backup node has received the WAL after LSN {:X}", backup_lsn_);
      }
      return make_error(ErrorCode::unavailable, "no backup node has received the commit");
    }
    backup_lsn_ = std::max(backup_lsn_, FTA_TRY(query_backup_lsn(is_stopped)));
    if (backup_lsn_ >= lsn) break;
    sleep_for(std::clamp((get_monotonic_s() - started_at_s) * kPollDelayFraction, kMinPollDelayS, kMaxPollDelayS));
  }
  return {};
}

Result<int64_t> BackupWaiter::query_backup_lsn(const catalog::AbandonCheck& is_stopped) {
  const catalog::AbandonCheck is_overdue = catalog::make_deadline_check(kQueryTimeoutS);
  const auto should_abandon = [&] { return is_stopped() || is_overdue(); };
  const auto position = [&]() -> Result<BackupPosition> {
    if (!connection_ || !connection_->is_reusable()) {
      connection_ = FTA_TRY(catalog::Connection::open(connection_parameters_, should_abandon));
    }
    return connection_->execute_sql("SELECT fta.get_backup_position($1)", {node_names_json_.c_str()}, should_abandon)
        .and_then(parse_json<BackupPosition>);
  }();
  // Any other code would tell the caller that its transaction was rolled back.
  if (!position) return make_error(ErrorCode::unavailable, "waiting for a backup node: {}", position.error().message);
  if (position->halt_message) return make_error(ErrorCode::halted, "{}", *position->halt_message);
  return position->lsn;
}

}  // namespace fta::catalog_server
