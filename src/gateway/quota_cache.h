// The archive's used and available bytes, for the quota properties of PROPFIND (RFC 4331).
#pragma once

#include <mutex>

#include "catalog/catalog.h"

namespace fta::gateway {

struct Quota {
  int64_t used_bytes = 0;
  int64_t available_bytes = 0;
};

// Thread-safe. The catalog reads every tape for these sums, so they are kept for a few seconds.
class QuotaCache {
 public:
  // In bytes of files that have `tape_copy_count` copies each.
  Result<Quota> fetch_quota(catalog::Catalog& catalog, int tape_copy_count);

 private:
  std::mutex mutex_;
  Quota quota_;
  double expires_at_s_ = 0;
};

}  // namespace fta::gateway
