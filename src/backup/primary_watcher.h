// Finds the catalog's primary. Each member is asked by its own thread, so that a silent one delays nothing.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "catalog_member/members.h"

namespace fta::backup {

struct Primary {
  NodeConfig node;
  int64_t term = 0;
};

// Thread-safe.
class PrimaryWatcher {
 public:
  explicit PrimaryWatcher(const catalog_member::Members& members);
  ~PrimaryWatcher();

  // Returns the member with the highest term that has committed, of those that answered their last call.
  std::optional<Primary> find_primary() const;

  // Returns after `timeout_s`, or as soon as a member has claimed a term since the last return.
  void wait_for_new_primary(double timeout_s);

 private:
  // Requires mutex_.
  void watch_members(const std::vector<NodeConfig>& nodes);
  void poll_member(const NodeConfig& node);

  const catalog_member::Members& members_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  bool has_new_primary_ = false;
  bool is_stopping_ = false;
  std::map<std::string, Primary> primaries_;     // By address. A deposed one can still claim its term.
  std::map<std::string, std::jthread> threads_;  // By address.
};

}  // namespace fta::backup
