// One member's part in the election of docs/election.md, as a state machine with no I/O and no clock.
#pragma once

#include <functional>

#include "catalog_member/election_types.h"
#include "common/result.h"

namespace fta::catalog_member {

// Not thread-safe. The caller passes inputs in any order, and calls advance() after them and at least ten times a
// second. It sends make_message() to the other members, syncs get_durable_state(), and has PostgreSQL execute
// get_order().
class Election {
 public:
  static constexpr double kResignTimeoutS = 5;
  static constexpr std::string_view kCreationForbiddenReason =
      "all members are empty, but the cluster has had a catalog; list its members, or run restore-catalog; a new "
      "cluster needs new secrets in an empty directory on every machine";

  // `incarnation` must be positive and far from all earlier ones, because it is incremented for each new copy.
  // `configured_names` are the members in the inventory, or in the MemberHistory if that has as many.
  Election(std::string name, int64_t incarnation, DurableState saved, double timeout_s,
           std::vector<std::string> configured_names = {});

  // Messages can be lost, delayed, duplicated and reordered.
  void receive_message(const ElectionMessage& message);
  void record_saved_state(const DurableState& state) { saved_ = state; }
  void record_server_state(const ServerState& state);
  // A primary commits probes. `lsn` is at or after the end of the commit, which a quorum has confirmed.
  std::optional<ProbeTicket> begin_probe() const;
  void record_probe_commit(const ProbeTicket& ticket, int64_t lsn);
  // `now_s` never decreases. It affects only when the member acts, and never safety.
  void advance(double now_s);

  // From now on the member ignores all messages and never leads. `reason` becomes its wait reason.
  void exclude_member(std::string reason);

  // Operator requests. A switchover proposes a term although there is a primary.
  Status request_switchover();
  // For the primary: changes the member list to `names`, step by step.
  Status request_members(std::vector<std::string> names);
  // For a minute, any majority that includes this member suffices, even if it has lost commits.
  void force_quorum() { forced_until_s_ = now_s_ + kForceDurationS; }

  ElectionMessage make_message(const std::string& recipient);
  ElectionStatus get_status() const;
  const DurableState& get_durable_state() const { return state_; }
  const Order& get_order() const { return order_; }
  // The statuses of the other members with which it has had a round trip within the timeout.
  std::vector<ElectionStatus> list_live_peers() const;
  // True if force_quorum is in effect on this member or a live one.
  bool has_forced_member() const { return !select_members(&ElectionStatus::is_forced).empty(); }
  // True if it is the primary, its term has committed, and a majority is in contact.
  bool is_established_primary() const;
  // True if the other members that have replayed the current term's WAL up to `position` are a majority of all.
  bool is_held_by_others(const WalPosition& position) const;
  // True if a member or a change of the member list waits for a probe commit.
  bool is_probe_awaited() const;
  // For an operator: why there is no primary. Empty if there is one.
  const std::string& get_wait_reason() const { return wait_reason_; }

 private:
  static constexpr double kForceDurationS = 60;
  using Statuses = std::vector<ElectionStatus>;
  using Predicate = std::function<bool(const ElectionStatus&)>;

  struct Peer {
    int64_t received_incarnation = 0;  // To echo.
    int64_t received_sequence_number = 0;
    std::optional<ElectionMessage> message;  // The last one that echoed an incarnation of this process.
    double heard_at_s = 0;
    int64_t probed_incarnation = 0;
    int64_t probed_lsn = 0;
  };

  // Rule 6: the voters that were a quorum when the message with this number had been made.
  struct Confirmation {
    int64_t sequence_number = 0;
    std::map<std::string, int64_t> incarnations;
  };

  // In election.cc.
  double get_timeout_s() const;
  bool is_member(const std::string& name) const;
  bool is_order_in(OrderKind kind, OrderProgress progress) const;
  bool is_eligible() const;
  // False if some members cannot connect to its PostgreSQL, and the other live ones are no majority.
  bool is_reachable() const;
  bool has_leader() const;
  size_t get_majority() const { return state_.members.names.size() / 2 + 1; }
  // Returns those of the live members, including this one, that satisfy `is_selected`, in name order.
  Statuses select_members(const Predicate& is_selected) const;
  bool is_quorum(const Statuses& members) const;
  void adopt_term(int64_t term);
  // Sets the wait reason if it returns false.
  bool has_heard_majority(const std::vector<std::string>& names);
  void learn_term();
  void step_down(double ineligible_s);
  Order advance_follower();
  Order advance_without_leader(const Statuses& voters);
  Order mirror_member(const std::string& name);

  // In election_candidate.cc.
  void propose_term();
  Order advance_candidate();
  bool is_confirmed(const Statuses& reports);

  // In election_primary.cc.
  Order advance_primary();
  bool has_primary_progress();
  void change_members();

  const std::string name_;
  const double base_timeout_s_;
  const std::vector<std::string> configured_names_;
  int64_t incarnation_;
  int64_t sequence_number_ = 0;
  DurableState state_;
  DurableState saved_;
  ServerState server_;
  std::map<std::string, Peer> peers_;
  ElectionRole role_ = ElectionRole::follower;
  std::string vote_;
  std::string successor_;
  bool has_learned_term_ = false;
  bool is_caught_up_ = false;
  std::string exclusion_reason_;
  Order order_{.id = 1};
  std::string wait_reason_;

  double now_s_ = 0;
  double recent_term_count_ = 0;  // Decays with time.
  double progress_at_s_ = 0;      // When the current role last had a reason to continue.
  double ineligible_until_s_ = 0;
  double forced_until_s_ = 0;
  std::optional<double> leaderless_since_s_;  // Since when a quorum has had no leader.

  // Of a candidate.
  bool is_switchover_ = false;
  double proposed_at_s_ = 0;
  std::optional<Confirmation> confirmation_;

  // Of a primary.
  bool has_committed_ = false;
  double reachable_at_s_ = 0;
  std::optional<MemberList> committed_members_;
  int64_t members_committed_at_lsn_ = 0;
  std::vector<std::string> requested_names_;
  WalPosition replicated_position_;
};

}  // namespace fta::catalog_member
