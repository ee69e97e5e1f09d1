#pragma once

#include <filesystem>
#include <stop_token>

#include "auth/token_authority.h"
#include "bench/replay/history.h"
#include "catalog/catalog.h"
#include "client/client.h"

namespace fta::bench {

// The running cluster of one replay, and the record of what it answered.
struct Testbed {
  std::filesystem::path directory;
  const ClusterConfig& config;
  const auth::TokenAuthority& authority;
  client::Client& client;     // Has the admin token.
  catalog::Catalog& catalog;  // For preloading and for choosing the node to kill; never for a user's operation.
  History& history;
  Recorder& recorder;
  double stall_timeout_s = 0;  // How long a phase waits without progress.
  std::stop_token stop;        // Requested by SIGINT and SIGTERM.
};

inline bool is_on_disk(std::optional<catalog::Locality> locality) {
  return locality == catalog::Locality::disk || locality == catalog::Locality::disk_and_tape;
}

// True if the file needs no further tape copy. An empty file has none.
inline bool is_archived(catalog::Locality locality) {
  using catalog::Locality;
  return locality == Locality::tape || locality == Locality::disk_and_tape || locality == Locality::none;
}

}  // namespace fta::bench
