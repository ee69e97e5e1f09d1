#include "server.h"

#include <algorithm>
#include <utility>

namespace fta::election_simulation {

constexpr double kReceiveIntervalS = 0.02;
constexpr double kWriteIntervalS = 0.04;
constexpr double kConfirmationDelayS = 0.001;

void Server::kill_process() {
  process_.cancel_events();
  is_started_ = is_receiver_scheduled_ = false;
  upstream_ = nullptr;
  primary_term_ = 0;
  on_probe_commit_ = nullptr;
  if (on_next_kill) std::exchange(on_next_kill, nullptr)();
}

void Server::set_upstream(Server* upstream, int64_t term) {
  upstream_ = upstream;
  standby_term_ = term;
  if (!std::exchange(is_receiver_scheduled_, true)) process_.schedule_event(0, [this] { receive_wal(); });
}

void Server::receive_wal() {
  process_.schedule_event(environment_.draw_duration_s(kReceiveIntervalS), [this] { receive_wal(); });
  if (!upstream_ || !can_query(*upstream_) || !is_prefix(wal, upstream_->wal)) return;
  const size_t missing_count = upstream_->wal.size() - wal.size();
  const size_t omitted_count = environment_.draw_boolean(0.3) ? environment_.draw_index(missing_count + 1) : 0;
  wal.insert(wal.end(), upstream_->wal.begin() + std::ssize(wal),
             upstream_->wal.end() - static_cast<int64_t>(omitted_count));
  const auto confirm = [this, primary = upstream_, term = standby_term_, lsn = std::ssize(wal)] {
    if (!primary->is_primary() || primary->primary_term_ != term) return;
    primary->confirmed_lsns_[name_] = std::max(primary->confirmed_lsns_[name_], lsn);
    primary->acknowledge_commits();
  };
  upstream_->process_.schedule_event(environment_.draw_duration_s(kConfirmationDelayS), confirm);
}

void Server::promote_standby(int64_t term, std::vector<std::string> member_names) {
  environment_.trace_event("{} is promoted in term {} at LSN {}", name_, term, wal.size());
  history_.record_promotion(term, wal);
  upstream_ = nullptr;
  primary_term_ = term;
  member_names_ = std::move(member_names);
  confirmed_lsns_.clear();
  committed_lsn_ = std::ssize(wal);
  write_records();
}

void Server::set_member_names(std::vector<std::string> member_names) {
  member_names_ = std::move(member_names);
  acknowledge_commits();
}

void Server::write_records() {
  process_.schedule_event(environment_.draw_duration_s(kWriteIntervalS), [this] { write_records(); });
  wal.push_back(history_.make_record(primary_term_));
  acknowledge_commits();
}

void Server::commit_probe(std::function<void(int64_t)> on_commit) {
  wal.push_back(history_.make_record(primary_term_));
  probe_lsn_ = std::ssize(wal);
  on_probe_commit_ = std::move(on_commit);
  acknowledge_commits();
}

// synchronous_standby_names = 'ANY floor(n / 2) (the other members)'.
void Server::acknowledge_commits() {
  std::vector<int64_t> lsns = {std::ssize(wal)};
  for (const std::string& name : member_names_) {
    if (name != name_) lsns.push_back(confirmed_lsns_[name]);
  }
  std::ranges::sort(lsns, std::greater());
  const int64_t lsn = lsns[member_names_.size() / 2];
  if (lsn <= committed_lsn_) return;
  committed_lsn_ = lsn;
  history_.record_commit(wal, lsn);
  if (on_probe_commit_ && probe_lsn_ <= lsn) std::exchange(on_probe_commit_, nullptr)(std::ssize(wal));
}

}  // namespace fta::election_simulation
