// The server's side of one request. Internal to this module.
#pragma once

#include "http/connection.h"
#include "http/memory_budget.h"
#include "http/server.h"

namespace fta::http {

// Reads one request from `connection` and answers it with `handler`. Returns true if another request can follow, which
// requires `allows_keep_alive`.
bool serve_request(Connection& connection, const Handler& handler, const ServerOptions& options,
                   const std::stop_token& stop, bool allows_keep_alive, MemoryBudgets& budgets);

}  // namespace fta::http
