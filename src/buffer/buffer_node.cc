#include "buffer/buffer_node.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <spdlog/spdlog.h>

#include "buffer/health_monitor.h"
#include "buffer/hot_files.h"
#include "buffer/inventory.h"
#include "buffer/pin_balancer.h"
#include "buffer/placement.h"
#include "buffer/repairer.h"
#include "buffer/replica_routes.h"
#include "buffer/state_follower.h"
#include "buffer/upload_pool.h"
#include "common/fault_point.h"
#include "node/audit_route.h"

namespace fta::buffer {
namespace {

constexpr double kHangCheckIntervalS = 0.5;
constexpr double kFreeSpaceIntervalS = 0.5;
constexpr double kPinTransferIntervalS = 1;
constexpr double kMaxAnnouncementDelayS = 30;  // From a plan of the leader until the node list has its headroom.

// An oversize headroom can leave its node no space for uploads. So while they need that node, it is kept only with a
// repack reserve.
bool should_keep_oversize_headroom(const catalog::NodeList& list, NodeId node_id) {
  if (select_headroom_node(list.nodes) != node_id) return false;
  std::set<std::string_view> other_domains;
  for (const catalog::NodeInfo& node : list.nodes) {
    if (node.node_id != node_id && accepts_replicas(node)) other_domains.insert(node.failure_domain);
  }
  return other_domains.size() >= 2 || list.leader.repack_reserve_fraction > 0;
}

}  // namespace

struct BufferNode::Parts {
  explicit Parts(node::NodeContext& node_context)
      : context(node_context),
        local(context.node.data_directory, context.config.cluster_id, context.config.settings,
              std::bind_front(&Parts::publish_replica, this)),
        client(context, &local),
        health(context, local, client.get_router().get_prober()),
        hot_files(local, client) {}

  ~Parts() { context.membership.set_reporter(nullptr); }

  Status publish_replica(ReplicaId replica_id, const FileRecord& file) {
    FTA_FAULT_POINT("recall.before_publish");
    FTA_TRY(call_until_decided(context, catalog::PublishReplica{context.membership.get_incarnation(), replica_id,
                                                                file.file_id, file.size, file.adler32}));
    FTA_FAULT_POINT("recall.after_publish");
    return {};
  }

  void update_repack_space() {
    const auto list = context.membership.get_nodes();
    local.table.set_repack_reserve(list->leader.repack_reserve_fraction, list->leader.repack_headroom_bytes,
                                   should_keep_oversize_headroom(*list, context.membership.get_node_id()));
    // The leader plans at least once per mount cycle. Counting reports excludes the time of a catalog outage.
    const Settings& settings = context.config.settings;
    headroom_age_s = list->leader.is_lost ? 0 : headroom_age_s + settings.heartbeat_interval_s;
    if (headroom_age_s < kMaxAnnouncementDelayS + settings.get_cycle_s()) return;
    headroom_age_s = 0;
    local.table.expire_repack_headroom();
  }

  void fill_report(catalog::NodeReport& report) {
    update_repack_space();
    report.buffer = local.table.get_report();
    health.fill_report(report);
    if (const Status status = local.get_disk_status(); !status) {
      report.buffer.ingest_available_bytes = 0;
      report.buffer.sole_upload_bytes = 0;
      report.buffer.recall_available_bytes = 0;
      report.buffer.repack_available_bytes = 0;
      report.buffer.max_recall_file_bytes = 0;
      report.buffer.max_repack_file_bytes = 0;
      report.buffer.max_oversize_recall_bytes = 0;
      report.buffer.max_oversize_repack_bytes = 0;
      report.alarms.push_back("the buffer disk refuses writes: " + status.error().message);
    }
    if (const int64_t file_count = local.store.get_foreign_file_count(); file_count > 0) {
      report.alarms.push_back(fmt::format(
          "{} files that are not this cluster's replicas are kept in the node's directory `foreign`", file_count));
    }
    if (const int64_t replica_count = local.table.count_replicas_in_doubt(); replica_count > 0) {
      report.alarms.push_back(
          fmt::format("{} replicas are kept because their catalog records are missing or disputed; see `fta audit`",
                      replica_count));
    }
    if (const int64_t replica_count = local.table.count_unlink_errors(); replica_count > 0) {
      report.alarms.push_back(fmt::format(
          "{} removed replicas cannot be unlinked; see the node's log, and check its file system", replica_count));
    }
    visit_fields(local.counters, [&](const char* name, const auto& count) { report.counters[name] = count.load(); });
    visit_fields(report.buffer, [&](const char* name, int64_t value) { set_gauge(name, value); });
    set_gauge("replica_count", local.table.get_replica_count());
    visit_fields(local.counters, [&](const char* name, const auto& count) {
      prometheus::Counter& counter = event_totals.Add({{"event", name}});
      counter.Increment(static_cast<double>(count) - counter.Value());
    });
  }

  // While the node is not ready, the catalog has its files copied and recalled elsewhere, as if it were down.
  void update_readiness() {
    local.hang_detector.advance_clock(kHangCheckIntervalS);
    const catalog::MarkNodeReady operation{context.membership.get_incarnation(), local.hang_detector.is_hung()};
    const auto is_record_outdated = [&] {
      const auto list = context.membership.get_nodes();
      const catalog::NodeInfo* node = find_node(*list, context.membership.get_node_id());
      return node != nullptr && node->is_ready == operation.is_disk_hung;
    };
    // The cached list lags behind the previous call, and each call restarts the repair sweep.
    if (!is_record_outdated() || !context.membership.refresh_nodes(context.config.settings.catalog_wait_s)) return;
    if (is_record_outdated() && context.get_catalog().call(operation)) {
      spdlog::warn("the buffer disk {}", operation.is_disk_hung ? "hangs" : "responds again");
    }
  }

  void set_gauge(const std::string& name, int64_t value) {
    prometheus::Gauge*& gauge = gauges[name];
    if (gauge == nullptr) {
      gauge = &prometheus::BuildGauge()
                   .Name("fta_buffer_node_" + name)
                   .Help("See docs/buffer.md.")
                   .Register(context.metrics)
                   .Add({});
    }
    gauge->Set(static_cast<double>(value));
  }

  void add_routes() {
    const Settings& settings = context.config.settings;
    // A tape server reserves space before its drive has reached the file.
    const double io_timeout_s = settings.idle_timeout_s + settings.mount_s + settings.full_locate_s;
    context.add_route("PUT", kReplicaPath, auth::Permission::internal,
                      [this, io_timeout_s](http::Exchange& exchange, const auth::Principal&) {
                        exchange.set_io_timeout(io_timeout_s);
                        return receive_replica(local, assemblers, exchange);
                      });
    context.add_route(
        "PUT", kReplicaRangePath, auth::Permission::internal,
        [this](http::Exchange& exchange, const auth::Principal&) { return receive_range(assemblers, exchange); });
    context.add_route("PUT", kReplicaHoldPath, auth::Permission::internal,
                      [this, io_timeout_s](http::Exchange& exchange, const auth::Principal&) {
                        exchange.set_io_timeout(io_timeout_s);
                        return hold_replica(local, exchange);
                      });
    context.add_route(
        "GET", kReplicaPath, auth::Permission::internal,
        [this](http::Exchange& exchange, const auth::Principal&) { return send_replica(local, exchange); });
    node::add_audit_route(context, [this](bool is_deep, const std::stop_token& stop) {
      return audit_replicas(context, local, is_deep, stop);
    });
  }

  node::NodeContext& context;
  double headroom_age_s = 0;
  prometheus::Family<prometheus::Counter>& event_totals = prometheus::BuildCounter()
                                                              .Name("fta_buffer_node_events_total")
                                                              .Help("See docs/buffer.md.")
                                                              .Register(context.metrics);
  std::map<std::string, prometheus::Gauge*> gauges;  // Of the heartbeat thread.
  LocalReplicas local;
  RangeAssemblers assemblers;
  ReplicaClient client;
  HealthMonitor health;
  HotFiles hot_files;
  UploadPool upload_pool{client};
  std::optional<StateFollower> follower;
  std::optional<Repairer> repairer;
  std::jthread readiness_updater;
  std::jthread free_space_updater;  // Not the heartbeat's thread, because the file system can hang.
  std::jthread pin_balancer;
};

BufferNode::BufferNode(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

BufferNode::~BufferNode() = default;

Result<std::unique_ptr<BufferNode>> BufferNode::start(node::NodeContext& context) {
  auto parts = std::make_unique<Parts>(context);
  context.membership.set_reporter(std::bind_front(&Parts::fill_report, parts.get()));
  FTA_TRY(reconcile_inventory(context, parts->local));
  parts->follower.emplace(context, parts->local);
  parts->repairer.emplace(context, parts->local, parts->client);
  parts->readiness_updater = run_periodically(0, [&node = *parts](const std::stop_token& stop) {
    if (sleep_for(kHangCheckIntervalS, stop)) node.update_readiness();
  });
  parts->free_space_updater = run_periodically(kFreeSpaceIntervalS, [&local = parts->local](const std::stop_token&) {
    local.table.set_file_system_free_bytes(
        local.hang_detector.watch_operation([&] { return local.store.read_free_bytes(); }));
  });
  parts->pin_balancer = run_periodically(kPinTransferIntervalS, [&node = *parts](const std::stop_token& stop) {
    if (const Status status = transfer_excess_pins(node.local, node.client.get_router(), stop); !status) {
      spdlog::warn("retrying to pass pins to other nodes after: {}", status.error().message);
    }
  });
  parts->add_routes();
  return std::unique_ptr<BufferNode>(new BufferNode(std::move(parts)));
}

Result<std::unique_ptr<Upload>> BufferNode::open_upload(std::optional<int64_t> size) {
  return parts_->client.open_upload(size);
}

std::unique_ptr<Upload> BufferNode::open_pooled_upload(int64_t size) { return parts_->upload_pool.open_upload(size); }

void BufferNode::discard_pooled_uploads() { parts_->upload_pool.discard_uploads(); }

NodeId BufferNode::route_read(const catalog::Entry& entry, int64_t byte_count, bool may_redirect) {
  return parts_->hot_files.route_read(entry, byte_count, may_redirect);
}

Result<std::unique_ptr<ReplicaReader>> BufferNode::open_reader(const catalog::Entry& entry, int64_t offset,
                                                               int64_t length) {
  return parts_->hot_files.open_reader(entry, offset, length);
}

std::jthread BufferNode::hold_file(const catalog::Entry& entry) {
  constexpr double kRenewalIntervalS = 1;
  const auto take_hold = std::bind_front(&ReplicaClient::hold_file, &parts_->client,
                                         FileRecord{entry.file_id, entry.size, entry.adler32}, entry.replicas);
  return run_periodically(kRenewalIntervalS, [take_hold, hold = take_hold()](const std::stop_token&) mutable {
    if (!hold || !hold()) hold = take_hold();
  });
}

}  // namespace fta::buffer
