// The tape role of an ftad process. See docs/tape.md.
#pragma once

#include <memory>

#include "node/context.h"

namespace fta::tape {

// Destruction stops the drives without unloading them. Call Catalog::shut_down first, or it waits for pending calls.
class TapeServer {
 public:
  virtual ~TapeServer() = default;
};

// Registers the node's drives and its audit route, and scans the library before it accepts a mount (R8).
Result<std::unique_ptr<TapeServer>> start_tape_server(node::NodeContext& context);

}  // namespace fta::tape
