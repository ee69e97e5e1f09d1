// The shape of a catalog operation.
//
// An operation is a struct whose fields are the JSON argument of the SQL function fta.NAME(jsonb), and whose Response
// is that function's result. Each call is atomic, and is safe to repeat (R2), even if an abandoned attempt runs
// after later calls: it has a stored outcome (functions/stored_outcomes.sql), or checks its facts again.
// Times that end in _at_s are Unix seconds on the catalog's clock.
#pragma once

#include "common/fields.h"
#include "common/ids.h"

namespace fta::catalog {

// When a call runs, and with which others it shares a transaction.
enum class Lane {
  batched,  // Concurrent calls of all nodes share a transaction. For small, frequent requests.
  paced,    // Like `batched`, but a call can wait 40 ms for others. For frequent calls that nobody waits for.
  single,   // One transaction per call.
  bulk,     // One transaction per call, within a fair share even for a node. For requests with user-sized lists.
  control,  // Like `batched`, but first in line, and with backends of its own. For leases.
  tick,     // Like `single`, but with the priority of `control`. For the scheduler leader.
  utility,  // See Catalog::execute_utility_statement.
};
BOOST_DESCRIBE_ENUM(Lane, batched, paced, single, bulk, control, tick, utility)

// What the answer to a call waits for (R1).
enum class Durability {
  immediate,  // A quorum commit of its own transaction.
  // The same guarantee for less CPU time: on a busy catalog, the quorum commit of a later transaction, up to 15 ms
  // later.
  deferred,
  // Nothing, while quorum commits succeed, so a failover can undo the call. Only for a caller that acts on nothing
  // outside the catalog. R1 holds, because the WAL is ordered: whoever reads the change commits after it.
  unreplicated,
};
BOOST_DESCRIBE_ENUM(Durability, immediate, deferred, unreplicated)

// `immediate`, unless the operation has a member kDurability.
template <class Operation>
constexpr Durability get_durability() {
  if constexpr (requires { Operation::kDurability; }) return Operation::kDurability;
  return Durability::immediate;
}

struct Empty {
  FTA_FIELDS(Empty)
};

struct ItemCount {
  int64_t item_count = 0;
  FTA_FIELDS(ItemCount, item_count)
};

// The leader's fencing token (R5). An operation with a stale Term, Incarnation or MountId fails with `fenced`.
using Term = Id<struct TermTag>;

// Who is charged for a replica's bytes in the space ledger.
BOOST_DEFINE_ENUM_CLASS(SpaceClass, ingest, recall, repack)

}  // namespace fta::catalog

// Placed inside an operation struct.
#define FTA_OPERATION(function_name, lane, ...)                             \
  static constexpr const char* kFunction = #function_name;                  \
  static constexpr ::fta::catalog::Lane kLane = ::fta::catalog::Lane::lane; \
  using Response = __VA_ARGS__;
