// The messages, inputs and outputs of the election. docs/election.md defines the terms and numbers the rules.
#pragma once

#include <boost/describe/enum.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/fields.h"

namespace fta::catalog_member {

struct WalPosition {
  int64_t timeline = 0;
  int64_t lsn = 0;
  auto operator<=>(const WalPosition&) const = default;
  FTA_FIELDS(WalPosition, timeline, lsn)
};

// The voting members. The list with the higher (term, version) is the newer one.
struct MemberList {
  int64_t term = 0;
  int64_t version = 0;
  std::vector<std::string> names;  // Sorted.
  int64_t growth_term = 0;         // In which the list grew from one member, if that is known.
  bool operator==(const MemberList&) const = default;
  FTA_FIELDS(MemberList, term, version, names, growth_term)
};

// What a member syncs to disk.
struct DurableState {
  int64_t term = 0;
  MemberList members;
  bool operator==(const DurableState&) const = default;
  FTA_FIELDS(DurableState, term, members)
};

// `elected` has won its term, and becomes `primary` once PostgreSQL is promoted.
BOOST_DEFINE_ENUM_CLASS(ElectionRole, follower, candidate, elected, primary)

struct ElectionStatus {
  std::string name;
  int64_t incarnation = 0;
  int64_t term = 0;
  MemberList members;
  ElectionRole role = ElectionRole::follower;
  std::string vote;       // The candidate that has its promise in `term`.
  std::string successor;  // The member that it asks to propose the next term.
  bool is_saved = false;  // `term` and `members` are on disk.
  bool has_learned_term = false;
  bool is_caught_up = false;
  bool has_leader = false;   // It is, or hears from, a candidate or a primary. False is its pre-vote.
  bool is_eligible = false;  // It could be a candidate.
  bool is_forced = false;    // An operator lets any majority that includes it elect.
  bool is_running = false;
  bool is_empty = false;
  bool forbids_creation = false;
  bool is_fenced = false;  // `position` is final.
  WalPosition position;
  std::vector<std::string> unreachable_names;  // The members whose running PostgreSQL it cannot connect to.
  bool operator==(const ElectionStatus&) const = default;
  FTA_FIELDS(ElectionStatus, name, incarnation, term, members, role, vote, successor, is_saved, has_learned_term,
             is_caught_up, has_leader, is_eligible, is_forced, is_running, is_empty, is_fenced, position,
             forbids_creation, unreachable_names)
};

struct ElectionMessage {
  ElectionStatus status;
  int64_t sequence_number = 0;
  // Of the last message that the sender has received from the recipient.
  int64_t echoed_incarnation = 0;
  int64_t echoed_sequence_number = 0;
  // From a primary: the end of a quorum commit that began after echoed_incarnation did.
  std::optional<int64_t> catch_up_lsn;
  FTA_FIELDS(ElectionMessage, status, sequence_number, echoed_incarnation, echoed_sequence_number, catch_up_lsn)
};

enum class OrderKind {
  fence,   // Be a standby with no upstream and no WAL receiver. A primary restarts as one.
  create,  // Create the database.
  mirror,  // Stream from the standby `upstream`. Confirms nothing, and rewinds only to decide a dispute.
  follow,  // Stream from `upstream`, and confirm commits of `term` only. Rewinds or clones the copy if necessary.
  lead,    // Be promoted to timeline `term`, at most once, and commit on a majority of `member_names`.
};

// What the member's PostgreSQL must do. Each order has a new id.
struct Order {
  OrderKind kind = OrderKind::fence;
  std::string upstream;
  int64_t term = 0;
  std::vector<std::string> member_names;
  int64_t id = 0;
  bool operator==(const Order&) const = default;
};

enum class OrderProgress { pending, done, failed };

// What is known of the member's PostgreSQL.
struct ServerState {
  int64_t order_id = 0;
  OrderProgress progress = OrderProgress::pending;
  int64_t copy_number = 0;     // Rises before the copy is rewound or discarded, and when it has lost WAL.
  int64_t wal_loss_count = 0;  // Rises when the disk lacks, or may lack, WAL that the member has confirmed.
  bool is_running = false;     // It answers queries, so it can supply WAL.
  bool is_empty = false;       // It has no copy, or an unfinished one.
  bool is_verified = false;
  bool is_disk_full = false;
  bool has_unreadable_wal = false;  // As the primary, it has repeatedly failed to read WAL that it had written.
  bool forbids_creation = false;    // The cluster has had a catalog, so empty members must wait for it or its restore.
  bool is_stalled = false;          // As the primary, it no longer serves requests.
  // Exact once a fence is done, except that it is an upper bound if the server cannot run. Otherwise a lower bound.
  WalPosition position;
  std::vector<std::string> unreachable_names;  // See ElectionStatus.
};

// The state of the election when a probe commit began.
struct ProbeTicket {
  int64_t term = 0;
  std::optional<MemberList> members;  // Set if PostgreSQL had applied this list.
  std::map<std::string, int64_t> incarnations;
};

}  // namespace fta::catalog_member
