#include "catalog_server/deferred_commits.h"

#include <algorithm>
#include <cmath>

namespace fta::catalog_server {
namespace {

constexpr double kMaxDeferralS = 0.015;

}  // namespace

void DeferredCommits::add_batch(CommittedBatch committed) { batches_[++last_sequence_number_] = std::move(committed); }

std::vector<CommittedBatch> DeferredCommits::confirm_batches(int64_t last_sequence_number, const Commit& barrier) {
  std::vector<CommittedBatch> confirmed;
  while (!batches_.empty() && batches_.begin()->first <= last_sequence_number) {
    Commit& commit = confirmed.emplace_back(std::move(batches_.extract(batches_.begin()).mapped())).commit;
    commit.lsn = barrier.lsn;
  }
  return confirmed;
}

double DeferredCommits::get_barrier_due_at_s() const {
  return batches_.empty() ? INFINITY : batches_.begin()->second.committed_at_s + kMaxDeferralS;
}

std::vector<Call> DeferredCommits::remove_expired_calls(double now_s) {
  std::vector<Call> expired_calls;
  for (auto next = batches_.begin(); next != batches_.end();) {
    const auto entry = next++;
    std::vector<Call>& calls = entry->second.batch.calls;
    if (!std::ranges::all_of(calls, [&](const Call& call) { return call.has_expired(now_s); })) continue;
    std::ranges::move(calls, std::back_inserter(expired_calls));
    batches_.erase(entry);
  }
  return expired_calls;
}

}  // namespace fta::catalog_server
