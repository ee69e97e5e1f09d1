// Lets the attempts of a pushing COPY with one Idempotency-Key deliver the file at most once (R2).
#pragma once

#include "catalog/transfer_operations.h"
#include "gateway/call.h"

namespace fta::gateway {

// Makes no catalog call for a request without Idempotency-Key.
class PushAttempt {
 public:
  // `conditions` describes the destination and the request's options.
  PushAttempt(const Call& call, catalog::RequestIdentity identity, std::string conditions);

  // Returns what earlier attempts have recorded.
  Result<catalog::PushRecord> look_up_record() const;

  // Must succeed before the head of a PUT, at which a destination can truncate the file of another attempt.
  Status check_not_delivered() const;

  // Must succeed before the write that completes a PUT. Fails if another attempt may have delivered the file.
  Status claim_delivery(FileId file_id);

  // Whether the destination may have stored the file of this attempt.
  void set_possibly_stored(bool is_possibly_stored) { is_possibly_stored_ = is_possibly_stored; }

  // Records a success for repeats, or lets a repeat deliver the file if this attempt has not. Returns `outcome`, or the
  // failure to record a success.
  Status record_outcome(Status outcome) const;

 private:
  Result<catalog::PushRecord> store_record(catalog::PushRecord record) const;

  catalog::Catalog& catalog_;
  const catalog::RecordPush operation_;
  const std::string attempt_id_;
  bool is_claim_requested_ = false;
  bool is_possibly_stored_ = false;
};

}  // namespace fta::gateway
