// The shape of a catalog operation.
//
// An operation is a struct whose fields are the JSON argument of the SQL function fta.NAME(jsonb), and whose Response
// is that function's result. Each call is one transaction, replicated (R1) unless its lane says otherwise, and is safe
// to repeat (R2). Times that end in _at_s are Unix seconds on the catalog's clock.
#pragma once

#include "common/fields.h"
#include "common/ids.h"

namespace fta::catalog {

enum class Lane {
  batched,  // Concurrent calls of all nodes share a transaction. For small, frequent requests.
  paced,    // Like `batched`, but a call can wait 40 ms for others. For frequent calls that nobody waits for.
  single,   // One transaction per call.
  bulk,     // One transaction per call, within a fair share even for a node. For requests with user-sized lists.
  control,  // Like `batched`, but first in line, and with backends of its own. For leases.
  // Like `single`, but a failover can undo the commit: it does not wait for the standby.
  // Only for a caller that acts on nothing outside the catalog. R1 holds, because the WAL is ordered: whoever reads the
  // change commits after it. While no replicated commit succeeds, this lane waits for the standby like the others.
  unreplicated,
  utility,  // See Catalog::execute_utility_statement.
};
BOOST_DESCRIBE_ENUM(Lane, batched, paced, single, bulk, control, unreplicated, utility)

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
