#include "gateway/quota_cache.h"

#include "catalog/usage_operations.h"
#include "common/clock.h"

namespace fta::gateway {

Result<Quota> QuotaCache::fetch_quota(catalog::Catalog& catalog, int tape_copy_count) {
  constexpr double kLifetimeS = 5;
  if (const std::lock_guard lock(mutex_); get_monotonic_s() < expires_at_s_) return quota_;
  const catalog::TapeUsage usage = FTA_TRY(catalog.call(catalog::GetTapeUsage{}));
  const std::lock_guard lock(mutex_);
  expires_at_s_ = get_monotonic_s() + kLifetimeS;
  quota_ = {usage.live_bytes / tape_copy_count, usage.free_bytes / tape_copy_count};
  return quota_;
}

}  // namespace fta::gateway
