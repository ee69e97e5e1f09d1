// Decides whether a catalog member may become the primary (R8). A pure function; see docs/catalog-cluster.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/fields.h"
#include "common/result.h"

namespace fta::catalog_member {

struct WalPosition {
  int64_t timeline = 0;
  int64_t lsn = 0;
  FTA_FIELDS(WalPosition, timeline, lsn)
};

// What a running PostgreSQL server reports about its WAL.
struct WalState {
  bool is_primary = false;
  int64_t timeline = 0;
  int64_t lsn = 0;                     // Flushed by a primary; replayed by a standby.
  int64_t received_lsn = 0;            // Of a standby; at least `lsn`.
  bool is_replay_idle = false;         // The standby has replayed all the WAL that it has.
  std::vector<std::string> upstreams;  // The members from which it receives WAL or tries to.
  FTA_FIELDS(WalState, is_primary, timeline, lsn, received_lsn, is_replay_idle, upstreams)
};

struct MemberReport {
  std::optional<WalState> wal;  // Empty if PostgreSQL does not answer.
  bool is_empty = false;        // It has no data directory.
  bool is_caught_up = false;    // It has caught up with a primary since it started, so its disk is not an old one.
  bool may_lead = false;        // It is verified, and does not yield to another member.
  // If PostgreSQL has failed to open: no commit that this member confirmed is after this position.
  std::optional<WalPosition> wal_end;
  // The last promotion that it approved.
  int64_t reserved_timeline = 0;
  std::string reserved_for;
  FTA_FIELDS(MemberReport, wal, is_empty, is_caught_up, may_lead, wal_end, reserved_timeline, reserved_for)
};

struct Candidacy {
  std::string name;
  size_t member_count = 0;
  std::map<std::string, MemberReport> reports;  // Of the members that answered, including the candidate.
  bool is_complete_in_etcd = false;             // It was the last primary, or that one's synchronous standby.
  bool is_forced = false;                       // An operator accepts the loss of what the absent members hold.
  bool must_win_ties = false;                   // Of two equal members only the one with the lower name passes.
};

// Succeeds if the candidate is verified and has every acknowledged commit, provided that at most one member has lost
// data, and if no absent member can have started the timeline that the candidate would start. The error gives the
// reason.
Status check_promotion(const Candidacy& candidacy);

}  // namespace fta::catalog_member
