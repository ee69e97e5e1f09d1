// One catalog member's part in choosing the primary: it gathers the reports for check_promotion, and acts on the
// result.
#pragma once

#include <atomic>

#include "catalog_member/etcd_client.h"
#include "catalog_member/postgresql.h"
#include "catalog_member/verifier.h"

namespace fta::catalog_member {

struct TimelineReservation {
  int64_t timeline = 0;
  std::string candidate;
  FTA_FIELDS(TimelineReservation, timeline, candidate)
};

// How the member has stalled since it last saw a primary or had a server that answers.
enum class Stall {
  none,
  complete_copy,
  incomplete_copy,  // A clone or rewind whose WAL ends before it is consistent. It has confirmed no commit.
};

// Thread-safe. It keeps its state in memory on purpose: what is on disk could be old.
class Election {
 public:
  Election(const Members& members, const NodeConfig& node, const Postgresql& postgresql, EtcdClient& etcd,
           const Verifier& verifier)
      : members_(members), node_(node), postgresql_(postgresql), etcd_(etcd), verifier_(verifier) {}

  MemberReport make_report() const;
  void record_reservation(const TimelineReservation& reservation);

  // While no member has the leader key: if this one may lead, makes it the only one that Patroni lets compete.
  Status nominate_self(const EtcdEntry& sync_entry);
  // While no member has the leader key: streams from the member with the most WAL unless both are verified, so that
  // they can be compared, and so that this one can lead in place of a damaged one. Not thread-safe, like end_alignment.
  CopyStatus align_with_highest_member();
  void end_alignment();
  // Decides, once this member's Patroni has taken the leader key.
  Status approve_promotion();
  // For a minute, this member may lead without the absent ones.
  void request_forced_promotion();

  bool is_caught_up() const { return is_caught_up_; }
  void set_caught_up(bool is_caught_up) { is_caught_up_ = is_caught_up; }
  void set_stall(Stall stall) { stall_ = stall; }

 private:
  Candidacy gather_candidacy() const;
  Result<bool> was_synchronous_standby();
  Status record_as_complete();
  void collect_newer_wal(const Candidacy& candidacy) const;
  Status try_to_approve_promotion();

  const Members& members_;
  const NodeConfig& node_;
  const Postgresql& postgresql_;
  EtcdClient& etcd_;
  const Verifier& verifier_;
  std::string wal_source_;  // Of the last align_with_highest_member that streamed.
  int fruitless_stream_count_ = 0;
  std::atomic<bool> is_yielding_ = false;
  std::atomic<bool> is_caught_up_ = false;
  std::atomic<Stall> stall_ = Stall::none;
  std::atomic<double> forced_until_s_ = 0;
  mutable std::mutex mutex_;
  TimelineReservation reservation_;
};

}  // namespace fta::catalog_member
