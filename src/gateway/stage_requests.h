// The life cycle of a stage request in the WLCG Tape REST API.
#pragma once

#include "gateway/call.h"

namespace fta::gateway {

Status create_stage_request(const Call& call);
Status poll_stage_request(const Call& call, const std::string& request_id);
Status cancel_stage_files(const Call& call, const std::string& request_id);
Status delete_stage_request(const Call& call, const std::string& request_id);
Status release_files(const Call& call, const std::string& request_id);

}  // namespace fta::gateway
