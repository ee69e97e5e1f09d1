// A model of catalog_member::OrderExecutor, which must be kept in step with it.
#pragma once

#include "catalog_member/election.h"
#include "server.h"

namespace fta::election_simulation {

// What a member has on disk of the copy that it has last given up.
struct PreviousCopy {
  catalog_member::WalPosition position;
  Wal fallback;
};

// Each step executes the order that was current when the previous step ended, however obsolete that has become.
class Executor {
 public:
  Executor(Server& server, PreviousCopy& previous_copy, History& history)
      : server_(server), previous_copy_(previous_copy), history_(history) {}

  // `upstream` is the server that `order` names, if any. A new order interrupts a rewind or a clone.
  void accept_order(const catalog_member::Order& order, Server* upstream);
  // Returns the typical time until the next step, or nothing if it only monitors the server from now on.
  std::optional<double> execute_step(const catalog_member::Election& election);
  // The copy is replaced by a clone when it next follows a primary.
  void mark_damaged() { is_damaged_ = true; }

  const catalog_member::Order& get_order() const { return order_; }
  const catalog_member::ServerState& get_state() const { return state_; }
  bool is_unable_to_catch_up() const { return is_unable_to_catch_up_; }

 private:
  enum class Phase { fencing, fenced, abandoning, copying, promoting, monitoring };

  double fence_server();
  void stop_server();
  void check_retained_wal();
  double connect_upstream();
  double abandon_copy(catalog_member::WalPosition position);
  double lead_members();
  double finish_order();
  double fail_order();
  void refresh_state();

  Server& server_;
  PreviousCopy& previous_copy_;
  History& history_;
  catalog_member::Order order_;
  Server* upstream_ = nullptr;
  Phase phase_ = Phase::fencing;
  catalog_member::ServerState state_;
  bool is_unable_to_catch_up_ = false;
  bool is_damaged_ = false;
  int64_t promoted_term_ = 0;
  catalog_member::WalPosition flushed_position_;
  bool can_confirm_commits_ = false;
};

}  // namespace fta::election_simulation
