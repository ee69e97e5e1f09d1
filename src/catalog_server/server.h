// The catalog server of one member: the only path from the nodes to PostgreSQL. See docs/catalog-server.md.
#pragma once

#include <condition_variable>
#include <set>

#include "catalog/protocol.h"
#include "catalog_server/backend_pool.h"
#include "catalog_server/member_role.h"
#include "catalog_server/server_options.h"
#include "http/channel.h"

namespace fta::catalog_server {

class PrimaryTerm;
struct Client;

// Thread-safe. It holds nothing that safety depends on: fencing is in the transactions.
class Server {
 public:
  // Listens, as a standby. PostgreSQL need not be running.
  static Result<std::unique_ptr<Server>> start(ServerOptions options);
  ~Server();

  // Does not wait for PostgreSQL or for a client. A role that has not changed costs nothing.
  void set_role(const MemberRole& role);

  // Only a verified member can be promoted. Until then, warming up backends would take CPU time from its verification.
  void set_verified(bool is_verified) { pool_.set_warm_up_enabled(is_verified); }

  // Returns for how long a network thread has not run or, on the primary, nothing has committed, a backend has hung or
  // the start of the term is overdue. It takes no lock.
  double get_stall_s() const;

  // Returns the number of authenticated connections. Each node keeps one to every member that it can reach.
  int get_client_count();

 private:
  class ClientHandler;
  static constexpr int kNetworkThreadCount = 3;

  explicit Server(ServerOptions options);
  double get_term_progress_at_s();
  void record_progress(int thread_index);
  void run_terms(const std::stop_token& stop);
  Status serve_term(const std::stop_token& stop);
  std::shared_ptr<PrimaryTerm> get_serving_term() const;
  void announce_status();

  const ServerOptions options_;
  BackendPool pool_;
  http::EventLoop loop_{kNetworkThreadCount};
  std::array<std::atomic<double>, kNetworkThreadCount> progress_at_s_;
  std::atomic<int64_t> refusal_count_ = 0;

  mutable std::mutex role_mutex_;  // Never held during work for a client, because the election must not wait for that.
  std::condition_variable_any role_changed_;
  int64_t primary_term_ = 0;  // Zero on a standby.
  std::vector<catalog::ServerAddress> members_;
  std::shared_ptr<PrimaryTerm> term_;
  bool is_serving_ = false;  // term_ has begun.
  double begin_due_at_s_ = 0;

  std::mutex clients_mutex_;
  catalog::ServerStatus status_;  // As last announced.
  std::set<std::shared_ptr<const Client>> clients_;
  std::jthread term_thread_;
};

}  // namespace fta::catalog_server
