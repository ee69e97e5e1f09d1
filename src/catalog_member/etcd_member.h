// Runs a member's etcd. Every start is a new etcd member with an empty directory, so none can vote with old state: it
// joins the running cluster as a learner, or, if there is none, a majority of the supervisors bootstraps a new one.
#pragma once

#include "catalog_member/etcd_client.h"
#include "catalog_member/member_directory.h"

namespace fta::catalog_member {

class EtcdMember {
 public:
  EtcdMember(const Members& members, const NodeConfig& node, const MemberDirectory& directory);

  // Waits for a majority of the supervisors, and starts the process. The previous process must be dead.
  Status start(const std::stop_token& stop);
  // Returns when this member votes and its cluster requires the password.
  Status wait_until_ready(const std::stop_token& stop);
  // To be called periodically. Fails if the process has exited, or if its cluster must be replaced.
  Status check_health(bool has_quorum);
  // Returns 0 unless the process has become ready and has passed every check since.
  pid_t get_usable_pid() const { return is_usable_ ? pid_ : 0; }
  // Announces that the process is dead.
  void reset();

  // Thread-safe.
  EtcdState get_state() const;
  EtcdClient& get_client() { return client_; }

 private:
  Status bootstrap_cluster(const std::string& token, const std::map<std::string, std::string>& initial_members);
  Status join_as_learner(const NodeConfig& peer, const std::string& token);
  Status start_process(const std::string& token, const std::vector<std::string>& member_names, bool is_new_cluster);
  Status try_to_become_ready();
  Status check_process_and_quorum(bool has_quorum);

  const Members& members_;
  const NodeConfig& node_;
  const MemberDirectory& directory_;
  EtcdClient client_;
  pid_t pid_ = 0;
  bool is_usable_ = false;
  std::string learner_id_;  // Empty for a voter.
  double quorum_lost_at_s_ = 0;

  mutable std::mutex mutex_;
  EtcdState state_;
};

// Returns the first numeric address of `host`.
Result<std::string> resolve_address(const std::string& host);

}  // namespace fta::catalog_member
