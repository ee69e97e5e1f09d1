#include "tape/tape_server.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <spdlog/spdlog.h>

#include <set>

#include "catalog/retry.h"
#include "common/api.h"
#include "common/progress.h"
#include "common/random.h"
#include "node/audit_route.h"
#include "tape/cartridge_lock_route.h"
#include "tape/drive_worker.h"
#include "tape/extraction_route.h"
#include "tape/library_audit.h"
#include "tape/shared_scan.h"
#include "tape/simulated_drive.h"

namespace fta::tape {
namespace {

constexpr double kActivitySampleIntervalS = 0.05;  // The leader estimates the drives' rates from their activities.
// These two slow polls cover lost wake-ups: while the catalog reports new orders, and while a mount runs.
constexpr double kOrderPollIntervalS = 2;
constexpr double kMountPollIntervalS = 5;
// The fast poll after an order whose wake-up was lost. Mounts come in chains, such as the three of each repack in a
// full pool, along which the delays of the slow polls would add up.
constexpr double kFastPollIntervalS = 0.1;
constexpr double kFastPollDurationS = 10;
constexpr double kMinSyncIntervalS = 0.005;  // Lets the changes of many drives share a call.
constexpr double kMinScanLockTimeoutS = 3;

std::string get_drive_name(const NodeConfig& node, int index) { return fmt::format("{}-drive-{}", node.name, index); }

// Returns once some server of the library has completed a scan that began after `requested_at_s`, in Unix time.
Status ensure_library_scan(node::NodeContext& context, const LibraryConfig& library, double requested_at_s,
                           const std::stop_token& stop = {}) {
  // While one server's scan is slow, about one other server a second starts its own.
  const auto server_count = std::ranges::count(context.config.nodes, library.name, &NodeConfig::library);
  const double lock_timeout_s = kMinScanLockTimeoutS + draw_fraction() * static_cast<double>(server_count);
  return run_shared_scan(
      {library.directory, requested_at_s, lock_timeout_s}, [&] { return scan_library(context, library); }, stop);
}

class RunningTapeServer final : public TapeServer {
 public:
  RunningTapeServer(node::NodeContext& context, const LibraryConfig& library, const std::vector<DriveId>& drive_ids)
      : context_(context), replicas_(context) {
    const Settings& settings = context.config.settings;
    const SessionLimits limits = derive_session_limits(settings, std::max(1, context.node.drive_count));
    for (int index = 0; index < std::ssize(drive_ids); ++index) {
      const std::string name = get_drive_name(context.node, index);
      auto device = std::make_unique<SimulatedDrive>(name, library.directory, settings, shutdown_.get_token());
      auto drive = std::make_unique<Drive>(drive_ids[index], name, std::move(device), [this] { request_sync(); });
      workers_.try_emplace(drive_ids[index], context, replicas_, buffer_monitor_, *offers_, limits, std::move(drive));
    }
    add_segment_stream_route(context, offers_);
    context.membership.set_reporter([this](catalog::NodeReport& report) { fill_report(report); });
    request_sync();
    sync_thread_ = run_periodically(kMinSyncIntervalS, [this](const std::stop_token& stop) { follow_drives(stop); });
    monitor_thread_ = run_periodically(settings.heartbeat_interval_s, [this](const std::stop_token&) {
      const bool is_cut_off = buffer_monitor_.update_suspension() || buffer_monitor_.is_stalled();
      for (auto& [drive_id, worker] : workers_) worker.set_cut_off(is_cut_off);
    });
    scan_thread_ = run_periodically(0, [&context, &library](const std::stop_token& stop) {
      const double requested_at_s = get_unix_time_s();
      // Random, or libraries that started together would all list their tapes at the same moments.
      if (!sleep_for(context.config.settings.library_scan_interval_s * (1 + draw_fraction()) / 2, stop)) return;
      if (const Status status = ensure_library_scan(context, library, requested_at_s, stop); !status) {
        spdlog::error("the scan of library {} is postponed: {}", library.name, status.error().message);
      }
    });
  }

  ~RunningTapeServer() override {
    context_.membership.set_reporter(nullptr);
    shutdown_.request_stop();
  }

 private:
  void request_sync() { context_.membership.get_wake_ups().notify_listeners(catalog::WakeUp::mounts); }

  // True if no wake-up has arrived since the latest order was made. A late one ends the fast poll.
  bool are_wake_ups_lost() const {
    return context_.membership.get_woken_at_s() < last_order_.made_after_s &&
           get_monotonic_s() < last_order_.received_at_s + kFastPollDurationS;
  }

  // A change of mount or cartridge takes a transaction. A change of activity goes only to the catalog server's memory.
  void follow_drives(const std::stop_token& stop) {
    const double heartbeat_interval_s = context_.config.settings.heartbeat_interval_s;
    const bool is_active = !mount_ids_.empty() || are_wake_ups_lost();
    bool is_sync_due = listener_.wait_for_wake_up(is_active ? kActivitySampleIntervalS : heartbeat_interval_s, stop);
    const ProgressWatch watch("the synchronization of the drives");
    const double sync_age_s = get_monotonic_s() - synced_at_s_;
    is_sync_due |= context_.membership.has_orders() && sync_age_s >= kOrderPollIntervalS;
    is_sync_due |= !mount_ids_.empty() && sync_age_s >= kMountPollIntervalS;
    is_sync_due |= are_wake_ups_lost() && sync_age_s >= kFastPollIntervalS;
    catalog::ReportDrives report{.sender = context_.membership.get_registration()};
    for (const auto& [drive_id, worker] : workers_) {
      const catalog::DriveStatus status = worker.get_drive().get_status();
      if (std::exchange(reported_activities_[drive_id], status.activity) == status.activity) continue;
      report.drives.push_back(status);
      is_sync_due |= status.activity == catalog::DriveActivity::mount;  // The drive is taking the cartridge.
    }
    // After a failure, the next heartbeat delivers the statuses.
    if (!report.drives.empty()) std::ignore = context_.get_catalog().call(report, heartbeat_interval_s);
    if (is_sync_due) sync_drives(stop);
  }

  void sync_drives(const std::stop_token& stop) {
    catalog::SyncDrives request{.incarnation = context_.membership.get_incarnation()};
    for (const auto& [drive_id, worker] : workers_) {
      const catalog::DriveStatus status = worker.get_drive().get_status();
      if (status.sequence_number != synced_sequence_numbers_[drive_id]) request.statuses.push_back(status);
    }
    const double started_at_s = get_monotonic_s();
    const Result<std::vector<catalog::MountOrder>> orders = context_.get_catalog().call(request);
    if (!orders) {
      spdlog::warn("cannot synchronize the drives, retrying: {}", orders.error().message);
      sleep_for(context_.config.settings.heartbeat_interval_s, stop);
      return request_sync();
    }
    synced_at_s_ = get_monotonic_s();
    std::set<MountId> mount_ids;
    for (const catalog::MountOrder& order : *orders) mount_ids.insert(order.mount_id);
    if (!std::ranges::includes(mount_ids_, mount_ids)) last_order_ = {sync_started_at_s_, synced_at_s_};
    mount_ids_ = std::move(mount_ids);
    sync_started_at_s_ = started_at_s;
    for (const catalog::DriveStatus& status : request.statuses) {
      synced_sequence_numbers_[status.drive_id] = status.sequence_number;
    }
    std::map<DriveId, const catalog::MountOrder*> orders_by_drive;
    for (const catalog::MountOrder& order : *orders) orders_by_drive[order.drive_id] = &order;
    for (auto& [drive_id, worker] : workers_) worker.apply_order(orders_by_drive[drive_id]);
  }

  void fill_report(catalog::NodeReport& report) {
    std::map<std::string, double> counters;
    int faulty_count = 0;
    for (const auto& [drive_id, worker] : workers_) {
      worker.get_drive().add_counters(counters);
      if (!report.drives.emplace_back(worker.get_drive().get_status()).is_faulty) continue;
      ++faulty_count;
      if (!worker.is_suspended()) continue;
      report.alarms.push_back(
          fmt::format("drive {} is out of service after repeated errors", worker.get_drive().get_drive_name()));
    }
    if (const auto alarm = buffer_monitor_.get_alarm()) report.alarms.push_back(*alarm);
    faulty_drives_.Set(faulty_count);
    for (const auto& [key, value] : counters) {
      report.counters[key] = value;
      prometheus::Counter& metric = get_metric(key);
      metric.Increment(value - metric.Value());
    }
  }

  prometheus::Counter& get_metric(const std::string& key) {
    const auto get_family = [&](const char* name, const char* help) -> auto& {
      return prometheus::BuildCounter().Name(name).Help(help).Register(context_.metrics);
    };
    if (key == "mount_count") return get_family("fta_tape_mounts_total", "Cartridge loads").Add({});
    if (key.starts_with(kDriveSecondsPrefix)) {
      return get_family("fta_drive_seconds_total", "Drive time by activity")
          .Add({{"activity", key.substr(kDriveSecondsPrefix.size())}});
    }
    return get_family("fta_tape_bytes_total", "Bytes moved by the drives, with framing")
        .Add({{"direction", key == "tape_read_bytes" ? "read" : "write"}});
  }

  node::NodeContext& context_;
  prometheus::Gauge& faulty_drives_ = prometheus::BuildGauge()
                                          .Name("fta_faulty_drives")
                                          .Help("Drives out of service")
                                          .Register(context_.metrics)
                                          .Add({});
  buffer::ReplicaClient replicas_;
  BufferMonitor buffer_monitor_{replicas_.get_router()};
  const std::shared_ptr<SegmentOffers> offers_ = std::make_shared<SegmentOffers>();
  std::stop_source shutdown_;
  catalog::WakeUps::Listener listener_{context_.membership.get_wake_ups(), catalog::WakeUp::mounts};
  // Of the last successful sync.
  std::set<MountId> mount_ids_;
  double sync_started_at_s_ = 0;
  double synced_at_s_ = 0;
  struct {
    double made_after_s = 0;
    double received_at_s = 0;
  } last_order_;
  std::map<DriveId, catalog::DriveActivity> reported_activities_;
  std::map<DriveId, int64_t> synced_sequence_numbers_;
  std::map<DriveId, DriveWorker> workers_;
  std::jthread sync_thread_;
  std::jthread monitor_thread_;
  std::jthread scan_thread_;
};

}  // namespace

Result<std::unique_ptr<TapeServer>> start_tape_server(node::NodeContext& context) {
  const double started_at_s = get_unix_time_s();
  const std::vector<LibraryConfig>& libraries = context.config.libraries;
  const auto library = std::find_if(libraries.begin(), libraries.end(),
                                    [&](const LibraryConfig& other) { return other.name == context.node.library; });
  if (library == libraries.end()) {
    return make_error(ErrorCode::invalid_argument, "node {} names the unknown library \"{}\"", context.node.name,
                      context.node.library);
  }
  FTA_TRY(create_synced_directories(library->directory));
  catalog::RegisterDrives request{.incarnation = context.membership.get_incarnation(),
                                  .library = library->name,
                                  .failure_domain = library->failure_domain,
                                  .pool = library->pool,
                                  .tape_count = library->tape_count,
                                  .tape_capacity_bytes = context.config.settings.tape_capacity_bytes};
  for (int index = 0; index < context.node.drive_count; ++index) {
    request.drive_names.push_back(get_drive_name(context.node, index));
  }
  const auto register_drives = [&](bool is_starting) {
    request.is_starting = is_starting;
    return catalog::retry_while_unavailable([&] { return context.get_catalog().call(request); });
  };
  FTA_TRY(register_drives(true));
  FTA_TRY(catalog::retry_while_unavailable([&] { return ensure_library_scan(context, *library, started_at_s); }));
  const auto registration = FTA_TRY(register_drives(false));  // Only now, because the scan can hang on the disk.
  add_cartridge_lock_route(context, *library);
  add_extraction_route(context, *library);
  node::add_audit_route(context, [&context, library](bool is_deep, const std::stop_token& stop) {
    return audit_library(context, *library, is_deep, stop);
  });
  return std::make_unique<RunningTapeServer>(context, *library, registration.drive_ids);
}

}  // namespace fta::tape
