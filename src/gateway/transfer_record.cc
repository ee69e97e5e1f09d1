#include "gateway/transfer_record.h"

#include "common/progress.h"

namespace fta::gateway {

TransferRecord::~TransferRecord() {
  cancel_renewal();
  if (is_open_) gateway_.record_or_retry(catalog::CloseTransfer{transfer_});
}

Status TransferRecord::open_or_renew() {
  // The catalog can be serving other gateways, and expires a read's record after an hour.
  constexpr double kMaxRenewalDelayS = 1800;
  const bool is_renewing = renewal_ && renewal_->is_pending;
  if (!std::exchange(is_open_, true) ||
      (is_renewing && get_monotonic_s() > renewal_->started_at_s + kMaxRenewalDelayS)) {
    FTA_TRY(gateway_.get_catalog().call(transfer_));
    cancel_renewal();
  } else if (!is_renewing && timer_.restart_if_due()) {
    renewal_ = std::make_shared<Renewal>();
    gateway_.cleanups.add_task(
        [&catalog = gateway_.get_catalog(), transfer = transfer_, renewal = renewal_]() -> Status {
          const std::lock_guard lock(renewal->attempt_mutex);
          if (renewal->is_pending) FTA_TRY(catalog.call(transfer));
          renewal->is_pending = false;
          return {};
        });
  }
  return {};
}

void TransferRecord::skip_close() {
  cancel_renewal();
  is_open_ = false;
}

void TransferRecord::close_as_cut_read() {
  skip_close();
  gateway_.record_or_retry(catalog::RecordCutRead{transfer_.range, transfer_.range.end_offset, transfer_.read_id});
}

void TransferRecord::cancel_renewal() {
  if (!renewal_) return;
  renewal_->is_pending = false;
  const ExpectedWait wait;
  const std::lock_guard lock(renewal_->attempt_mutex);
}

}  // namespace fta::gateway
