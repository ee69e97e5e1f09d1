#include "schedule.h"

#include <algorithm>
#include <array>

#include "promise_monitor.h"

namespace fta::election_simulation {
namespace {

using catalog_member::Election;
using catalog_member::ElectionRole;
using catalog_member::ElectionStatus;

constexpr std::array<size_t, 10> kMemberCounts = {1, 2, 3, 3, 3, 3, 4, 5, 5, 5};
constexpr size_t kMinChangedListSize = 3;  // A shorter list tolerates no old disk while it changes.
constexpr size_t kMaxListSize = 5;
constexpr size_t kMaxMachineCount = 7;
constexpr double kRecoveryTimeoutS = 90;  // Election timeouts can have grown to 9.6 s.
constexpr double kPollIntervalS = 0.1;
constexpr double kStableDurationS = 1;
constexpr double kForeverS = 1e6;

// Selects changes of a member's status.
using Trigger = bool (*)(const ElectionStatus& before, const ElectionStatus& after);
constexpr std::array<Trigger, 6> kTriggers = {
    [](const auto& before, const auto& after) { return before.has_learned_term && before.term != after.term; },
    [](const auto& before, const auto& after) { return before.role != after.role; },
    [](const auto& before, const auto& after) { return !is_report(before) && is_report(after); },
    [](const auto& before, const auto& after) { return before.is_caught_up != after.is_caught_up; },
    [](const auto& before, const auto& after) { return before.has_learned_term && before.members != after.members; },
    [](const auto& before, const auto& after) { return before.has_learned_term && before.is_empty != after.is_empty; }};

class Schedule {
 public:
  Schedule(uint64_t seed, bool is_tracing) : environment_(seed, is_tracing) {}
  ScheduleResult run_phases();

 private:
  struct Fault {
    const char* name;
    void (Schedule::*inject)(Member&);
  };

  void create_cluster();
  void run_faults();
  void check_recovery();
  void check_failover();
  void check_forced_promotion();
  void wait_for_commit(const char* expectation);
  void wait_until(const char* expectation, const std::function<bool()>& is_met);

  void schedule_faults(double mean_interval_s);
  void handle_change(Member& member, const ElectionStatus& previous);
  void inject_faults(Member& member);

  void restart_member(Member& member);
  void restart_all_members(Member&);
  void restore_old_disk(Member& member);
  void erase_disk(Member& member) { replace_disk(member, Disk()); }
  void damage_wal(Member& member);
  void damage_copy(Member& member) { member.damage_copy(); }
  void crash_server(Member& member) { member.get_server().kill_process(); }
  void pause_member(Member& member);
  void isolate_member(Member& member);
  void split_network(Member&);
  void invert_links(Member& member);
  void restore_disk_and_invert_links(Member& member);
  void cut_random_links(Member&);
  void heal_network(Member&) { environment_.cut_links.clear(); }
  void revoke_verification(Member& member) { member.revoke_verification(environment_.draw_log_uniform(0.1, 5)); }
  void request_switchover(Member& member);
  void request_rival_switchovers(Member& member);
  void change_inventory(Member& member);

  bool can_lose_data(const Member& member);
  void replace_disk(Member& member, const Disk& disk);
  void cut_links(const std::function<bool(const std::string&, const std::string&)>& is_cut);
  std::string add_machine();
  void request_members();
  Member& draw_member();
  Member* find_primary();
  bool has_converged();

  Environment environment_;
  History history_;
  Members members_;
  PromiseMonitor promise_monitor_{members_, history_};
  std::vector<std::string> inventory_;
  std::map<std::string, std::vector<Disk>> snapshots_;
  const Member* old_member_ = nullptr;  // It has had an old or empty disk, and has not caught up since.
  int64_t damaged_incarnation_ = 0;     // It claims to have caught up until its executor notices the damage.
  bool is_growing_ = false;             // From a list that is too short to tolerate an old disk.
  std::vector<Fault> faults_;           // Empty outside the first phase.
  Trigger is_trigger_ = nullptr;
  double trigger_probability_ = 0;  // That such a change causes faults at once.
  double burst_probability_ = 0;    // That a fault has another at the same time.
  std::map<std::string, int64_t> counts_;
};

ScheduleResult Schedule::run_phases() {
  for (const auto phase :
       {&Schedule::create_cluster, &Schedule::run_faults, &Schedule::check_recovery, &Schedule::check_failover}) {
    if (history_.get_violation().empty()) (this->*phase)();
  }
  for (const auto& [name, member] : members_) environment_.trace_event("finally, {}", member.describe_state());
  counts_["promotions"] = history_.get_promotion_count();
  counts_["simulated seconds"] = std::llround(environment_.get_time_s());
  return {history_.get_violation(), counts_};
}

void Schedule::create_cluster() {
  const size_t member_count = kMemberCounts[environment_.draw_index(kMemberCounts.size())];
  ++counts_[fmt::format("schedules that start with {} members", member_count)];
  while (inventory_.size() < member_count) inventory_.push_back(add_machine());
  const Disk disk{.wal = environment_.draw_boolean(0.2) ? Wal() : Wal{history_.make_record(1)}};
  for (auto& [name, member] : members_) {
    member.configured_names = inventory_;
    member.replace_disk(disk);
  }
  for (auto& [name, member] : members_) member.start_supervisor();
  if (environment_.draw_boolean(0.9)) wait_until("the first start", [&] { return has_converged(); });
}

// Each schedule has its own subset of the faults and its own rates, because a fault can mask another.
void Schedule::run_faults() {
  constexpr Fault kFaults[] = {{"restart", &Schedule::restart_member},
                               {"cold start", &Schedule::restart_all_members},
                               {"old disk", &Schedule::restore_old_disk},
                               {"empty disk", &Schedule::erase_disk},
                               {"damaged copy", &Schedule::damage_copy},
                               {"damaged WAL", &Schedule::damage_wal},
                               {"server crash", &Schedule::crash_server},
                               {"pause", &Schedule::pause_member},
                               {"isolation", &Schedule::isolate_member},
                               {"partition", &Schedule::split_network},
                               {"one-way links", &Schedule::cut_random_links},
                               {"change of side", &Schedule::invert_links},
                               {"old disk and change of side", &Schedule::restore_disk_and_invert_links},
                               {"heal", &Schedule::heal_network},
                               {"unverified copy", &Schedule::revoke_verification},
                               {"switchover", &Schedule::request_switchover},
                               {"rival switchovers", &Schedule::request_rival_switchovers},
                               {"inventory change", &Schedule::change_inventory}};
  const double share = environment_.draw_log_uniform(0.1, 0.7);
  while (faults_.size() < 2) {
    for (const Fault& fault : kFaults) {
      if (environment_.draw_boolean(share)) faults_.insert(faults_.end(), 1 + environment_.draw_index(4), fault);
    }
  }
  const auto draw_probability = [&](double maximum) {
    return environment_.draw_boolean(0.6) ? environment_.draw_log_uniform(maximum / 20, maximum) : 0;
  };
  environment_.delay_probability = draw_probability(0.3);
  environment_.loss_probability = draw_probability(0.4);
  environment_.duplication_probability = draw_probability(0.2);
  is_trigger_ = kTriggers[environment_.draw_index(kTriggers.size())];
  trigger_probability_ = environment_.draw_fraction();
  burst_probability_ = 0.7 * environment_.draw_fraction();
  schedule_faults(environment_.draw_log_uniform(0.1, 1.5));
  const double end_s = environment_.get_time_s() + environment_.draw_log_uniform(3, 15);
  wait_until("the end of the faults", [&] { return environment_.get_time_s() >= end_s; });
}

void Schedule::check_recovery() {
  environment_.trace_event("the faults end");
  faults_.clear();
  environment_.delay_probability = environment_.loss_probability = environment_.duplication_probability = 0;
  environment_.cut_links.clear();
  environment_.run_events(Environment::kMaxDelayS);
  const int64_t record_id = history_.get_newest_record_id();
  double unconverged_at_s = environment_.get_time_s();
  wait_until("the recovery of all members", [&] {
    if (!has_converged()) unconverged_at_s = environment_.get_time_s();
    return history_.get_newest_committed_id() > record_id &&
           environment_.get_time_s() > unconverged_at_s + kStableDurationS;
  });
}

void Schedule::check_failover() {
  if (inventory_.size() < 3 || !has_converged()) return;
  if (environment_.draw_boolean(0.2)) return check_forced_promotion();
  for (size_t index = 0; index < (inventory_.size() - 1) / 2; ++index) {
    Member& member = index == 0 ? *find_primary() : members_.at(inventory_[environment_.draw_index(inventory_.size())]);
    const size_t kind = environment_.draw_index(index == 0 ? 4 : 5);
    environment_.trace_event("{} gets permanent fault {}", member.get_name(), kind);
    if (kind == 0) member.crash_machine();
    if (kind == 1) isolate_member(member);
    if (kind == 2) member.pause_supervisor(kForeverS);
    if (kind == 2 || kind == 3) member.get_server().pause_for(kForeverS);
    if (kind == 4) member.is_disk_full = true;
  }
  wait_for_commit("a commit without the failed minority");
}

void Schedule::check_forced_promotion() {
  ++counts_["forced promotions"];
  Member& named = *find_primary();
  std::vector<std::string> others = inventory_;
  std::erase(others, named.get_name());
  const size_t stale_count = others.size() / 2;
  for (size_t index = 0; index < stale_count; ++index) members_.at(others[index]).crash_machine();
  wait_for_commit("a commit without the stale members");
  for (const std::string& name : inventory_) members_.at(name).crash_machine();
  promise_monitor_.forget_votes(others[stale_count]);
  members_.at(others[stale_count]).replace_disk(Disk());

  named.start_supervisor();
  named.post_input(0, [](Election& election) { election.force_quorum(); });
  environment_.run_events(kPollIntervalS / 10);
  named.get_server().pause_for(environment_.draw_log_uniform(0.1, 10));  // Its crash recovery.
  // These are a majority with `named`, and one more is a majority without it.
  others.resize(inventory_.size() / 2 + environment_.draw_index(2));
  for (const std::string& name : others) restart_member(members_.at(name));
  wait_for_commit("a forced promotion");
}

void Schedule::wait_for_commit(const char* expectation) {
  const int64_t record_id = history_.get_newest_record_id();
  wait_until(expectation, [&] { return history_.get_newest_committed_id() > record_id; });
}

void Schedule::wait_until(const char* expectation, const std::function<bool()>& is_met) {
  const double deadline_s = environment_.get_time_s() + kRecoveryTimeoutS;
  while (history_.get_violation().empty() && !is_met()) {
    if (environment_.get_time_s() > deadline_s) {
      history_.record_violation(fmt::format("liveness: {} took more than {} s", expectation, kRecoveryTimeoutS));
    }
    request_members();
    environment_.run_events(kPollIntervalS);
  }
}

void Schedule::schedule_faults(double mean_interval_s) {
  if (faults_.empty()) return;
  Member* primary = find_primary();
  inject_faults(primary && environment_.draw_boolean(0.3) ? *primary : draw_member());
  environment_.schedule_event(2 * mean_interval_s * environment_.draw_fraction(),
                              [=, this] { schedule_faults(mean_interval_s); });
}

// The steps of the protocol last milliseconds, so faults at random times would seldom hit one.
void Schedule::handle_change(Member& member, const ElectionStatus& previous) {
  const ElectionStatus& status = member.get_status();
  promise_monitor_.check_change(previous, status);
  if (&member == old_member_ && status.is_caught_up && status.incarnation != damaged_incarnation_)
    old_member_ = nullptr;
  std::vector<Disk>& snapshots = snapshots_[member.get_name()];
  if (snapshots.empty() || environment_.draw_boolean(0.5)) snapshots.push_back(member.copy_disk());
  if (faults_.empty() || !is_trigger_(previous, status) || !environment_.draw_boolean(trigger_probability_)) return;
  environment_.schedule_event(environment_.draw_log_uniform(0.001, 0.1), [this, &member] { inject_faults(member); });
}

void Schedule::inject_faults(Member& member) {
  if (faults_.empty()) return;
  do {
    const Fault& fault = faults_[environment_.draw_index(faults_.size())];
    Member& target = environment_.draw_boolean(0.2) ? draw_member() : member;
    environment_.trace_event("fault at {}: {}", target.get_name(), fault.name);
    ++counts_[fmt::format("faults drawn: {}", fault.name)];
    (this->*fault.inject)(target);
  } while (environment_.draw_boolean(burst_probability_));
}

void Schedule::restart_member(Member& member) {
  member.crash_machine();
  environment_.schedule_event(environment_.draw_log_uniform(0.001, Environment::kMaxDelayS),
                              [&member] { member.start_supervisor(); });
}

void Schedule::restart_all_members(Member&) {
  for (auto& [name, member] : members_) restart_member(member);
}

// Recent snapshots are the likeliest.
void Schedule::restore_old_disk(Member& member) {
  const std::vector<Disk>& snapshots = snapshots_.at(member.get_name());
  const auto age = static_cast<size_t>(environment_.draw_log_uniform(1, static_cast<double>(snapshots.size()) + 0.99));
  replace_disk(member, snapshots[snapshots.size() - age]);
}

// The supervisor keeps running, and the server's next replay ends early.
void Schedule::damage_wal(Member& member) {
  member.get_server().on_next_kill = [this, &member] {
    Wal& wal = member.get_server().wal;
    if (faults_.empty() || wal.size() < 2 || !can_lose_data(member)) return;
    ++counts_["truncated WALs"];
    old_member_ = &member;
    damaged_incarnation_ = member.get_status().incarnation;
    wal.resize(wal.size() -
               static_cast<size_t>(environment_.draw_log_uniform(1, static_cast<double>(wal.size()) - 0.01)));
    environment_.trace_event("{} keeps {} records", member.get_name(), wal.size());
  };
}

bool Schedule::can_lose_data(const Member& member) {
  is_growing_ = is_growing_ && !has_converged();
  return members_.size() > 1 && !is_growing_ && (!old_member_ || old_member_ == &member);
}

void Schedule::replace_disk(Member& member, const Disk& disk) {
  if (!can_lose_data(member)) return;
  ++counts_["replaced disks"];
  old_member_ = &member;
  promise_monitor_.forget_votes(member.get_name());
  restart_member(member);
  member.replace_disk(disk);
}

// Pauses the supervisor, PostgreSQL or both.
void Schedule::pause_member(Member& member) {
  const double duration_s = environment_.draw_log_uniform(0.1, Environment::kMaxDelayS);
  const size_t scope = environment_.draw_index(3);
  if (scope != 0) member.pause_supervisor(duration_s);
  if (scope != 1) member.get_server().pause_for(duration_s);
}

// Cuts what it sends, what it receives or both.
void Schedule::isolate_member(Member& member) {
  const size_t scope = environment_.draw_index(3);
  cut_links([&](const std::string& sender, const std::string& recipient) {
    return (scope != 0 && sender == member.get_name()) || (scope != 1 && recipient == member.get_name());
  });
}

// A member can be on both sides.
void Schedule::split_network(Member&) {
  std::map<std::string, size_t> side_masks;
  for (const auto& [name, member] : members_)
    side_masks[name] = environment_.draw_boolean(0.2) ? 3 : 1 + environment_.draw_index(2);
  environment_.cut_links.clear();
  cut_links([&](const std::string& sender, const std::string& recipient) {
    return (side_masks[sender] & side_masks[recipient]) == 0;
  });
}

void Schedule::invert_links(Member& member) {
  for (const auto& [name, other] : members_) {
    for (const auto& link : {std::pair(name, member.get_name()), std::pair(member.get_name(), name)}) {
      if (environment_.cut_links.erase(link) == 0) environment_.cut_links.insert(link);
    }
  }
}

void Schedule::restore_disk_and_invert_links(Member& member) {
  restore_old_disk(member);
  invert_links(member);
}

void Schedule::cut_random_links(Member&) {
  environment_.cut_links.clear();
  cut_links([&](const std::string&, const std::string&) { return environment_.draw_boolean(0.25); });
}

void Schedule::cut_links(const std::function<bool(const std::string&, const std::string&)>& is_cut) {
  for (const auto& sender : members_) {
    for (const auto& recipient : members_) {
      if (sender.first == recipient.first || !is_cut(sender.first, recipient.first)) continue;
      environment_.trace_event("{} cannot send to {}", sender.first, recipient.first);
      environment_.cut_links.emplace(sender.first, recipient.first);
    }
  }
}

void Schedule::request_switchover(Member& member) {
  member.post_input(
      0, [this](Election& election) { counts_["accepted switchovers"] += election.request_switchover() ? 1 : 0; });
}

// The candidates have not yet noticed the partition.
void Schedule::request_rival_switchovers(Member& member) {
  split_network(member);
  for (auto& [name, candidate] : members_) {
    if (environment_.draw_boolean(0.6)) request_switchover(candidate);
  }
}

// Removes `member`, adds machines or both, once the previous change is complete. Removed machines keep running.
void Schedule::change_inventory(Member& member) {
  const Member* primary = find_primary();
  if (!primary || primary->get_status().members.names != inventory_ || history_.get_newest_committed_id() == 0 ||
      (inventory_.size() < kMinChangedListSize && old_member_) || members_.size() >= kMaxMachineCount) {
    return;
  }
  const bool is_short = inventory_.size() < kMinChangedListSize;
  is_growing_ |= is_short;
  counts_["inventories grown from one or two members"] += is_short ? 1 : 0;
  const std::vector<std::string> previous_inventory = inventory_;
  if (!is_short && environment_.draw_boolean(0.7)) std::erase(inventory_, member.get_name());
  if (inventory_.size() > kMinChangedListSize && environment_.draw_boolean(0.4))
    std::erase(inventory_, draw_member().get_name());
  while (inventory_.size() < kMinChangedListSize ||
         (inventory_.size() < kMaxListSize && members_.size() < kMaxMachineCount && environment_.draw_boolean(0.4))) {
    inventory_.push_back(add_machine());
  }
  environment_.trace_event("the inventory is {}", fmt::join(inventory_, ""));
  counts_["changed inventories"] += inventory_ != previous_inventory ? 1 : 0;
  for (const std::string& name : inventory_) {
    if (std::exchange(members_.at(name).configured_names, inventory_).empty()) members_.at(name).start_supervisor();
  }
}

// The operator repeats the request until it is fulfilled.
void Schedule::request_members() {
  Member* primary = find_primary();
  if (!primary || primary->get_status().members.names == inventory_) return;
  primary->post_input(0, [this](Election& election) { std::ignore = election.request_members(inventory_); });
}

std::string Schedule::add_machine() {
  std::string name(1, static_cast<char>('a' + members_.size()));
  members_.try_emplace(name, name, environment_, history_, members_, std::bind_front(&Schedule::handle_change, this));
  return name;
}

Member& Schedule::draw_member() {
  return std::next(members_.begin(), static_cast<int64_t>(environment_.draw_index(members_.size())))->second;
}

// Returns the one with the highest term.
Member* Schedule::find_primary() {
  Member* primary = nullptr;
  for (auto& [name, member] : members_) {
    const ElectionStatus& status = member.get_status();
    if (status.role == ElectionRole::primary && (!primary || status.term > primary->get_status().term))
      primary = &member;
  }
  return primary;
}

bool Schedule::has_converged() {
  const Member* primary = find_primary();
  return primary && std::ranges::all_of(inventory_, [&](const std::string& name) {
           const ElectionStatus& status = members_.at(name).get_status();
           return status.is_caught_up && status.is_eligible && status.has_leader &&
                  status.members.names == inventory_ && status.term == primary->get_status().term &&
                  status.position.timeline == status.term;
         });
}

}  // namespace

ScheduleResult run_schedule(uint64_t seed, bool is_tracing) { return Schedule(seed, is_tracing).run_phases(); }

}  // namespace fta::election_simulation
