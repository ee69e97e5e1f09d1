// The catalog client.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "catalog/operation.h"
#include "common/config.h"
#include "common/json.h"

namespace fta::catalog {

// How far one node has seen the catalog advance. A catalog that is behind this was restored from a backup (R7).
struct CatalogPosition {
  int64_t transaction_id = 0;
  int64_t heartbeat_count = 0;
  FTA_FIELDS(CatalogPosition, transaction_id, heartbeat_count)
};

// What a client changes in the catalog's schema.
enum class SchemaUpdate {
  none,
  create,   // Only if the catalog has no schema.
  replace,  // Also applies missing migrations and installs this program's functions, before its first call.
};

struct CatalogOptions {
  std::string node_name;  // Empty for a tool.
  CatalogPosition seen_position;
  // Called when the catalog is another cluster's, is behind seen_position, or has been halted. Calls then fail with
  // `halted`.
  std::function<void(const Error&)> on_halt;
  bool waits_for_backup = true;  // False only for a backup node's check before it streams.
  SchemaUpdate schema_update = SchemaUpdate::none;
};

// Thread-safe. Connects on demand, and follows the primary.
class Catalog {
 public:
  explicit Catalog(const ClusterConfig& config, CatalogOptions options = {});
  ~Catalog();

  // Blocks until `operation` has committed on the primary and its synchronous standby, retrying through failovers for
  // `timeout_s` (default: catalog_wait_s). After the error `unavailable` the outcome is unknown, and the operation can
  // still commit later; after any other error it has changed nothing. Strings must be valid UTF-8 without NUL.
  template <class Operation>
  Result<typename Operation::Response> call(const Operation& operation, std::optional<double> timeout_s = {}) {
    const json::value response =
        FTA_TRY(call_function(Operation::kFunction, Operation::kLane, format_json(operation), timeout_s));
    return from_json<typename Operation::Response>(response);
  }

  Result<json::value> call_function(const std::string& function, Lane lane, std::string request,
                                    std::optional<double> timeout_s = {});

  // Runs a statement that cannot be part of a transaction, once, with no timeout and no fencing. It must not change any
  // row. After `stop` is requested it can continue on the server.
  Status execute_utility_statement(const std::string& sql, const std::stop_token& stop);

  CatalogPosition get_position() const;
  void record_heartbeat_count(int64_t heartbeat_count);

  // Makes current and future calls fail with `unavailable`, so that the process's threads can be joined.
  void shut_down();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fta::catalog
