// State that the primary's server keeps in memory, such as heartbeats. Safety must not depend on it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "catalog/operation.h"
#include "common/json.h"

namespace fta::catalog_server {

// What the server offers to its extension, in one term. Thread-safe.
class ExtensionHost {
 public:
  virtual ~ExtensionHost() = default;

  // Like catalog::Catalog::call, but it bypasses Extension::intercept_call. It blocks, so it is only for the
  // extension's own threads. Once the term has ended it fails at once with `unavailable`.
  template <class Operation>
  Result<typename Operation::Response> call(const Operation& operation, double timeout_s) {
    return from_json<typename Operation::Response>(
        FTA_TRY(call_function(Operation::kFunction, Operation::kLane, format_json(operation), timeout_s)));
  }

  virtual Result<json::value> call_function(const std::string& function, catalog::Lane lane, std::string request,
                                            double timeout_s) = 0;

  // Sends `payload` to the clients that subscribe to `topic`, in the order of these calls. Does not block.
  virtual void publish(std::string topic, std::string payload) = 0;
};

// The server creates one when its term has committed, before it serves a call, and destroys it when the term ends.
// Its methods are called concurrently, from the threads that carry all calls, so they must not block.
class Extension {
 public:
  virtual ~Extension() = default;

  // Sees each call of a client before admission. Returns the answer as JSON text, or else nothing to pass `request`,
  // which it may change, to the SQL function. `node_name` is empty for a tool. The client repeats the call after
  // the error `unavailable`.
  virtual std::optional<Result<std::string>> intercept_call(const std::string& node_name, const std::string& function,
                                                            std::string& request) = 0;

  // Sees each transaction after its commit, and before its callers are answered. `topics` are the distinct arguments
  // of its calls of the SQL function wake_subscribers; the server itself publishes an empty payload on each. A
  // transaction with an unknown outcome is not reported.
  virtual void observe_commit(const std::string& function, std::span<const std::string> topics) = 0;
};

// It may block, and may call `host`, which outlives the extension. After an error the server calls it again.
using ExtensionFactory = std::function<Result<std::unique_ptr<Extension>>(ExtensionHost& host)>;

}  // namespace fta::catalog_server
