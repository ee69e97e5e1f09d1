// The server side of Peers.
#pragma once

#include "buffer/local_replicas.h"
#include "buffer/parallel_sink.h"
#include "http/server.h"

namespace fta::buffer {

// Answers `100 Continue` once the space is reserved, and a FileRecord once the replica is durable.
Status receive_replica(LocalReplicas& local, RangeAssemblers& assemblers, http::Exchange& exchange);
Status receive_range(RangeAssemblers& assemblers, http::Exchange& exchange);

// Sends verified bytes as in transfer_frames.h, and aborts the connection at a bad block.
Status send_replica(LocalReplicas& local, http::Exchange& exchange);

// Answers `100 Continue` once it has a reference on the replica, and keeps that until the request ends.
Status hold_replica(LocalReplicas& local, http::Exchange& exchange);

}  // namespace fta::buffer
