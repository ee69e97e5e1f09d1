#include "catalog_server/backup_waiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/backup_operations.h"
#include "catalog/position.h"
#include "common/clock.h"
#include "common/json.h"

namespace fta::catalog_server {
namespace {

// Between these bounds, the delay before a poll is kPollDelayFraction of the time already waited.
constexpr double kMinPollDelayS = 0.0001;
constexpr double kMaxPollDelayS = 0.02;
constexpr double kPollDelayFraction = 0.2;
constexpr double kQueryTimeoutS = 10;

// See get_backup_position in backup.sql.
struct BackupQuery {
  bool is_synchronous = true;
  std::optional<catalog::CatalogPosition> confirmation;
  FTA_FIELDS(BackupQuery, is_synchronous, confirmation)
};

struct BackupPosition {
  int64_t lsn = 0;
  int64_t confirmation_lsn = 0;
  std::optional<std::string> halt_message;
  FTA_FIELDS(BackupPosition, lsn, confirmation_lsn, halt_message)
};

}  // namespace

BackupWaiter::BackupWaiter(const ClusterConfig& config, const NodeConfig& member, std::string term_id)
    : is_synchronous_(config.settings.backup_is_synchronous),
      term_id_(std::move(term_id)),
      connection_parameters_(catalog::make_client_parameters(config, member)) {}

bool BackupWaiter::register_commit(const Batch& batch, const Commit& commit) {
  // The term begins with this call, and a backup node repeats it before it streams.
  if (batch.get_function() == catalog::RecordBackupInventory::kFunction && commit.responses.back() != "[]") {
    has_backup_nodes_ = true;
  }
  if (!has_backup_nodes_ || commit.lsn == 0 || std::ranges::none_of(batch.calls, &Call::waits_for_backup)) return false;
  if (batch.get_durability() == catalog::Durability::unreplicated) return true;  // Nothing acts on it.
  for (int64_t lsn = committed_lsn_; lsn < commit.lsn && !committed_lsn_.compare_exchange_weak(lsn, commit.lsn);) {
  }
  return true;
}

Status BackupWaiter::wait_for_commit(double registered_at_s, double deadline_s,
                                     const catalog::AbandonCheck& is_stopped) {
  const double started_at_s = get_monotonic_s();
  while (received_.created_at_s <= registered_at_s) {
    if (is_stopped() || get_monotonic_s() > deadline_s) {
      if (!is_stopped() && std::exchange(warned_lsn_, received_.lsn) != received_.lsn) {
        spdlog::warn("calls fail, because no backup node has received the WAL after LSN {:X}", received_.lsn);
      }
      return make_error(ErrorCode::unavailable, "no backup node has received the commit");
    }
    if (Status status = poll_backup(is_stopped); !status) return is_synchronous_ ? status : Status();
    if (!pending_) continue;
    sleep_for(std::clamp((get_monotonic_s() - started_at_s) * kPollDelayFraction, kMinPollDelayS, kMaxPollDelayS));
  }
  return {};
}

Status BackupWaiter::poll_backup(const catalog::AbandonCheck& is_stopped) {
  const double started_at_s = get_monotonic_s();  // Before committed_lsn_ is read.
  BackupQuery query{is_synchronous_};
  if (!pending_) query.confirmation = {term_id_, committed_lsn_};
  const catalog::AbandonCheck is_overdue = catalog::make_deadline_check(kQueryTimeoutS);
  const auto should_abandon = [&] { return is_stopped() || is_overdue(); };
  const auto position = [&]() -> Result<BackupPosition> {
    if (!connection_ || !connection_->is_reusable()) {
      connection_ = FTA_TRY(catalog::Connection::open(connection_parameters_, should_abandon));
    }
    return connection_->execute_sql("SELECT fta.get_backup_position($1)", {format_json(query).c_str()}, should_abandon)
        .and_then(parse_json<BackupPosition>);
  }();
  // Any other code would tell the caller that its transaction was rolled back.
  if (!position) return make_error(ErrorCode::unavailable, "waiting for a backup node: {}", position.error().message);
  if (position->halt_message) return make_error(ErrorCode::halted, "{}", *position->halt_message);
  if (!pending_) pending_ = Confirmation{started_at_s, position->confirmation_lsn};
  if (position->lsn >= pending_->lsn) {
    received_ = *pending_;
    pending_.reset();
  }
  return {};
}

}  // namespace fta::catalog_server
