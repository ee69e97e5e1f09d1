// Finds the faults of PostgreSQL that its open connections do not show.
#pragma once

#include "catalog_member/election_runner.h"

namespace fta::catalog_member {

// Thread-safe. It counts samples instead of reading a clock, so that a pause of the machine is no fault.
class ServerWatchdog {
 public:
  ServerWatchdog(const Members& members, const NodeConfig& node, ElectionRunner& runner);

  // Returns the other members whose PostgreSQL runs, but has not accepted a new connection from this machine.
  std::vector<std::string> list_unreachable_members() const;
  // Fails once for each fault that needs a restart of this member's PostgreSQL.
  Status take_fault();

 private:
  struct ProcessSample {
    std::string context_switch_counts;
    int unchanged_count = 0;
  };

  void ping_servers();
  void open_session();
  void sample_processes();

  const Members& members_;
  const NodeConfig& node_;
  ElectionRunner& runner_;
  int rejected_ping_count_ = 0;
  std::map<pid_t, ProcessSample> samples_;
  mutable std::mutex mutex_;
  std::vector<std::string> unreachable_names_;
  Status fault_;
  std::jthread ping_thread_;
  std::jthread session_thread_;
  std::jthread sample_thread_;
};

}  // namespace fta::catalog_member
