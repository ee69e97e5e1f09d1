#include "gateway/push_attempt.h"

#include <spdlog/spdlog.h>

#include "common/random.h"

namespace fta::gateway {

using catalog::PushRecord;
using catalog::PushState;

namespace {

tl::unexpected<Error> make_delivered_error() {
  return make_error(ErrorCode::unavailable, "another request with this Idempotency-Key has sent the file");
}

}  // namespace

PushAttempt::PushAttempt(const Call& call, catalog::RequestIdentity identity, std::string conditions)
    : catalog_(call.gateway.get_catalog()),
      operation_{std::move(identity), call.path, std::move(conditions)},
      attempt_id_(generate_random_id()) {}

Result<PushRecord> PushAttempt::look_up_record() const { return store_record({}); }

Status PushAttempt::check_not_delivered() const {
  const PushRecord record = FTA_TRY(look_up_record());
  if (record.state == PushState::unsent || record.attempt_id == attempt_id_) return {};
  return make_delivered_error();
}

Status PushAttempt::claim_delivery(FileId file_id) {
  is_claim_requested_ = true;
  if (FTA_TRY(store_record({PushState::sent, attempt_id_, file_id})).attempt_id == attempt_id_) return {};
  return make_delivered_error();
}

Status PushAttempt::record_outcome(Status outcome) const {
  if (outcome) {
    FTA_TRY(store_record({PushState::verified, attempt_id_}));
  } else if (is_claim_requested_ && !is_possibly_stored_) {
    const auto record = store_record({PushState::unsent, attempt_id_});
    if (!record) spdlog::warn("a repeated push of {} will be refused: {}", operation_.path, record.error().message);
  }
  return outcome;
}

Result<PushRecord> PushAttempt::store_record(PushRecord record) const {
  if (!operation_.identity.is_client_key) return record;
  catalog::RecordPush operation = operation_;
  operation.record = std::move(record);
  return catalog_.call(operation);
}

}  // namespace fta::gateway
