#include "gateway/upload_intents.h"

#include "catalog/upload_intent_operations.h"
#include "common/clock.h"

namespace fta::gateway {
namespace {

template <class Operation>
Status call_if_client_cleans_up(const Call& call, const std::string& path) {
  if (call.deletes_after_failed_upload() && call.principal.has_permission_anywhere(auth::Permission::modify)) {
    FTA_TRY(call.gateway.get_catalog().call(Operation{call.principal.subject, path}));
  }
  return {};
}

}  // namespace

Status record_upload_intent(const Call& call) {
  return call_if_client_cleans_up<catalog::RecordUploadIntent>(call, call.path);
}

Status match_upload_intent(const Call& call, const std::string& destination) {
  return call_if_client_cleans_up<catalog::MatchUploadIntent>(call, destination);
}

Status lift_upload_intents(const Call& call, const catalog::Entry& entry) {
  if (!entry.is_directory) return call_if_client_cleans_up<catalog::ExemptFromUploadIntents>(call, call.path);
  return call.lists_directory() ? call_if_client_cleans_up<catalog::ClearUploadIntents>(call, call.path) : Status();
}

Status check_upload_intents(const Call& call) {
  constexpr double kTimeoutS = 1;
  constexpr double kIntervalS = 0.02;
  const double deadline_s = get_monotonic_s() + kTimeoutS;
  while (true) {
    Status status = call_if_client_cleans_up<catalog::CheckUploadIntents>(call, call.path);
    if (status || status.error().code != ErrorCode::precondition_failed || get_monotonic_s() > deadline_s ||
        !sleep_for(kIntervalS, call.exchange.get_stop_token())) {
      return status;
    }
  }
}

}  // namespace fta::gateway
