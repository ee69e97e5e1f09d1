// A model of one member's PostgreSQL: streaming, promotion and quorum commit.
#pragma once

#include "environment.h"
#include "history.h"

namespace fta::election_simulation {

class Server {
 public:
  Server(std::string name, Environment& environment, History& history)
      : name_(std::move(name)), environment_(environment), history_(history) {}

  // It starts as a standby with no upstream.
  void start_standby() { is_started_ = true; }
  void kill_process();
  void pause_for(double duration_s) { process_.pause_for(duration_s); }
  // Streams from whatever runs at the address of `upstream`. `term` is the one in its standby name, or 0.
  void set_upstream(Server* upstream, int64_t term);
  // The primary then writes records by itself, as for clients, and acknowledges those that a quorum has confirmed.
  void promote_standby(int64_t term, std::vector<std::string> member_names);
  void set_member_names(std::vector<std::string> member_names);
  // Replaces any earlier probe. `on_commit` receives an LSN at or after the probe's.
  void commit_probe(std::function<void(int64_t)> on_commit);

  bool is_started() const { return is_started_; }
  bool is_answering() const { return is_started_ && !process_.is_paused(); }
  bool is_primary() const { return primary_term_ != 0; }
  bool has_upstream() const { return upstream_ != nullptr; }
  bool has_probe() const { return on_probe_commit_ != nullptr; }
  bool can_query(const Server& other) const {
    return other.is_answering() && environment_.can_connect(name_, other.name_);
  }

  Wal wal;                             // What it has flushed.
  std::function<void()> on_next_kill;  // Damage to the WAL files shows only when they are replayed.

 private:
  void receive_wal();
  void write_records();
  void acknowledge_commits();

  const std::string name_;
  Environment& environment_;
  History& history_;
  Process process_{environment_};
  bool is_started_ = false;
  bool is_receiver_scheduled_ = false;
  Server* upstream_ = nullptr;
  int64_t standby_term_ = 0;

  int64_t primary_term_ = 0;
  std::vector<std::string> member_names_;
  std::map<std::string, int64_t> confirmed_lsns_;
  int64_t committed_lsn_ = 0;
  int64_t probe_lsn_ = 0;
  std::function<void(int64_t)> on_probe_commit_;
};

}  // namespace fta::election_simulation
