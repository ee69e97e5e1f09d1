// The daemon: runs one node of a cluster.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "admin/admin_api.h"
#include "buffer/buffer_node.h"
#include "catalog/address_cache.h"
#include "common/fault_point.h"
#include "common/process.h"
#include "common/standard_streams.h"
#include "disk/attachment.h"
#include "gateway/gateway.h"
#include "http/socket.h"
#include "node/logging.h"
#include "node/node.h"
#include "node/watchdog.h"
#include "scheduler/scheduler.h"
#include "tape/tape_server.h"

namespace fta {
namespace {

// Every role recovers from a crash at any point, so termination needs no cleanup.
void exit_on_signal(int) { _exit(EXIT_SUCCESS); }

Status configure_process() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGTERM, exit_on_signal);
  std::signal(SIGINT, exit_on_signal);
  return raise_descriptor_limit();
}

[[noreturn]] void exit_with_error(const Error& error) {
  spdlog::critical("{}", error.message);
  _exit(error.code == ErrorCode::halted ? catalog::Membership::kHaltExitStatus : EXIT_FAILURE);
}

[[noreturn]] void serve_requests(node::Node& node, const node::TlsFileWatcher& tls_files) {
  const auto server = node.start_server();
  if (!server) exit_with_error(server.error());
  spdlog::info("ftad {} listens on {}:{}", FTA_VERSION, node.get_context().node.listen_address, (*server)->get_port());
  node.watch_files(**server, tls_files);
}

// Returns only on failure.
Status run_role(node::Node& node, const node::TlsFileWatcher& tls_files) {
  node::NodeContext& context = node.get_context();
  if (context.node.role == Role::buffer) {
    const auto buffer_node = FTA_TRY(buffer::BufferNode::start(context));
    const auto gateway = gateway::start_gateway(context, *buffer_node);
    FTA_TRY(admin::start_admin_api(context));
    serve_requests(node, tls_files);
  }
  if (context.node.role == Role::tape) {
    const auto tape_server = FTA_TRY(tape::start_tape_server(context));
    serve_requests(node, tls_files);
  }
  const auto scheduler = FTA_TRY(scheduler::start_scheduler(context));
  serve_requests(node, tls_files);
}

// For an error of run_role. Those of the configuration, such as a library's conflicting pool, must fail `up`.
void record_disk_fault(const std::filesystem::path& alarm_path, const Error& error) {
  constexpr std::array kDiskCodes = {ErrorCode::io_error, ErrorCode::buffer_full, ErrorCode::corrupt,
                                     ErrorCode::halted};
  if (std::ranges::count(kDiskCodes, error.code) == 0) return;
  const std::string alarm = fmt::format("{} its disk is unusable: {}", disk::kDiskFaultPrefix, error.message);
  if (const Status status = replace_file(alarm_path, alarm); !status) spdlog::warn("{}", status.error().message);
}

// Returns only on failure.
Status run_node(const std::string& config_file, const std::string& node_name) {
  FTA_TRY(node::configure_logging(node_name, "info"));
  FTA_TRY(configure_process());
  ClusterConfig config = FTA_TRY(load_cluster_config(config_file));
  FTA_TRY(node::configure_logging(node_name, config.settings.log_level));
  const auto node_config = std::ranges::find(config.nodes, node_name, &NodeConfig::name);
  if (node_config == config.nodes.end() || node_config->role == Role::catalog || node_config->role == Role::backup) {
    return make_error(ErrorCode::invalid_argument, "{} has no buffer, tape or scheduler node named '{}'", config_file,
                      node_name);
  }
  catalog::enable_address_cache(config_file);
  set_fault_directory(std::filesystem::path(node_config->data_directory) / "faults");
  const auto tls_files = FTA_TRY(node::TlsFileWatcher::start(config_file, *node_config, config.settings));
  // The port's owner can be this node, on another copy of its directory. Joining would fence that process, and report
  // everything that this copy lacks as lost.
  FTA_TRY(http::Socket::bind(node_config->listen_address, node_config->port));
  // With another listen_address, such as 0.0.0.0, the bind succeeds on any machine, and no disk ties a scheduler to
  // one.
  if (node_config->role == Role::scheduler && node_config->listen_address != node_config->host &&
      node::check_health(http::Client(node::make_client_options(config)), config, *node_config)) {
    return make_error(ErrorCode::already_exists, "{} is already running at {}", node_name,
                      get_node_url(config, *node_config));
  }
  const auto alarm_path = disk::get_alarm_path(std::filesystem::absolute(config_file).parent_path(), node_name);
  const std::jthread disk_monitor = FTA_TRY(disk::attach_disk(config_file, config, *node_config));
  const std::jthread watchdog = node::start_watchdog(config.settings, node_name);
  const auto node =
      FTA_TRY(node::Node::join(config, *node_config, std::filesystem::path(config_file).parent_path() / "logs"));
  Status status = run_role(*node, *tls_files);
  record_disk_fault(alarm_path, status.error());
  return status;
}

}  // namespace
}  // namespace fta

int main(int argc, char** argv) try {
  fta::reserve_standard_descriptors();
  CLI::App application("Runs one buffer, tape or scheduler node of an FTA cluster.", "ftad");
  std::string config_file;
  std::string node_name;
  application.add_option("--config", config_file, "The ftad.json that `fta cluster up` wrote")->required();
  application.add_option("--node", node_name, "The name of this node in that file")->required();
  application.set_version_flag("--version", FTA_VERSION);
  CLI11_PARSE(application, argc, argv);
  fta::exit_with_error(fta::run_node(config_file, node_name).error());
} catch (const std::exception& exception) {
  fta::exit_with_error({fta::ErrorCode::internal, exception.what()});
}
