// The public HTTP API of a buffer node. See docs/api.md.
#pragma once

#include <prometheus/counter.h>

#include <memory>

#include "buffer/buffer_node.h"
#include "gateway/cleanup_queue.h"
#include "gateway/failed_uploads.h"
#include "gateway/quota_cache.h"
#include "gateway/stage_status_cache.h"
#include "node/context.h"

namespace fta::gateway {

struct GatewayMetrics {
  prometheus::Counter& stored_files;
  prometheus::Counter& stored_bytes;
  prometheus::Counter& refused_uploads;
  prometheus::Counter& sent_bytes;
  prometheus::Counter& truncated_reads;
  prometheus::Counter& offline_reads;
  prometheus::Counter& staged_files;
};

// What all requests share. Thread-safe.
struct Gateway {
  node::NodeContext& context;
  buffer::BufferNode& buffer;
  GatewayMetrics metrics;
  http::Client external_client;  // For third-party copy. It has no token of this cluster.
  FailedUploads failed_uploads;
  CleanupQueue cleanups;
  StageStatusCache stage_statuses;
  QuotaCache quotas;

  const Settings& get_settings() const { return context.config.settings; }

  // Sends `operation` now. If that fails, it is repeated in the background.
  template <class Operation>
  void record_or_retry(const Operation& operation) {
    const auto record = [&catalog = get_catalog(), operation]() -> Status {
      FTA_TRY(catalog.call(operation));
      return {};
    };
    if (!record()) cleanups.add_task(record);
  }
  catalog::Catalog& get_catalog() const { return context.get_catalog(); }
};

// Registers the routes. The result must outlive the HTTP server.
std::unique_ptr<Gateway> start_gateway(node::NodeContext& context, buffer::BufferNode& buffer);

}  // namespace fta::gateway
