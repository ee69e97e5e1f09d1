// Keeps a node's pins within its recall limit. A recall reserves its space, but a pin of a file that is already on disk
// falls on the file's first replica, wherever that is.
#pragma once

#include "buffer/replica_router.h"

namespace fta::buffer {

// Passes one batch of the pins beyond the limit to nodes that report recall space: to one that has a replica, or else
// with a copy. The next call must leave time for the notices and the reports to follow.
Status transfer_excess_pins(LocalReplicas& local, ReplicaRouter& router, const std::stop_token& stop);

}  // namespace fta::buffer
