#include "executor.h"

#include <utility>

namespace fta::election_simulation {
namespace {

using catalog_member::OrderKind;
using catalog_member::OrderProgress;
using catalog_member::WalPosition;

constexpr double kQueryS = 0.005;
constexpr double kPromotionS = 0.05;
constexpr double kStartS = 0.1;
constexpr double kCopyS = 0.2;
constexpr double kRetryDelayS = 0.3;

// Returns the last end of a timeline in `wal` that is at or before `position`.
WalPosition find_fork(const Wal& wal, const WalPosition& position) {
  for (int64_t lsn = std::ssize(wal) - 1; lsn > 0; --lsn) {
    const WalPosition end{wal[lsn - 1].timeline, lsn};
    if (end.timeline != wal[lsn].timeline && end <= position) return end;
  }
  return {};
}

}  // namespace

void Executor::accept_order(const catalog_member::Order& order, Server* upstream) {
  order_ = order;
  upstream_ = upstream;
  phase_ = order.kind == OrderKind::lead ? Phase::promoting : Phase::fencing;
  state_.order_id = order.id;
  state_.progress = OrderProgress::pending;
}

std::optional<double> Executor::execute_step(const catalog_member::Election& election) {
  switch (phase_) {
    case Phase::fencing:
      if (order_.kind == OrderKind::create && server_.wal.empty()) server_.wal = {history_.make_record(1)};
      return fence_server();
    case Phase::fenced:
      return upstream_ ? connect_upstream() : finish_order();
    case Phase::abandoning:
      previous_copy_.position = state_.position;
      if (!server_.wal.empty()) previous_copy_.fallback = server_.wal;
      if (election.is_held_by_others(state_.position)) previous_copy_.fallback.clear();
      server_.wal.clear();
      phase_ = Phase::copying;
      return kCopyS;
    case Phase::copying:
      // The program makes its own connection, and accepts any primary at that address.
      if (!server_.can_query(*upstream_) || !upstream_->is_primary()) return fail_order();
      server_.wal = upstream_->wal;
      phase_ = Phase::fencing;
      return kQueryS;
    case Phase::promoting:
      return lead_members();
    case Phase::monitoring:
      if (!server_.is_started() && !state_.is_empty) return fail_order();
      refresh_state();
      if (is_damaged_ && order_.kind == OrderKind::follow && server_.can_query(*upstream_))
        return abandon_copy(get_end_position(server_.wal));
  }
  return {};
}

void Executor::stop_server() {
  if (std::exchange(can_confirm_commits_, false)) {
    if (server_.is_answering()) flushed_position_ = get_end_position(server_.wal);
    if (!server_.is_answering()) ++state_.wal_loss_count;
  }
  server_.kill_process();
}

void Executor::check_retained_wal() {
  if (std::exchange(flushed_position_, state_.position) <= state_.position) return;
  ++state_.wal_loss_count;
  ++state_.copy_number;
}

double Executor::fence_server() {
  if (server_.is_primary() || !server_.is_started()) {
    stop_server();
    state_.is_running = false;
    if (server_.wal.empty() && !previous_copy_.fallback.empty() && order_.kind == OrderKind::fence) {
      ++state_.copy_number;
      server_.wal = previous_copy_.fallback;
    }
    if (!server_.wal.empty()) {
      previous_copy_.fallback.clear();
      server_.start_standby();
      return kStartS;
    }
    state_.is_empty = true;
    state_.position = previous_copy_.position;
    check_retained_wal();
    phase_ = Phase::fenced;
  } else if (server_.is_answering() && server_.has_upstream()) {
    server_.set_upstream(nullptr, 0);
  } else {
    refresh_state();
    if (!state_.is_running) return kStartS;
    can_confirm_commits_ = false;
    check_retained_wal();
    phase_ = Phase::fenced;
  }
  return kQueryS;
}

double Executor::connect_upstream() {
  if (!server_.can_query(*upstream_)) return fail_order();
  const int64_t upstream_timeline = get_end_position(upstream_->wal).timeline;
  const bool can_stream =
      !state_.is_empty && (state_.position.timeline == upstream_timeline || is_prefix(server_.wal, upstream_->wal));
  if (order_.kind == OrderKind::mirror) {
    is_unable_to_catch_up_ |= !can_stream;
    if (!can_stream) return fail_order();
    server_.set_upstream(upstream_, 0);
    phase_ = Phase::monitoring;
    return kPromotionS;
  }
  if (upstream_timeline != order_.term) return fail_order();
  if (!can_stream) return abandon_copy(state_.is_empty ? state_.position : find_fork(upstream_->wal, state_.position));
  can_confirm_commits_ = true;
  server_.set_upstream(upstream_, order_.term);
  is_unable_to_catch_up_ = false;
  return finish_order();
}

double Executor::abandon_copy(WalPosition position) {
  stop_server();
  flushed_position_ = position;
  state_ = {.order_id = order_.id,
            .copy_number = state_.copy_number + 1,
            .wal_loss_count = state_.wal_loss_count,
            .is_empty = true,
            .position = position};
  is_damaged_ = false;
  phase_ = Phase::abandoning;
  return kQueryS;
}

double Executor::lead_members() {
  if (server_.is_started() && !server_.is_answering()) return kStartS;
  if (std::exchange(promoted_term_, order_.term) != order_.term && server_.is_started()) {
    can_confirm_commits_ = true;
    server_.promote_standby(order_.term, order_.member_names);
    return kPromotionS;
  }
  refresh_state();
  if (!server_.is_primary()) return fail_order();
  server_.set_member_names(order_.member_names);
  return finish_order();
}

double Executor::finish_order() {
  state_.progress = OrderProgress::done;
  phase_ = Phase::monitoring;
  return kQueryS;
}

double Executor::fail_order() {
  refresh_state();
  if (order_.kind != OrderKind::fence) state_.progress = OrderProgress::failed;
  phase_ = order_.kind == OrderKind::lead ? Phase::promoting : Phase::fencing;
  return kRetryDelayS;
}

void Executor::refresh_state() {
  state_.is_running = server_.is_answering();
  if (!state_.is_running) return;
  state_.is_empty = false;
  state_.position = get_end_position(server_.wal);
}

}  // namespace fta::election_simulation
