#include "catalog/membership.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "catalog/retry.h"
#include "common/clock.h"
#include "common/fault_point.h"
#include "common/progress.h"
#include "common/random.h"

namespace fta::catalog {
namespace {

constexpr const char* kNodeStateFile = "node.json";
constexpr double kLookUpTimeoutS = 2;

Result<CatalogPosition> read_position(const ClusterConfig& config, const NodeConfig& node) {
  const Result<NodeState> result = read_node_state(node.data_directory);
  if (!result && result.error().code == ErrorCode::not_found) return CatalogPosition{};
  const NodeState state = FTA_TRY(result);
  if (state.cluster_id != config.cluster_id || state.node_name != node.name) {
    exit_with_alarm({ErrorCode::halted, fmt::format("{} belongs to node {} of cluster {}", node.data_directory,
                                                    state.node_name, state.cluster_id)});
  }
  return state.position;
}

}  // namespace

void exit_with_alarm(const Error& error) {
  spdlog::critical("ALARM: this node stops and leaves its data untouched: {}", error.message);
  spdlog::default_logger()->flush();
  std::_Exit(Membership::kHaltExitStatus);
}

Result<NodeState> read_node_state(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kNodeStateFile;
  Result<NodeState> state = read_file(path).and_then(parse_json<NodeState>);
  if (!state) return make_error(state.error().code, "{}: {}", path.native(), state.error().message);
  if (state->format_version != NodeState::kFormatVersion) {
    return make_error(ErrorCode::invalid_argument, "{} has the unknown format_version {}", path.native(),
                      state->format_version);
  }
  return state;
}

const NodeInfo* find_node(const NodeList& list, NodeId node_id) {
  const auto found = std::ranges::find(list.nodes, node_id, &NodeInfo::node_id);
  return found == list.nodes.end() ? nullptr : &*found;
}

Result<std::unique_ptr<Membership>> Membership::join(const ClusterConfig& config, const NodeConfig& node) {
  std::unique_ptr<Membership> self(new Membership);
  const std::filesystem::path directory = node.data_directory;
  FTA_TRY(create_synced_directories(directory));
  self->directory_lock_ = FTA_TRY(File::open(directory / "node.lock", O_RDWR | O_CREAT));
  if (!FTA_TRY(self->directory_lock_.try_lock())) {
    return make_error(ErrorCode::already_exists, "another process is using the data directory {}", directory.native());
  }
  self->cluster_id_ = config.cluster_id;
  self->node_name_ = node.name;
  self->state_path_ = directory / kNodeStateFile;
  const CatalogPosition position = FTA_TRY(read_position(config, node));
  self->catalog_ = std::make_unique<Catalog>(config, CatalogOptions{node.name, position, exit_with_alarm});

  const RegisterNode request{node.name, node.role, get_node_url(config, node), node.failure_domain,
                             generate_random_id()};
  self->registration_ = FTA_TRY(retry_while_unavailable([&] { return self->catalog_->call(request); }));
  self->ids_ = std::make_unique<IdGenerator>(self->get_incarnation());
  const double wait_s = config.settings.catalog_wait_s;
  FTA_TRY(retry_while_unavailable([&] { return self->refresh_nodes(wait_s); }));
  self->save_position();
  spdlog::info("joined cluster {} with node_id={} incarnation={}", config.cluster_id, self->get_node_id(),
               self->get_incarnation());

  // Separate threads, so that a slow disk cannot delay the heartbeat. Every node reads the list of all nodes, so the
  // interval of that grows with the cluster: these threads read at most 100 lists and 8,000 rows a second.
  const double interval_s = config.settings.heartbeat_interval_s;
  const auto node_count = static_cast<double>(config.nodes.size());
  const double list_interval_s = std::max({interval_s / 2, node_count / 100, node_count * node_count / 8'000});
  Membership* membership = self.get();
  self->threads_.push_back(run_periodically(interval_s, [=](const auto&) { membership->send_heartbeat(); }));
  self->threads_.push_back(run_periodically(interval_s, [=](const auto&) { membership->save_position(); }));
  self->threads_.push_back(run_periodically(0, [=](const std::stop_token& stop) {
    // Random, or the nodes that started together would all read the list at the same moments.
    std::random_device random;
    if (!sleep_for(std::uniform_real_distribution(0.5, 1.5)(random) * list_interval_s, stop)) return;
    const ProgressWatch watch("the refresh of the node list");
    FTA_FAULT_POINT("membership.before_refresh");
    if (const Status status = membership->refresh_nodes(wait_s); !status)
      spdlog::warn("keeping the old node list: {}", status.error().message);
  }));
  return self;
}

Status Membership::check_catalog(const ClusterConfig& config, const NodeConfig& node, double timeout_s) {
  const auto position = FTA_TRY(read_position(config, node));
  Catalog catalog(config, {node.name, position, exit_with_alarm, false});
  FTA_TRY(catalog.call(ListNodes{}, timeout_s));
  return {};
}

Membership::~Membership() {
  if (catalog_) catalog_->shut_down();
}

void Membership::send_heartbeat() {
  const ProgressWatch watch("the heartbeat");  // The reporter takes the locks that the role's work depends on.
  const std::lock_guard send_lock(send_mutex_);
  SendHeartbeat heartbeat{.incarnation = get_incarnation()};
  {
    const std::lock_guard lock(reporter_mutex_);
    if (reporter_) reporter_(heartbeat.report);
  }
  if (has_save_failed_) heartbeat.report.alarms.push_back("cannot write " + state_path_.native());
  const Result<HeartbeatCount> response = catalog_->call(heartbeat);
  if (response) return;
  if (response.error().code == ErrorCode::halted || response.error().code == ErrorCode::fenced)
    exit_with_alarm(response.error());
  spdlog::warn("heartbeat failed: {}", response.error().message);
}

// A failure, as on a full disk, only leaves an older position, so the node goes on.
void Membership::save_position() {
  const Status status = replace_file(state_path_, format_json(NodeState{.cluster_id = cluster_id_,
                                                                        .node_name = node_name_,
                                                                        .position = catalog_->get_position(),
                                                                        .incarnation = get_incarnation()}));
  if (!has_save_failed_.exchange(!status) && !status)
    spdlog::error("cannot save the catalog position: {}", status.error().message);
}

Status Membership::refresh_nodes(double timeout_s) {
  const double called_at_s = get_monotonic_s();
  // ThreadSanitizer does not intercept the wait on the steady clock.
  const std::unique_lock refresh_lock(refresh_mutex_, std::chrono::system_clock::now() + Seconds(timeout_s));
  if (!refresh_lock) return make_error(ErrorCode::unavailable, "the catalog has not listed the nodes yet");
  if (refresh_started_at_s_ > called_at_s) return {};
  const double started_at_s = get_monotonic_s();
  auto nodes =
      std::make_shared<const NodeList>(FTA_TRY(catalog_->call(ListNodes{}, called_at_s + timeout_s - started_at_s)));
  refresh_started_at_s_ = started_at_s;
  const std::lock_guard lock(nodes_mutex_);
  nodes_ = std::move(nodes);
  return {};
}

std::shared_ptr<const NodeList> Membership::get_nodes() const {
  const std::lock_guard lock(nodes_mutex_);
  return nodes_;
}

Result<std::string> Membership::look_up_url(NodeId node_id) {
  if (find_node(*get_nodes(), node_id) == nullptr) FTA_TRY(refresh_nodes(kLookUpTimeoutS));
  const auto list = get_nodes();
  if (const NodeInfo* node = find_node(*list, node_id)) return node->url;
  return make_error(ErrorCode::unavailable, "node {} is not known yet", node_id);
}

void Membership::set_reporter(std::function<void(NodeReport&)> reporter) {
  const bool has_report = reporter != nullptr;
  {
    const std::lock_guard lock(reporter_mutex_);
    reporter_ = std::move(reporter);
  }
  if (has_report) send_heartbeat();
}

void Membership::halt_cluster(const std::string& reason) {
  const auto result = catalog_->call(HaltCluster{fmt::format("node {}: {}", node_name_, reason)});
  if (!result) spdlog::error("cannot halt the other nodes: {}", result.error().message);
  exit_with_alarm({ErrorCode::halted, reason});
}

}  // namespace fta::catalog
