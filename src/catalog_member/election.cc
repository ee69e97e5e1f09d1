#include "catalog_member/election.h"

#include <spdlog/spdlog.h>

#include "catalog_member/patroni.h"
#include "common/clock.h"

namespace fta::catalog_member {

constexpr double kApprovalTimeoutS = 3;  // The peers need a Patroni cycle to detach from the previous primary.
constexpr int kMaxFruitlessStreamCount = 5;
constexpr double kForceDurationS = 60;
// Names the member that was last found to have every acknowledged commit. Each promotion writes it first.
constexpr const char* kCompleteMemberKey = "complete_member";

MemberReport Election::make_report() const {
  MemberReport report{.is_empty = postgresql_.is_empty()};
  report.is_caught_up = is_caught_up_ && !report.is_empty;
  report.may_lead = verifier_.get_state().is_verified && !is_yielding_;
  // A member whose PostgreSQL hangs must still answer in time, to count towards the majority.
  if (const auto wal = query_wal_state(members_, node_, 0.75 * kCallTimeoutS)) report.wal = *wal;
  const Stall stall = report.wal ? Stall::none : stall_.load();
  if (stall == Stall::incomplete_copy) report.wal_end = WalPosition();
  if (stall == Stall::complete_copy) report.wal_end = postgresql_.find_wal_end();
  const std::lock_guard lock(mutex_);
  report.reserved_timeline = reservation_.timeline;
  report.reserved_for = reservation_.candidate;
  return report;
}

void Election::record_reservation(const TimelineReservation& reservation) {
  const std::lock_guard lock(mutex_);
  if (reservation.timeline >= reservation_.timeline) reservation_ = reservation;
}

void Election::request_forced_promotion() {
  spdlog::warn("an operator allows this member to lead without the absent members");
  forced_until_s_ = get_monotonic_s() + kForceDurationS;
}

Candidacy Election::gather_candidacy() const {
  Candidacy candidacy{.name = node_.name,
                      .member_count = members_.get_nodes().size(),
                      .reports = members_.call_all<MemberReport>("/report"),
                      .is_forced = get_monotonic_s() < forced_until_s_};
  candidacy.is_complete_in_etcd = etcd_.get(kCompleteMemberKey).value_or(EtcdEntry()).value == node_.name;
  candidacy.reports.try_emplace(node_.name);
  return candidacy;
}

Status Election::nominate_self(const EtcdEntry& sync_entry) {
  Candidacy candidacy = gather_candidacy();
  candidacy.must_win_ties = !candidacy.is_forced;
  // Otherwise Patroni would take the leader key again and again, and each time interrupt the comparison.
  const SyncState named = parse_json<SyncState>(sync_entry.value).value_or(SyncState());
  if (!candidacy.reports.at(node_.name).may_lead && (named.leader == node_.name || named.sync_standby == node_.name)) {
    FTA_TRY(etcd_.compare_and_set({{"leader", 0}, {"sync", sync_entry.revision}}, "sync",
                                  format_json(SyncState{"(none)"})));
  }
  FTA_TRY(check_promotion(candidacy));
  const std::string nomination = format_json(SyncState{.leader = node_.name});
  if (sync_entry.value == nomination) return {};
  if (FTA_TRY(etcd_.compare_and_set({{"leader", 0}, {"sync", sync_entry.revision}}, "sync", nomination))) {
    spdlog::info("nominated this member as the primary");
  }
  return {};
}

CopyStatus Election::align_with_highest_member() {
  const auto reports = gather_candidacy().reports;
  const MemberReport& own = reports.at(node_.name);
  if (!own.wal) return own.is_empty || own.wal_end ? CopyStatus::absent : CopyStatus::behind;
  if (is_yielding_) {
    const auto source = members_.call<MemberState>(*members_.find_node(wal_source_), "/state");
    is_yielding_ = source && describe_finding(source->verification).empty();
  }
  const auto get_position = [](const auto& entry) {
    const std::optional<WalState>& wal = entry.second.wal;
    return wal && !wal->is_primary ? std::pair(wal->timeline, wal->lsn) : std::pair<int64_t, int64_t>();
  };
  const auto highest = std::ranges::max_element(reports, {}, get_position);
  const auto [timeline, lsn] = get_position(*highest);
  if (own.wal->is_primary || std::pair(timeline, lsn) <= std::pair(own.wal->timeline, own.wal->lsn)) {
    return CopyStatus::comparable;
  }
  if (!own.wal->is_replay_idle || (own.may_lead && highest->second.may_lead)) return CopyStatus::behind;
  // At a cold start the source leads, unless it proves to be damaged.
  wal_source_ = highest->first;
  is_yielding_ = !is_caught_up_;
  std::ignore = postgresql_.receive_wal(*members_.find_node(wal_source_), {timeline, lsn});
  const bool has_progress = query_wal_state(members_, node_).value_or(WalState()).lsn > own.wal->lsn;
  fruitless_stream_count_ = has_progress ? 0 : fruitless_stream_count_ + 1;
  return fruitless_stream_count_ < kMaxFruitlessStreamCount ? CopyStatus::behind : CopyStatus::absent;
}

void Election::end_alignment() {
  is_yielding_ = false;
  fruitless_stream_count_ = 0;
}

// Patroni replaces the key `sync`, with a compare-and-swap, just before it asks for approval.
Result<bool> Election::was_synchronous_standby() {
  const EtcdEntry current = FTA_TRY(etcd_.get("sync"));
  if (current.revision == 0 || FTA_TRY(parse_json<SyncState>(current.value)).leader != node_.name) return false;
  const EtcdEntry previous = FTA_TRY(etcd_.get("sync", current.revision - 1));
  return previous.revision != 0 && FTA_TRY(parse_json<SyncState>(previous.value)).sync_standby == node_.name;
}

Status Election::record_as_complete() {
  const EtcdEntry leader = FTA_TRY(etcd_.get("leader"));
  if (leader.value == node_.name &&
      FTA_TRY(etcd_.compare_and_set({{"leader", leader.revision}}, kCompleteMemberKey, node_.name))) {
    return {};
  }
  return make_error(ErrorCode::fenced, "lost the leader key");
}

// The other standby can have unacknowledged WAL that the synchronous one lacks. It would then need a rewind, and until
// that ends nothing could commit.
void Election::collect_newer_wal(const Candidacy& candidacy) const {
  const std::optional<WalState>& own = candidacy.reports.at(node_.name).wal;
  for (const auto& [name, report] : candidacy.reports) {
    if (!own || !report.is_caught_up || !report.wal || report.wal->is_primary) continue;
    if (report.wal->timeline != own->timeline || report.wal->received_lsn <= own->received_lsn) continue;
    const Status status = postgresql_.receive_wal(*members_.find_node(name), {own->timeline, report.wal->received_lsn});
    spdlog::info("{} has newer WAL: {}", name,
                 status ? "received it" : status.error().message + "; it will be rewound");
  }
}

Status Election::try_to_approve_promotion() {
  // Only this attempt can read the previous `sync` key, and it may fail.
  const bool is_synchronous_standby = is_caught_up_ && was_synchronous_standby().value_or(false);
  if (is_synchronous_standby) FTA_TRY(record_as_complete());
  const Candidacy candidacy = gather_candidacy();
  FTA_TRY(check_promotion(candidacy));
  if (candidacy.is_complete_in_etcd) collect_newer_wal(candidacy);
  FTA_TRY(record_as_complete());

  const WalState wal = *candidacy.reports.at(node_.name).wal;
  const json::value reservation = to_json(TimelineReservation{wal.timeline + 1, node_.name});
  for (const auto& entry : candidacy.reports) {
    FTA_TRY(members_.call<json::value>(*members_.find_node(entry.first), "/reserve", reservation));
  }
  FTA_TRY(postgresql_.create_replication_slots());
  spdlog::info("approved the promotion at timeline {}, LSN {:X}; {} members answered, synchronous standby: {}",
               wal.timeline, wal.lsn, candidacy.reports.size(), is_synchronous_standby);
  forced_until_s_ = 0;
  is_caught_up_ = true;
  return {};
}

Status Election::approve_promotion() {
  const double deadline_s = get_monotonic_s() + kApprovalTimeoutS;
  Status status;
  while (!(status = try_to_approve_promotion()) && get_monotonic_s() < deadline_s) sleep_for(0.05);
  if (!status) spdlog::warn("refused the promotion: {}", status.error().message);
  return status;
}

}  // namespace fta::catalog_member
