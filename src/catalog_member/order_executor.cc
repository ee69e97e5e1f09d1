#include "catalog_member/order_executor.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <cmath>

#include "catalog_member/copy_origin.h"
#include "catalog_member/copy_replacement.h"
#include "catalog_member/rewind_wal.h"
#include "catalog_member/upstream.h"
#include "catalog_member/wal_directory.h"
#include "common/clock.h"
#include "common/fault_point.h"

namespace fta::catalog_member {
namespace {

constexpr double kUrgentIntervalS = 0.002;  // Between the polls of a fence or a promotion.
constexpr double kStartIntervalS = 0.03;
constexpr double kMonitorIntervalS = 0.1;
constexpr double kRetryDelayS = 0.3;
constexpr double kReplicationWaitS = 2;  // After a failover, the other standbys usually catch up within this time.
constexpr int kStallFailureCount = 10;   // This many failed starts count as a stall.
constexpr double kSampleIntervalS = 1;
constexpr int kStallWalWaitCount = 4;  // Replay looks for more WAL five times a second.
constexpr const char* kFailedStartsFile = "failed-starts.json";

}  // namespace

Status OrderExecutor::execute_orders(const std::stop_token& stop) {
  stop_ = stop;
  load_failed_start_count();
  while (!stop.stop_requested()) {
    const Order order = runner_.wait_for_order(state_.order.id, 0, stop);
    if (std::exchange(state_.order, order) != order) {
      if (failed_start_count_ == 0) stall_detector_.reset();  // A failover does not help a server that cannot start.
      report_progress(OrderProgress::pending);
    }
    Error error = execute_order().error();
    if (is_order_obsolete()) continue;
    if (std::exchange(state_.problem, error.message) != error.message) spdlog::warn("{}", error.message);
    ++state_.failure_count;
    // A server that cannot start stays fenced, and keeps the position that recover_from_stall has reported.
    if (order.kind != OrderKind::fence || state_.server.is_running) report_progress(OrderProgress::failed);
    if (error.code == ErrorCode::corrupt && record_failed_start()) error.code = ErrorCode::timeout;
    if (error.code != ErrorCode::timeout) {
      if (const Status status = wait_for_progress(kRetryDelayS); !status) error = status.error();
    }
    // An election can have prevented the rebuild at the last stall.
    const bool should_retry_rebuild = error.code == ErrorCode::corrupt && order.kind == OrderKind::follow &&
                                      failed_start_count_ > kStallFailureCount &&
                                      stall_detector_.get_stall_count() >= kRebuildStallCount;
    if (error.code != ErrorCode::timeout && !should_retry_rebuild) continue;
    if (const Status status = recover_from_stall(); !status) spdlog::error("{}", status.error().message);
  }
  postgresql_.shut_down();
  return postgresql_.kill_server();
}

void OrderExecutor::load_failed_start_count() {
  const int saved_count = read_file(directory_.get_path(kFailedStartsFile)).and_then(parse_json<int>).value_or(0);
  failed_start_count_ = std::clamp(saved_count, 0, kMaxDeferredStallCount * kStallFailureCount);
  while (stall_detector_.get_stall_count() < failed_start_count_ / kStallFailureCount) stall_detector_.record_stall();
}

void OrderExecutor::save_failed_start_count(int count) {
  if (std::exchange(failed_start_count_, count) == count) return;
  const Status status =
      count == 0 ? directory_.remove(kFailedStartsFile) : directory_.write(kFailedStartsFile, format_json(count));
  if (!status) spdlog::warn("{}", status.error().message);
}

// On a slow disk each start takes seconds, which the stall detector does not count.
bool OrderExecutor::record_failed_start() {
  const double now_s = get_monotonic_s();
  const double duration_s = now_s - std::exchange(start_failed_at_s_, now_s).value_or(now_s);
  const int previous_count = failed_start_count_;
  const double max_weight = previous_count == 0 ? 1 : kStallFailureCount;
  save_failed_start_count(previous_count + static_cast<int>(std::clamp(std::round(duration_s), 1.0, max_weight)));
  if (failed_start_count_ / kStallFailureCount == previous_count / kStallFailureCount) return false;
  stall_detector_.record_stall();
  return true;
}

Status OrderExecutor::execute_order() {
  switch (state_.order.kind) {
    case OrderKind::follow:
      return follow_primary();
    case OrderKind::mirror:
      return mirror_member();
    case OrderKind::lead:
      return lead_members();
    case OrderKind::create:
      // An unfinished copy counts as empty, but an operator may still be able to save it.
      if (postgresql_.is_empty()) FTA_TRY(postgresql_.initialize_data_directory());
      break;
    case OrderKind::fence:
      break;
  }
  FTA_TRY(fence_server());
  report_progress(OrderProgress::done);
  return monitor_server([&]() -> Result<bool> {
    if (state_.server.progress == OrderProgress::done) return true;
    return make_error(ErrorCode::internal, "the position of a fenced server has changed");
  });
}

Status OrderExecutor::monitor_server(const std::function<Result<bool>()>& is_fulfilled) {
  while (true) {
    FTA_TRY(wait_for_progress(kMonitorIntervalS));
    const bool has_answered = state_.server.is_empty || refresh_state();
    if (!has_answered && !postgresql_.is_started()) {
      has_server_exited_ = true;
      return make_error(ErrorCode::internal, "PostgreSQL has exited");
    }
    FTA_TRY(callbacks_.take_server_fault());
    // The election decides when a primary has stalled.
    if ((has_answered && FTA_TRY(is_fulfilled())) || state_.order.kind == OrderKind::lead) {
      stall_detector_.reset();
      next_sample_at_s_ = get_monotonic_s() + kSampleIntervalS;
      state_.problem.clear();
      state_.failure_count = 0;
    }
  }
}

Status OrderExecutor::open_server() {
  const int64_t first_wal_wait_count = callbacks_.get_wal_wait_count();
  while (!refresh_state()) {
    if (!postgresql_.is_started()) {
      has_server_exited_ = true;
      return make_error(ErrorCode::corrupt, "PostgreSQL has exited during recovery");
    }
    // A fenced server gets no more WAL, so the election need not wait for the stall timeout.
    if (state_.order.kind == OrderKind::fence && state_.server.progress != OrderProgress::done &&
        callbacks_.get_wal_wait_count() >= first_wal_wait_count + kStallWalWaitCount && postgresql_.needs_more_wal()) {
      return make_error(ErrorCode::timeout, "its copy is unfinished, and needs WAL from a primary");
    }
    Status status = wait_for_progress(kStartIntervalS);
    if (status) continue;
    if (status.error().code == ErrorCode::timeout) save_failed_start_count(failed_start_count_ + kStallFailureCount);
    return status;
  }
  return {};
}

// Rule 12: only the running server knows how much WAL it has confirmed, because its files can be damaged or replaced.
Status OrderExecutor::stop_server() {
  if (!std::exchange(can_confirm_commits_, false)) return postgresql_.kill_server();
  const Result<WalState> wal = postgresql_.query_final_wal_state();
  std::ignore = FTA_INJECT_ERROR("member.before_server_kill");  // For a pause.
  Status status = postgresql_.kill_server();
  has_unchecked_stop_ = true;
  if (wal) {
    record_flushed_position(*wal);
  } else {
    spdlog::warn("PostgreSQL has not reported its last WAL position, so this member must catch up again");
    ++state_.server.wal_loss_count;
  }
  return status;
}

void OrderExecutor::record_flushed_position(const WalState& wal) {
  flushed_position_ = std::max(flushed_position_, {wal.timeline, std::max(wal.lsn, wal.received_lsn)});
}

void OrderExecutor::check_retained_wal() {
  const WalPosition position = state_.server.position;
  WalPosition expected = std::exchange(flushed_position_, position);
  bool is_retained = has_replayed_flushed_wal(postgresql_.get_wal_path(), position, expected);
  // The server can have flushed more between its last answer and its end.
  if (std::exchange(has_unchecked_stop_, false) && is_retained) {
    expected = find_wal_end(postgresql_.get_wal_path()).value_or(WalPosition());
    is_retained = position >= expected;
  }
  if (is_retained) return;
  spdlog::warn("its WAL ends at timeline {}, LSN {:X}, but had reached timeline {}, LSN {:X}; it must catch up again",
               position.timeline, position.lsn, expected.timeline, expected.lsn);
  ++state_.server.wal_loss_count;
  ++state_.server.copy_number;  // Its pages can be ahead of its WAL, so it is verified again.
}

Status OrderExecutor::fence_server() {
  if (postgresql_.is_promoted() || !postgresql_.is_started()) {
    state_.server.is_running = false;
    callbacks_.report_state(state_);
    FTA_TRY(stop_server());
    if (state_.order.kind == OrderKind::fence && postgresql_.needs_fallback_copy()) {
      spdlog::info("returning to the fallback copy, because its replacement is unfinished");
      ++state_.server.copy_number;
      report_progress(OrderProgress::pending);
      FTA_TRY(postgresql_.restore_fallback_copy());
    }
    if (postgresql_.is_empty()) {
      state_.server.is_empty = true;
      state_.server.position = postgresql_.read_abandoned_position();
      check_retained_wal();
      return {};
    }
    FTA_TRY(postgresql_.start_server());
  }
  FTA_TRY(postgresql_.clear_upstream());
  FTA_TRY(open_server());
  FTA_TRY(postgresql_.forget_previous_copy());
  FTA_TRY(postgresql_.signal_startup_process());
  while (true) {
    const WalState wal = FTA_TRY(refresh_state());
    // Replay can be idle with WAL left that the receiver flushed last. Only the files show whether that is a whole
    // record.
    if (wal.is_detached &&
        (wal.lsn >= wal.received_lsn || state_.server.position >= FTA_TRY(find_wal_end(postgresql_.get_wal_path())))) {
      save_failed_start_count(0);  // Not earlier, because a server can answer queries just before its replay fails.
      can_confirm_commits_ = false;
      check_retained_wal();
      return {};
    }
    FTA_TRY(wait_for_progress(kUrgentIntervalS));
    FTA_TRY(postgresql_.unblock_replay());
  }
}

// PostgreSQL aims for the newest timeline whose history it has fetched, and could neither leave it nor branch off
// before it.
Status OrderExecutor::remove_unreached_timelines() {
  const int64_t timeline = state_.server.position.timeline;
  if (find_newest_timeline(postgresql_.get_wal_path()) <= timeline) return {};
  FTA_TRY(stop_server());
  FTA_TRY(remove_timelines_after(postgresql_.get_wal_path(), timeline));
  return fence_server();
}

// A clone or a rewind opens only after it has streamed some more WAL.
Status OrderExecutor::finish_copy(const NodeConfig& source) {
  if (state_.server.is_running || !postgresql_.needs_more_wal()) return {};
  FTA_TRY(stop_server());
  FTA_TRY(postgresql_.start_server(&source));
  return open_server();
}

Status OrderExecutor::mirror_member() {
  const NodeConfig source = FTA_TRY(find_upstream());
  FTA_TRY(fence_server());
  if (state_.server.is_empty)
    return make_error(ErrorCode::unavailable, "an empty member cannot mirror {}", source.name);
  const ElectionStatus own = runner_.update_election(std::mem_fn(&Election::get_status));
  const bool is_reachable = std::ranges::count(own.unreachable_names, source.name) == 0;
  for (const ElectionStatus& peer : runner_.update_election(std::mem_fn(&Election::list_live_peers))) {
    if (peer.name != source.name || (peer.is_running && is_reachable)) continue;
    spdlog::info("copying the WAL files of {}, whose PostgreSQL accepts no connection", source.name);
    FTA_TRY(stop_server());
    const Status status = callbacks_.fetch_wal_files(source, state_.server.position);
    FTA_TRY(fence_server());
    FTA_TRY(status);
    // If it has reached that member, there is a new order.
    return make_error(ErrorCode::unavailable, "{} has more WAL, but not all of it can be replayed", source.name);
  }
  const auto connection = FTA_TRY(connect_as_superuser(members_, source));
  const UpstreamHistory history = FTA_TRY(read_upstream_history(*connection, FTA_TRY(postgresql_.get_system_id())));
  if (!history.contains_position(state_.server.position)) {
    const std::string checkpoint_timeline = FTA_TRY(connection->execute_sql(
        "CHECKPOINT; SELECT timeline_id FROM pg_control_checkpoint()", {}, [&] { return is_order_obsolete(); }));
    // A higher timeline has every commit of the lower ones.
    if (history.timeline <= state_.server.position.timeline ||
        checkpoint_timeline != std::to_string(history.timeline) || !callbacks_.is_witness_needed()) {
      state_.is_unable_to_catch_up = true;
      return make_error(ErrorCode::unavailable, "its WAL has forked from that of {}", source.name);
    }
    FTA_TRY(rewind_copy(source, *connection));
    FTA_TRY(finish_copy(source));
    FTA_TRY(fence_server());
  }
  FTA_TRY(remove_unreached_timelines());
  FTA_TRY(postgresql_.set_upstream(source, {}));
  while (true) {
    FTA_TRY(wait_for_progress(kUrgentIntervalS));
    FTA_TRY(refresh_state());
  }
}

Status OrderExecutor::follow_primary() {
  if (postgresql_.is_promoted()) FTA_TRY(fence_server());  // Even if its successor is unreachable.
  const NodeConfig primary = FTA_TRY(find_upstream());
  const int64_t term = state_.order.term;
  if (has_server_exited_ && directory_.is_disk_full()) {
    return make_error(ErrorCode::unavailable, "its disk is full, so PostgreSQL stays down until there is free space");
  }
  has_server_exited_ = false;
  for (bool has_forked = true; has_forked;) {
    const auto connection = FTA_TRY(connect_as_superuser(members_, primary));
    const UpstreamHistory history =
        FTA_TRY(read_upstream_history(*connection, postgresql_.get_system_id().value_or("")));
    if (history.timeline != term) return make_error(ErrorCode::unavailable, "{} has left term {}", primary.name, term);
    FTA_TRY(take_replication_slot(*connection, postgresql_.get_slot_name()));
    if (postgresql_.is_empty()) {
      spdlog::info("cloning {}", primary.name);
      FTA_TRY(abandon_copy({}));
      FTA_TRY(postgresql_.discard_data());
      FTA_TRY(run_copy_program(postgresql_.make_clone_command(primary)));
      FTA_TRY(postgresql_.end_change());
      FTA_TRY(take_replication_slot(*connection, postgresql_.get_slot_name()));  // A change of members can drop it.
    }
    FTA_TRY(discard_damaged_copy(primary));  // Its replay can need the damaged page.
    FTA_TRY(finish_copy(primary));
    FTA_TRY(fence_server());
    // The primary can have been elected again meanwhile, and the election then gives a new order.
    if (is_order_obsolete()) return make_error(ErrorCode::cancelled, "there is a new order");
    has_forked = !history.contains_position(state_.server.position);
    if (has_forked) FTA_TRY(rewind_copy(primary, *connection));
  }
  if (find_newest_timeline(postgresql_.get_wal_path()) != term) FTA_TRY(remove_unreached_timelines());
  can_confirm_commits_ = true;
  FTA_TRY(postgresql_.set_upstream(primary, term));
  state_.is_unable_to_catch_up = false;
  report_progress(OrderProgress::done);

  // The order is fulfilled whenever the server has replayed what the primary had at an earlier check.
  WalPosition target{term, 0};
  const auto update_target = [&] {
    for (const ElectionStatus& peer : runner_.update_election(std::mem_fn(&Election::list_live_peers))) {
      if (peer.name == primary.name) target = peer.position;
    }
  };
  update_target();
  return monitor_server([&]() -> Result<bool> {
    FTA_TRY(discard_damaged_copy(primary));
    if (state_.server.position < target) return false;
    update_target();
    return true;
  });
}

// Fails if it has discarded the copy, so that the order starts again.
Status OrderExecutor::discard_damaged_copy(const NodeConfig& primary) {
  if (!callbacks_.should_replace_copy(primary.name, 0) || is_order_obsolete()) return {};
  spdlog::warn("discarding the damaged data, to clone {}", primary.name);
  FTA_TRY(abandon_whole_copy());
  return make_error(ErrorCode::unavailable, "the damaged data was discarded");
}

// After a failure the member is empty, and is cloned.
Status OrderExecutor::rewind_copy(const NodeConfig& source, catalog::Connection& connection) {
  spdlog::info("rewinding to the timeline of {}", source.name);
  const int64_t timeline = state_.server.position.timeline;
  FTA_TRY(install_wal_filter(connection));
  // pg_rewind takes the timeline of the source from its last checkpoint.
  FTA_TRY(connection.execute_sql("CHECKPOINT", {}, [&] { return is_order_obsolete(); }));
  postgresql_.request_shutdown();
  state_.server.is_running = false;
  while (postgresql_.is_started()) FTA_TRY(wait_for_progress(kStartIntervalS));
  // The open connection shows that the primary has not restarted, perhaps with an old disk.
  const UpstreamHistory history = FTA_TRY(read_upstream_history(connection, ""));
  const CopyOrigin record = read_copy_origin(postgresql_.get_data_path());
  // The WAL after the fork was never committed.
  const auto later_fork = std::ranges::upper_bound(history.forks, state_.server.position);
  const WalPosition fork = later_fork == history.forks.begin() ? WalPosition() : *std::prev(later_fork);
  flushed_position_ = std::min(flushed_position_, fork);
  FTA_TRY(abandon_copy(fork));
  // A timeline that is no ancestor of the source's can have left its history before `fork`.
  const WalPosition shared_end = fork.timeline == timeline ? fork : WalPosition();
  FTA_TRY(
      postgresql_.rewind_data(source, timeline, shared_end, std::bind_front(&OrderExecutor::run_copy_program, this)));
  if (!read_upstream_history(connection, "")) return {};
  // It must be verified again, but keeps most of its own pages, so it remains a witness for the primary.
  FTA_TRY(write_copy_origin(postgresql_.get_data_path(), {.origin = record.origin}));
  return postgresql_.end_change();
}

// Makes the member count as empty until Postgresql::end_change.
Status OrderExecutor::abandon_copy(WalPosition confirmed_bound) {
  confirmed_bound = std::max(confirmed_bound, postgresql_.read_abandoned_position());
  FTA_TRY(stop_server());
  state_.server.is_running = false;
  FTA_TRY(protect_commits(confirmed_bound));
  save_failed_start_count(0);
  state_.server = {.copy_number = state_.server.copy_number + 1,
                   .wal_loss_count = state_.server.wal_loss_count,
                   .is_empty = true,
                   .position = confirmed_bound};
  check_retained_wal();
  report_progress(OrderProgress::pending);
  FTA_TRY(postgresql_.save_abandoned_position(confirmed_bound));
  return postgresql_.begin_change();
}

// Rule 11: the commits up to `confirmed_bound` stay on a majority of the disks while this copy is replaced.
Status OrderExecutor::protect_commits(const WalPosition& confirmed_bound) {
  const bool has_complete_copy = !postgresql_.is_empty() && !postgresql_.needs_more_wal();
  const double deadline_s = get_monotonic_s() + kReplicationWaitS;
  while (
      !runner_.update_election([&](const Election& election) { return election.is_held_by_others(confirmed_bound); })) {
    if (!has_complete_copy) return {};
    if (get_monotonic_s() > deadline_s) {
      spdlog::info("keeping a fallback copy, because no majority of the members has its WAL without it");
      return postgresql_.save_fallback_copy(std::bind_front(&OrderExecutor::run_copy_program, this));
    }
    FTA_TRY(wait_for_progress(kStartIntervalS));
  }
  return postgresql_.remove_fallback_copy();
}

Status OrderExecutor::abandon_whole_copy() {
  FTA_TRY(stop_server());
  if (postgresql_.needs_more_wal()) return abandon_copy({});
  // The last poll can be out of date, and the files can be damaged.
  return abandon_copy(std::max(
      {state_.server.position, flushed_position_, find_wal_end(postgresql_.get_wal_path()).value_or(WalPosition())}));
}

Status OrderExecutor::run_copy_program(const std::vector<std::string>& arguments) {
  const pid_t pid = FTA_TRY(start_child(arguments));
  int wait_status = -1;
  while (::waitpid(pid, &wait_status, WNOHANG) == 0) {
    if (Status status = wait_for_progress(kStartIntervalS); !status) {
      FTA_TRY(stop_server());
      return status;
    }
  }
  if (wait_status != 0)
    return make_error(ErrorCode::internal, "{} failed with wait status {}", arguments[0], wait_status);
  return {};
}

Status OrderExecutor::lead_members() {
  const Order& order = state_.order;
  if (std::exchange(promoted_term_, order.term) != order.term) {
    const WalPosition elected_position = state_.server.position;
    FTA_TRY(remove_unreached_timelines());
    if (state_.server.position < elected_position) return make_error(ErrorCode::corrupt, "the restart has lost WAL");
    spdlog::info("promoting from timeline {}, LSN {:X}", elected_position.timeline, elected_position.lsn);
    FTA_TRY(create_timeline_histories(postgresql_.get_wal_path(), elected_position.timeline, order.term));
    FTA_TRY(postgresql_.set_standbys(order.member_names, order.term));
    can_confirm_commits_ = true;
    FTA_TRY(postgresql_.request_promotion());
  } else if (postgresql_.is_promoted()) {
    FTA_TRY(postgresql_.set_standbys(order.member_names, order.term));
    FTA_TRY(postgresql_.drop_unused_slots(order.member_names));
  } else {
    return make_error(ErrorCode::fenced, "term {} has ended", order.term);
  }
  while (!refresh_state().map(&WalState::is_primary).value_or(false) || !postgresql_.has_applied_standbys()) {
    if (!postgresql_.is_started()) return make_error(ErrorCode::internal, "PostgreSQL has exited");
    FTA_TRY(wait_for_progress(kUrgentIntervalS));
  }
  if (state_.server.position.timeline != order.term) {
    return make_error(ErrorCode::internal, "term {} has started timeline {}", order.term,
                      state_.server.position.timeline);
  }
  report_progress(OrderProgress::done);
  return monitor_server([] { return true; });
}

// The one rule for a member that makes no progress: restart it, and if that does not help, clone the primary.
Status OrderExecutor::recover_from_stall() {
  FTA_TRY(stop_server());
  const bool was_running = std::exchange(state_.server.is_running, false);
  state_.is_unable_to_catch_up = true;
  const bool is_unfinished = postgresql_.needs_more_wal();
  if (state_.order.kind == OrderKind::fence && !was_running) {
    // An unfinished copy has confirmed no commit, and one without WAL is a lost disk.
    const Result<WalPosition> wal_end = find_wal_end(postgresql_.get_wal_path());
    state_.server.is_empty = is_unfinished || (!wal_end && wal_end.error().code == ErrorCode::not_found);
    state_.server.position = state_.server.is_empty ? postgresql_.read_abandoned_position() : FTA_TRY(wal_end);
    check_retained_wal();
    report_progress(OrderProgress::done);
  }
  if (state_.order.kind != OrderKind::follow || postgresql_.is_empty()) return {};
  const NodeConfig primary = FTA_TRY(find_upstream());
  // R7: the primary must answer, and be this catalog's.
  const auto connection = FTA_TRY(connect_as_superuser(members_, primary));
  const UpstreamHistory history = FTA_TRY(read_upstream_history(*connection, postgresql_.get_system_id().value_or("")));
  if (history.timeline != state_.order.term) return {};
  FTA_TRY(take_replication_slot(*connection, postgresql_.get_slot_name()));  // Otherwise the primary is the cause.
  if (!is_unfinished && !callbacks_.should_replace_copy(primary.name, stall_detector_.get_stall_count())) return {};
  if (is_order_obsolete()) return {};
  spdlog::warn("discarding the data, to clone {}", primary.name);
  return abandon_whole_copy();
}

Result<WalState> OrderExecutor::refresh_state() {
  Result<WalState> wal = postgresql_.query_wal_state([&] { return is_order_obsolete(); });
  if (wal || !is_order_obsolete()) state_.server.is_running = wal.has_value();
  if (wal) {
    // A position that was read from the files no longer holds.
    if (state_.order.kind == OrderKind::fence && state_.server.position != WalPosition{wal->timeline, wal->lsn}) {
      state_.server.progress = OrderProgress::pending;
    }
    state_.server.is_empty = false;
    state_.server.position = {wal->timeline, wal->lsn};
    if (can_confirm_commits_) record_flushed_position(*wal);
  }
  callbacks_.report_state(state_);
  return wal;
}

void OrderExecutor::report_progress(OrderProgress progress) {
  state_.server.order_id = state_.order.id;
  state_.server.progress = progress;
  callbacks_.report_state(state_);
}

bool OrderExecutor::is_order_obsolete() {
  return stop_.stop_requested() || runner_.wait_for_order(state_.order.id, 0, stop_).id != state_.order.id;
}

Status OrderExecutor::wait_for_progress(double duration_s) {
  state_.stall_count = stall_detector_.get_stall_count();
  callbacks_.report_state(state_);
  runner_.wait_for_order(state_.order.id, duration_s, stop_);
  if (is_order_obsolete()) return make_error(ErrorCode::cancelled, "there is a new order");
  if (get_monotonic_s() < next_sample_at_s_) return {};
  next_sample_at_s_ = get_monotonic_s() + kSampleIntervalS;
  Activity activity = sample_activity(get_own_tag());
  activity.positions.push_back(std::to_string(state_.server.position.lsn));
  if (!stall_detector_.record_sample(activity)) return {};
  return make_error(ErrorCode::timeout, "the member has stalled, and restarts");
}

Result<NodeConfig> OrderExecutor::find_upstream() const {
  if (const NodeConfig* node = members_.find_node(state_.order.upstream)) return *node;
  return make_error(ErrorCode::unavailable, "the address of {} is unknown", state_.order.upstream);
}

}  // namespace fta::catalog_member
