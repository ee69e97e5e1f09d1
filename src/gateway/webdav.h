// The WebDAV methods that act on names alone.
#pragma once

#include "gateway/call.h"

namespace fta::gateway {

Status handle_delete(const Call& call);
Status handle_mkcol(const Call& call);
Status handle_move(const Call& call);
Status handle_propfind(const Call& call);

}  // namespace fta::gateway
