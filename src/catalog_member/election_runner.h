// Runs the election's state machine: its clock, its messages, its state file and the primary's probe commits.
#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "catalog/member_history.h"
#include "catalog_member/election.h"
#include "catalog_member/member_directory.h"
#include "catalog_member/members.h"

namespace fta::catalog_member {

using catalog::AddressBook;
using catalog::MemberAddress;

// The body of a request to /election, and of its response.
struct ElectionEnvelope {
  ElectionMessage message;
  AddressBook addresses;  // The sender's own replaces a known one, so a member can move.
  FTA_FIELDS(ElectionEnvelope, message, addresses)
};

// Thread-safe. No thread holds its lock during I/O.
class ElectionRunner {
 public:
  // Keeps `members` up to date. A new member starts from the configured member list. `on_change` is called under
  // the lock after each change of the term, the role or the members, and must not block.
  static Result<std::unique_ptr<ElectionRunner>> start(Members& members, const NodeConfig& node,
                                                       const MemberDirectory& directory,
                                                       const catalog::MemberHistory& history, bool is_new,
                                                       std::function<void(const ElectionStatus&)> on_change);
  ~ElectionRunner();

  ElectionEnvelope exchange_messages(const ElectionEnvelope& request);

  // Calls `function` with the state machine, and then advances it.
  template <class Function>
  auto update_election(const Function& function) {
    const std::lock_guard lock(mutex_);
    advance_election();
    if constexpr (std::is_void_v<decltype(function(election_))>) {
      function(election_);
      advance_election();
    } else {
      auto result = function(election_);
      advance_election();
      return result;
    }
  }

  // Returns the current order once its id differs from `known_id`, or after `timeout_s`.
  Order wait_for_order(int64_t known_id, double timeout_s, const std::stop_token& stop);

  // False for a primary that has been paused, even before it learns of its successor.
  bool has_recent_commit() const;
  // For how long probes have committed without a gap.
  double get_committing_duration_s() const;

 private:
  struct StateFile;

  ElectionRunner(Members& members, const NodeConfig& node, const MemberDirectory& directory,
                 const catalog::MemberHistory& history, const StateFile& file,
                 const std::vector<std::string>& configured_names);

  // These need the lock.
  void advance_election();
  void receive_envelope(const ElectionEnvelope& envelope);
  ElectionEnvelope make_envelope(const std::string& recipient);
  // Empty unless this member has caught up, because its list can be an old one until then.
  AddressBook list_current_members() const;

  void send_messages(const std::string& recipient, const std::stop_token& stop);
  void save_states(const std::stop_token& stop);
  void commit_probes(const std::stop_token& stop);

  Members& members_;
  const NodeConfig& node_;
  const MemberDirectory& directory_;
  const catalog::MemberHistory& history_;
  std::function<void(const ElectionStatus&)> on_change_;
  std::atomic<int64_t> primary_term_ = 0;  // Zero unless this member is the primary.
  std::atomic<double> committing_since_s_ = 0;
  std::atomic<double> committed_at_s_ = 0;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  Election election_;
  AddressBook addresses_;
  std::vector<std::string> configured_names_;  // Those of the inventory and of rule 13.
  std::set<std::string> recipient_names_;
  AddressBook active_addresses_;  // Of the listed and the live members.
  ElectionStatus announced_status_;
  int64_t announced_order_id_ = 0;
  int64_t change_count_ = 0;  // Each change makes the senders send at once.
  double election_time_s_ = 0;
  double advanced_at_s_ = 0;
  bool is_stopping_ = false;
  std::map<std::string, std::jthread> senders_;
  std::vector<std::jthread> threads_;
};

}  // namespace fta::catalog_member
