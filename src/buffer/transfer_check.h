// A transfer test measures the slowest of a node's link and disk, in either direction: the node receives 16 MiB, syncs
// them, reads them from its device and sends them back.
#pragma once

#include "buffer/replica_store.h"
#include "http/client.h"
#include "http/server.h"

namespace fta::buffer {

inline constexpr const char* kTransferTestPath = "/api/internal/transfer-test";

// Returns the bytes per second of the slower direction. A test that fails, or that is cancelled at its timeout, counts
// as one that took that timeout.
double run_transfer_test(const http::Client& client, const std::string& node_url);

Status serve_transfer_test(const ReplicaStore& store, http::Exchange& exchange);

}  // namespace fta::buffer
