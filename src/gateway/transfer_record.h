// Keeps the catalog's records of a running transfer from expiring.
#pragma once

#include "catalog/transfer_operations.h"
#include "common/clock.h"
#include "gateway/gateway.h"

namespace fta::gateway {

class RenewalTimer {
 public:
  explicit RenewalTimer(const Settings& settings) : interval_s_(std::min(settings.idle_timeout_s, kMaxIntervalS)) {}

  // Returns true, and starts the next interval, if the current one has ended.
  bool restart_if_due() {
    if (get_monotonic_s() < started_at_s_ + interval_s_) return false;
    started_at_s_ = get_monotonic_s();
    return true;
  }

 private:
  static constexpr double kMaxIntervalS = 300;
  double interval_s_;
  double started_at_s_ = get_monotonic_s();
};

// See catalog/transfer_operations.h. The record is closed on destruction.
class TransferRecord {
 public:
  TransferRecord(Gateway& gateway, catalog::OpenTransfer transfer)
      : gateway_(gateway), transfer_(std::move(transfer)), timer_(gateway.get_settings()) {}
  TransferRecord(const TransferRecord&) = delete;
  TransferRecord& operator=(const TransferRecord&) = delete;
  ~TransferRecord();

  // Call it before each part of the transfer. Renewals run in the background, so that the transfer continues during a
  // catalog outage.
  Status open_or_renew();

  // For a failed transfer: closing the record could overtake the delayed record of the failure.
  void skip_close();

  // For a read that has been sent completely: replaces the record with that of a cut at its end.
  void close_as_cut_read();

 private:
  struct Renewal {
    const double started_at_s = get_monotonic_s();
    std::mutex attempt_mutex;
    std::atomic<bool> is_pending = true;
  };

  // Waits for a running attempt, which would otherwise reopen a closed record.
  void cancel_renewal();

  Gateway& gateway_;
  catalog::OpenTransfer transfer_;
  RenewalTimer timer_;
  std::shared_ptr<Renewal> renewal_;  // The latest one, if any.
  bool is_open_ = false;
};

}  // namespace fta::gateway
