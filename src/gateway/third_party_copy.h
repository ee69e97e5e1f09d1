// HTTP third-party copy: this node pulls a file from another server, or pushes one to it.
#pragma once

#include "gateway/call.h"

namespace fta::gateway {

// True if comma-separated `allowed_hosts` has the host of `url`, alone or with its port.
bool is_host_allowed(const http::Url& url, std::string_view allowed_hosts);

Status handle_copy(const Call& call);

}  // namespace fta::gateway
