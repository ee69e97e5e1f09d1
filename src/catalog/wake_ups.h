// Hints from the catalog server that a poll would find work. One can be lost, so every listener also polls slowly.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>

#include "common/fields.h"
#include "common/ids.h"

namespace fta::catalog {

// functions/wake_ups.sql says which changes cause each one.
// term     every node    the catalog has a new primary, which has no report yet
// nodes    every node    the node list has changed
// notices  buffer node   PollReplicaNotices has a new answer
// mounts   tape server   SyncDrives has a new answer
// tick     leader        GetSchedulerView has a new answer
// others   leader        maintenance tasks have work
BOOST_DEFINE_ENUM_CLASS(WakeUp, term, nodes, notices, mounts, tick, purge, repairs, repacks, reclaim, pins, links)

// The topic on which `node_id` receives the names of its wake-ups. Every node also subscribes to that of the zero id.
inline std::string get_wake_up_topic(NodeId node_id) { return fmt::format("wake_ups/{}", node_id); }

// Delivers wake-ups to the threads of one process. Thread-safe.
class WakeUps {
  struct Channel {
    int64_t notification_count = 0;
    std::condition_variable_any notified;
  };

 public:
  // Belongs to one thread. It misses no wake-up since its construction, but merges those between two waits.
  class Listener {
   public:
    Listener(WakeUps& wake_ups, WakeUp wake_up);

    // Returns false if `timeout_s` passes, or `stop` is requested, without a wake-up.
    bool wait_for_wake_up(double timeout_s, const std::stop_token& stop = {});

   private:
    std::mutex* mutex_;
    Channel* channel_ = nullptr;
    int64_t seen_count_ = 0;
  };

  void notify_listeners(WakeUp wake_up);

 private:
  std::mutex mutex_;
  std::map<WakeUp, Channel> channels_;
};

}  // namespace fta::catalog
