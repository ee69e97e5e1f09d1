// One simulated machine: the real Election, and models of its runner, its disk and its verifier.
#pragma once

#include <memory>

#include "catalog_member/election.h"
#include "executor.h"

namespace fta::election_simulation {

class Member;
using Members = std::map<std::string, Member>;
using ChangeHandler = std::function<void(Member&, const catalog_member::ElectionStatus& previous)>;

struct Disk {
  catalog_member::DurableState state;
  PreviousCopy previous_copy;
  Wal wal;
};

class Member {
 public:
  // `on_change` is called after each change of the member's status, apart from its position.
  Member(const std::string& name, Environment& environment, History& history, Members& members, ChangeHandler on_change)
      : name_(name),
        environment_(environment),
        history_(history),
        members_(members),
        on_change_(std::move(on_change)),
        server_(name, environment, history) {}

  void start_supervisor();
  void crash_machine();
  void pause_supervisor(double duration_s) { process_.pause_for(duration_s); }
  // The member is not verified for at least `duration_s`.
  void revoke_verification(double duration_s);
  void damage_copy() {
    if (is_up()) supervisor_->executor.mark_damaged();
  }
  Disk copy_disk() const { return {saved_state_, previous_copy_, server_.wal}; }
  // The machine must be down.
  void replace_disk(const Disk& disk);
  // Calls `function` once the supervisor runs, and then advances the election. Does nothing if it is down.
  void post_input(double delay_s, std::function<void(catalog_member::Election&)> function);

  const std::string& get_name() const { return name_; }
  Server& get_server() { return server_; }
  bool is_up() const { return supervisor_ != nullptr; }
  // As of the last input. A member that is down has a default status.
  const catalog_member::ElectionStatus& get_status() const { return status_; }
  std::string describe_state() const;

  std::vector<std::string> configured_names;  // The members in its inventory.
  bool is_disk_full = false;                  // Saves of the election's state fail.

 private:
  // What a crash erases.
  struct Supervisor {
    catalog_member::Election election;
    Executor executor;
    History::Commits earlier_commits;  // Those before its start.
    double election_time_s = 0;
    double advanced_at_s = 0;
    double verifiable_at_s = 0;
    bool is_verified = false;
    bool is_comparable = false;
    bool is_sending = false;
    bool is_saving = false;
    bool is_executing = false;
    double probed_at_s = 0;
  };

  void run_timer();
  void advance_election();
  void send_messages();
  void send_message(Member& recipient);
  void save_state();
  void execute_step();
  void commit_probe();
  void verify_copy();
  bool has_witness() const;

  const std::string name_;
  Environment& environment_;
  History& history_;
  Members& members_;
  const ChangeHandler on_change_;
  Server server_;
  Process process_{environment_};
  catalog_member::DurableState saved_state_;
  PreviousCopy previous_copy_;
  std::unique_ptr<Supervisor> supervisor_;
  catalog_member::ElectionStatus status_;
};

}  // namespace fta::election_simulation
