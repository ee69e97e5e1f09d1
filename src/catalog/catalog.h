// The catalog client.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "catalog/operation.h"
#include "catalog/position.h"
#include "catalog/subscriptions.h"
#include "common/config.h"
#include "common/json.h"

namespace fta::catalog {

class Transport;

struct CatalogOptions {
  std::string node_name;  // Empty for a tool.
  CatalogPosition seen_position;
  // Called when the catalog is another cluster's, is behind seen_position, or has been halted. Calls then fail with
  // `halted`.
  std::function<void(const Error&)> on_halt;
  bool waits_for_backup = true;  // False only for the calls that must work before any backup node streams.
  // Called by Catalog::call, before it returns the success of an operation that a user or an operator has requested.
  std::function<void()> on_request_commit;
  bool can_change_data = false;  // True for a node that acknowledges requests, or changes replicas or tapes.
};

// While it exists, the calling thread's calls are charged to the fair share of `user`. Other calls are the cluster's
// own work.
class UserScope {
 public:
  explicit UserScope(std::string user);
  ~UserScope();
  UserScope(const UserScope&) = delete;
  UserScope& operator=(const UserScope&) = delete;

  // Returns the calling thread's user, for the scope of a thread that works on its behalf.
  static std::string get_current_user();

 private:
  std::string previous_user_;
};

// Thread-safe. Keeps one connection to each member, and follows the primary.
class Catalog {
 public:
  explicit Catalog(const ClusterConfig& config, CatalogOptions options = {});
  ~Catalog();

  // Blocks until `operation` has committed on the primary and a quorum of standbys, retrying through failovers for
  // `timeout_s` (default: catalog_wait_s). After the error `unavailable` the outcome is unknown, and the operation can
  // still commit later; after any other error it has changed nothing. Strings must be valid UTF-8 without NUL.
  template <class Operation>
  Result<typename Operation::Response> call(const Operation& operation, std::optional<double> timeout_s = {}) {
    const json::value response = FTA_TRY(call_function(Operation::kFunction, Operation::kLane, format_json(operation),
                                                       timeout_s, get_durability<Operation>()));
    if constexpr (requires { operation.identity; }) {
      if (on_request_commit_) on_request_commit_();
    }
    return from_json<typename Operation::Response>(response);
  }

  Result<json::value> call_function(const std::string& function, Lane lane, const std::string& request,
                                    std::optional<double> timeout_s = {},
                                    Durability durability = Durability::immediate);

  // Runs a statement that cannot be part of a transaction, once, with no timeout and no fencing. It must not change any
  // row. After `stop` is requested it can continue on the server.
  Status execute_utility_statement(const std::string& sql, const std::stop_token& stop);

  // Calls `callback` with each payload that the primary publishes on `topic`, and with an empty one whenever the
  // subscription reaches a server, because pushes may have been lost. It must not block or use this object.
  [[nodiscard]] Subscription subscribe(const std::string& topic, PushCallback callback);

  CatalogPosition get_position() const;

  // Makes current and future calls fail with `unavailable`, so that the process's threads can be joined.
  void shut_down();

 private:
  const std::function<void()> on_request_commit_;
  const std::unique_ptr<Transport> transport_;
  const double default_timeout_s_;
};

}  // namespace fta::catalog
