#include "backup/primary_watcher.h"

#include "catalog/address_cache.h"
#include "common/clock.h"

namespace fta::backup {
namespace {

constexpr double kPollIntervalS = 0.03;  // Adds to the stall of a failover, because answers wait for the backup.

// A member can move to another address under the same name.
std::string make_member_key(const NodeConfig& node) { return format_address(node.host, node.port); }

}  // namespace

PrimaryWatcher::PrimaryWatcher(const catalog_member::Members& members) : members_(members) {
  const std::lock_guard lock(mutex_);
  watch_members(members.get_nodes());
  for (const catalog::ServerAddress& address : catalog::read_cached_addresses()) {
    NodeConfig node{.role = Role::catalog, .host = address.host, .port = address.port - kCatalogServerPort};
    node.name = make_member_key(node);  // The cache has no names.
    watch_members({node});
  }
}

PrimaryWatcher::~PrimaryWatcher() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
}

std::optional<Primary> PrimaryWatcher::find_primary() const {
  const std::lock_guard lock(mutex_);
  std::optional<Primary> newest;
  for (const auto& [name, primary] : primaries_) {
    if (!newest || primary.term > newest->term) newest = primary;
  }
  return newest;
}

void PrimaryWatcher::wait_for_new_primary(double timeout_s) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, Seconds(timeout_s), [&] { return std::exchange(has_new_primary_, false); });
}

void PrimaryWatcher::watch_members(const std::vector<NodeConfig>& nodes) {
  for (const NodeConfig& node : nodes) {
    const std::string key = make_member_key(node);
    if (is_stopping_ || threads_.contains(key)) continue;
    threads_[key] = run_periodically(kPollIntervalS, [this, node](const std::stop_token&) { poll_member(node); });
  }
}

void PrimaryWatcher::poll_member(const NodeConfig& node) {
  const auto state = members_.call<catalog_member::MemberState>(node, "/state");
  const std::lock_guard lock(mutex_);
  if (state) watch_members(state->members);  // A replacement is not in this node's configuration.
  if (!state || !state->is_primary) {
    primaries_.erase(make_member_key(node));
  } else if (std::exchange(primaries_[make_member_key(node)], {node, state->term}).term != state->term) {
    has_new_primary_ = true;
    changed_.notify_all();
  }
}

}  // namespace fta::backup
