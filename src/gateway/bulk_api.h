// The JSON API under /api/v1: the WLCG Tape REST API, and bulk delete.
#pragma once

#include "gateway/call.h"

namespace fta::gateway {

inline constexpr std::string_view kApiPrefix = "/api/v1";

// Precondition: call.path lies within kApiPrefix.
Status handle_api_call(const Call& call);

Status handle_discovery(const Gateway& gateway, http::Exchange& exchange);

}  // namespace fta::gateway
