// One mount order while a drive executes it.
#pragma once

#include <stop_token>

#include "buffer/replica_client.h"
#include "common/clock.h"
#include "node/context.h"
#include "tape/buffer_monitor.h"
#include "tape/chunk_queue.h"
#include "tape/drive.h"
#include "tape/segment_stream.h"
#include "tape/session_limits.h"

namespace fta::tape {

struct Mount {
  node::NodeContext& context;
  buffer::ReplicaClient& replicas;
  BufferMonitor& buffer_monitor;
  SegmentOffers& offers;
  const SessionLimits& limits;
  Drive& drive;
  const catalog::MountOrder order;
  const std::stop_token stop;        // End after the current file. Revocation requests this too.
  const std::stop_token revocation;  // End now: the mount is revoked, or the process stops.
  catalog::MountedTape mounted;      // The answer of BeginMount.
  catalog::EndMount outcome;
  mutable ChunkPool chunks{limits.command_bytes};

  Label get_label() const { return {context.config.cluster_id, order.tape_id, mounted.tape.get_label_generation()}; }

  CartridgeMemory make_memory(int64_t end_position) const {
    return {{context.config.cluster_id, order.tape_id, mounted.tape.generation}, end_position};
  }

  // Stores the generation and the end of data that BeginMount returned.
  Status update_memory() const {
    const CartridgeMemory memory = make_memory(mounted.tape.end_position);
    return drive.get_device().read_memory() == memory ? Status{} : drive.get_device().write_memory(memory);
  }

  Status check_not_revoked() const {
    if (revocation.stop_requested()) return make_error(ErrorCode::fenced, "mount {} was revoked", order.mount_id);
    return {};
  }

  // Retries for as long as the catalog is unavailable. A request for the cartridge during that time means that the
  // catalog works, has revoked this mount and cannot be reached from here. Thread-safe.
  template <class Operation>
  Result<typename Operation::Response> call(const Operation& operation) const {
    constexpr double kAttemptTimeoutS = 5;
    while (true) {
      FTA_TRY(check_not_revoked());
      auto response = context.get_catalog().call(operation, kAttemptTimeoutS);
      if (response || response.error().code != ErrorCode::unavailable) return response;
      if (drive.get_device().is_cartridge_requested()) {
        return make_error(ErrorCode::fenced, "the catalog is unreachable and another drive requests tape {}",
                          order.tape_name);
      }
      sleep_for(limits.poll_interval_s, revocation);
    }
  }

  // As `call`, on the drive's thread.
  template <class Operation>
  Result<typename Operation::Response> call_blocking_drive(const Operation& operation) const {
    drive.set_activity(catalog::DriveActivity::wait_for_catalog);
    return call(operation);
  }
};

}  // namespace fta::tape
