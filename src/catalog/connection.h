// One libpq connection, with waits that the caller can abandon.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/config.h"

struct pg_conn;

namespace fta::catalog {

// Polled several times a second during a wait.
using AbandonCheck = std::function<bool()>;

// Abandons the wait `timeout_s` from now.
AbandonCheck make_deadline_check(double timeout_s);

// Returns libpq's keywords as one connection string, with each value quoted.
std::string format_connection_string(const std::map<std::string, std::string>& parameters);

// Returns libpq's keywords for the address of `member` and the transport to it, without credentials.
std::map<std::string, std::string> make_connection_parameters(const Settings& settings, const NodeConfig& member);

// Adds the database and the credentials of the user `fta`.
std::map<std::string, std::string> make_client_parameters(const ClusterConfig& config, const NodeConfig& member);

// Not thread-safe.
class Connection {
 public:
  // `parameters` are libpq's connection keywords. Fails with `corrupt` if damage keeps the server from starting a
  // session, and otherwise with `unavailable`.
  static Result<std::unique_ptr<Connection>> open(const std::map<std::string, std::string>& parameters,
                                                  const AbandonCheck& should_abandon);
  ~Connection();

  // Runs `sql` as one transaction, and returns one value of its last result once it has committed. Without
  // `parameters` it can have several statements. An abandoned query is never cancelled, because a cancelled commit
  // reports success without being replicated (R1). Errors:
  //   unavailable  the outcome is unknown, or a repeat can succeed
  //   corrupt      the transaction was rolled back, because it read damaged data or an unreadable file
  //   internal     the transaction was rolled back, and would be again
  Result<std::string> execute_sql(const std::string& sql, const std::vector<const char*>& parameters,
                                  const AbandonCheck& should_abandon, int column_index = 0);

  // The same for one statement, which the server parses and plans only the first time.
  Result<std::string> execute_prepared(const std::string& sql, const std::vector<const char*>& parameters,
                                       const AbandonCheck& should_abandon);

  // False if it is broken, is still busy with an abandoned query, or no longer leads to a primary.
  bool is_reusable() const;

  int get_backend_pid() const;

  // Returns the SQLSTATE of the last execute_sql, or "" if the server reported no error.
  const std::string& get_sql_state() const { return sql_state_; }

 private:
  Connection() = default;
  Status wait_for_socket(short events, const AbandonCheck& should_abandon) const;
  Status wait_for_result(const AbandonCheck& should_abandon);
  Result<std::string> read_outcome(int is_sent, const AbandonCheck& should_abandon, int column_index = 0);
  tl::unexpected<Error> make_connection_error() const;

  pg_conn* connection_ = nullptr;
  std::string warning_;
  std::string sql_state_;
  std::map<std::string, std::string> statement_names_;  // By their SQL.
  bool has_primary_ = true;
};

}  // namespace fta::catalog
