#include "launcher/host.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>
#include <csignal>

#include "auth/stored_revocation_version.h"
#include "auth/token_authority.h"
#include "catalog/membership.h"
#include "common/clock.h"
#include "common/json.h"
#include "common/settings.h"
#include "disk/attachment.h"
#include "launcher/topology.h"

namespace fta::launcher {
namespace {

constexpr double kFtadStopTimeoutS = 5;
constexpr double kCatalogStopTimeoutS = 15;
constexpr const char* kAdminScopes = "storage.read:/ storage.create:/ storage.modify:/ storage.stage:/ fta.admin";

Result<std::string> find_sibling_program(const std::string& name) {
  std::error_code error;
  const std::filesystem::path own_path = std::filesystem::read_symlink("/proc/self/exe", error);
  return find_program(own_path.parent_path() / name);
}

using disk::kDiskFaultPrefix;

// Returns the errno of a test write in `directory`, or in its nearest ancestor that exists, or 0.
int write_test_file(std::filesystem::path directory, bool should_sync) {
  constexpr size_t kProbeBytes = 65'536;
  while (::access(directory.c_str(), F_OK) != 0 && errno == ENOENT && directory.has_relative_path()) {
    directory = directory.parent_path();
  }
  if (disk::is_read_only(directory)) return EROFS;
  const int descriptor = ::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  int error_number = descriptor < 0 ? errno : ::posix_fallocate(descriptor, 0, kProbeBytes);
  if (error_number == 0 && should_sync) {
    const std::string data(kProbeBytes, 'x');
    if (::write(descriptor, data.data(), data.size()) < 0 || ::fsync(descriptor) != 0) error_number = errno;
  }
  if (descriptor >= 0) ::close(descriptor);
  return error_number;
}

// Returns why the disk of a stopped `node` cannot store the files that the node writes at its start, or "". A hung
// disk, and errors that are not the disk's, such as EACCES, are left to the node. Buffer and backup nodes wait for
// their disks, so they are probed only if `has_exited`, which adds a sync.
std::string find_disk_fault(const NodeStatus& node, bool has_exited) {
  if (node.pid != 0 || (!has_exited && (node.role == Role::buffer || node.role == Role::backup))) return "";
  constexpr double kTimeoutS = 5;
  const int error_number =
      run_disk_task([&] { return write_test_file(node.data_directory, has_exited); }, kTimeoutS).value_or(0);
  if (error_number == EROFS) return fmt::format("{} {} is read-only", kDiskFaultPrefix, node.data_directory);
  if (error_number != ENOSPC && error_number != EDQUOT && error_number != EIO && error_number != EUCLEAN) return "";
  return fmt::format("{} {} is not writable: {}", kDiskFaultPrefix, node.data_directory,
                     std::generic_category().message(error_number));
}

// Returns "" unless the disk keeps a stopped `node` from opening its node.lock.
std::string find_lock_file_fault(const NodeStatus& node) {
  if (node.pid != 0) return "";
  const std::string path = node.data_directory + "/node.lock";
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  const int error_number = descriptor < 0 ? errno : 0;
  if (descriptor >= 0) ::close(descriptor);
  if (error_number != EIO && error_number != EUCLEAN && error_number != EISDIR) return "";
  return fmt::format("{} {} is unusable: {}", kDiskFaultPrefix, path, std::generic_category().message(error_number));
}

// Returns "" unless the node.json of a stopped `node` exists, but the node cannot use it.
std::string find_state_file_fault(const NodeStatus& node, const std::vector<NodeStatus>& local_nodes,
                                  const std::string& cluster_id) {
  if (node.pid != 0) return "";
  std::error_code ignored;
  if (!std::filesystem::exists(std::filesystem::path(node.data_directory) / "node.json", ignored)) return "";
  Result<catalog::NodeState> state = catalog::read_node_state(node.data_directory);
  const auto is_in_cluster = [&](const NodeStatus& other) {
    return catalog::read_node_state(other.data_directory).value_or(catalog::NodeState()).cluster_id == cluster_id;
  };
  // Wrong secrets must fail the start. With them, only a scheduler reads the file: the others wait for their disks.
  if (state && (state->cluster_id != cluster_id || state->node_name != node.name) &&
      (node.role != Role::scheduler || std::ranges::any_of(local_nodes, is_in_cluster))) {
    state = make_error(ErrorCode::corrupt, "it names node {} of cluster {}", format_json(state->node_name),
                       format_json(state->cluster_id));
  }
  if (state) return "";
  return fmt::format("{} its node.json is unreadable: {}. If it is damaged, delete it; see docs/backup.md",
                     kDiskFaultPrefix, state.error().message);
}

// On a full file system, succeeds if the file already has `config`.
Status write_config_file(const std::filesystem::path& directory, const ClusterConfig& config) {
  Status status = save_cluster_config(directory / Host::kConfigFile, config);
  if (status || status.error().code != ErrorCode::buffer_full) return status;
  const Result<ClusterConfig> stored = read_cluster_config(directory);
  const bool is_unchanged = stored && to_json(*stored) == to_json(config) &&
                            list_settings(stored->settings) == list_settings(config.settings);
  return is_unchanged ? Status() : status;
}

// On a full file system, overwrites the file in place, with a single write into allocated blocks.
Status write_status_file(const std::filesystem::path& directory, const ClusterStatus& cluster_status) {
  const std::filesystem::path path = directory / Host::kStatusFile;
  std::string text = format_json(cluster_status) + "\n";
  Status status = replace_file(path, text);
  if (status || status.error().code != ErrorCode::buffer_full) return status;
  const Result<File> file = File::open(path, O_WRONLY);
  if (!file) return status;
  const int64_t size = FTA_TRY(file->get_size());
  if (std::ssize(text) > size && ::fallocate(file->get_descriptor(), FALLOC_FL_KEEP_SIZE, 0, std::ssize(text)) != 0) {
    return status;
  }
  text.resize(std::max(std::ssize(text), size), ' ');
  FTA_TRY(file->write_at(0, text));
  return file->sync();
}

}  // namespace

std::optional<int> run_disk_task(const std::function<int()>& task, double timeout_s) {
  const pid_t pid = ::fork();
  if (pid < 0) return task();
  if (pid == 0) {
    ::close_range(0, ~0U, 0);
    ::_exit(task());
  }
  int status = 0;
  for (const double deadline_s = get_monotonic_s() + timeout_s; ::waitpid(pid, &status, WNOHANG) == 0;
       sleep_for(0.001)) {
    if (get_monotonic_s() < deadline_s) continue;
    ::kill(pid, SIGKILL);
    return std::nullopt;
  }
  return WIFEXITED(status) ? std::optional(WEXITSTATUS(status)) : std::nullopt;
}

Result<std::string> get_admin_token(const ClusterConfig& config, const std::string& previous_token,
                                    std::optional<int64_t> revocation_version) {
  const auto authority = FTA_TRY(auth::TokenAuthority::load(config));
  if (authority->verify_token(previous_token)) return previous_token;
  return authority->create_token({kAdminSubject, kAdminScopes, /*lifetime_s=*/std::nullopt, revocation_version});
}

std::filesystem::path get_cluster_directory(const NodeStatus& node) {
  return std::filesystem::path(node.log_path).parent_path().parent_path();
}

Result<Host> Host::open(const std::filesystem::path& directory) {
  Host host;
  host.status_ = FTA_TRY(read_cluster_status(directory));
  host.config_ = FTA_TRY(read_cluster_config(directory));
  host.directory_ = std::filesystem::canonical(directory);
  host.rebase_paths();
  host.scan_processes();
  return host;
}

// The log paths stay, because they show the former directory until `up` rewrites both files.
void Host::rebase_paths() {
  if (status_.nodes.empty()) return;
  const auto former_directory = get_cluster_directory(status_.nodes.front());
  std::error_code ignored;
  has_moved_ = !std::filesystem::equivalent(former_directory, directory_, ignored);
  if (!has_moved_) return;
  const auto rebase_path = [&](std::string& path) {
    const std::filesystem::path relative_path = std::filesystem::path(path).lexically_relative(former_directory);
    if (!relative_path.empty() && *relative_path.begin() != "..") path = directory_ / relative_path;
  };
  rebase_path(config_.secrets_directory);
  for (NodeConfig& node : config_.nodes) rebase_path(node.data_directory);
  for (LibraryConfig& library : config_.libraries) rebase_path(library.directory);
  for (NodeStatus& node : status_.nodes) rebase_path(node.data_directory);
  std::ranges::for_each(status_.library_directories, rebase_path);
}

Result<Host> Host::create(const std::filesystem::path& directory, const ClusterConfig& config,
                          const std::vector<std::string>& node_names) {
  const auto previous = read_cluster_status(directory);
  ClusterStatus status{.admin_token = FTA_TRY(get_admin_token(config, previous ? previous->admin_token : "",
                                                              auth::read_revocation_version(directory))),
                       .tls_ca_file = config.settings.tls_ca_file};
  std::vector<std::string> local_library_names;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::buffer) status.endpoints.push_back(get_node_url(config, node));
    if (std::count(node_names.begin(), node_names.end(), node.name) == 0) continue;
    local_library_names.push_back(node.library);
    const int port = node.port + (node.role == Role::catalog ? kSupervisorPort : 0);
    status.nodes.push_back(
        {.name = node.name,
         .role = node.role,
         .data_directory = node.data_directory,
         .url = node.role == Role::backup ? "" : get_node_url(config, {.host = node.host, .port = port}),
         .log_path = directory / "logs" / (node.name + ".log")});
    for (const NodeStatus& previous_node : previous ? previous->nodes : std::vector<NodeStatus>()) {
      if (previous_node.name == node.name) status.nodes.back().pid = previous_node.pid;
    }
  }
  // A node that the inventory has dropped stays listed while it runs, so that `down` and `kill` reach it.
  if (auto previous_host = open(directory)) {
    for (const NodeStatus& node : previous_host->status_.nodes) {
      if (node.pid != 0 && std::ranges::count(node_names, node.name) == 0) status.nodes.push_back(node);
    }
  }
  for (const LibraryConfig& library : config.libraries) {
    if (std::count(local_library_names.begin(), local_library_names.end(), library.name) == 0) continue;
    status.library_directories.push_back(library.directory);
  }
  FTA_TRY(create_synced_directories(directory / "logs"));
  FTA_TRY(write_config_file(directory, config));
  FTA_TRY(write_status_file(directory, status));
  return open(directory);
}

Result<File> Host::lock(const std::filesystem::path& directory) {
  File file = FTA_TRY(File::open(directory, O_RDONLY | O_DIRECTORY));
  if (::flock(file.get_descriptor(), LOCK_EX) != 0) return make_system_error("flock", directory.string());
  return file;
}

Result<NodeStatus*> Host::find_node(const std::string& name) {
  std::vector<std::string> names;
  for (NodeStatus& node : status_.nodes) {
    if (boost::iequals(node.name, name)) return &node;
    names.push_back(node.name);
  }
  return make_error(ErrorCode::not_found, "no node is named \"{}\"; the nodes are {}", name, fmt::join(names, ", "));
}

ProcessTag Host::get_tag(const NodeStatus& node) const { return make_process_tag((directory_ / node.name).native()); }

std::vector<disk::Disk> Host::list_disks() const {
  std::vector<disk::Disk> disks;
  for (const NodeConfig& node : config_.nodes) {
    if (std::ranges::count(status_.nodes, node.name, &NodeStatus::name) == 0) continue;
    const std::optional<disk::Disk> disk = disk::find_disk(config_, node, directory_);
    if (disk && std::ranges::count(disks, disk->owner, &disk::Disk::owner) == 0) disks.push_back(*disk);
  }
  return disks;
}

bool Host::is_blocked_by_disk(const NodeStatus& node) const {
  return !find_disk_fault(node, /*has_exited=*/false).empty();
}

bool Host::record_start_fault(const NodeStatus& node) const {
  const std::filesystem::path alarm_path = disk::get_alarm_path(directory_, node.name);
  if (node.pid == 0 && read_file(alarm_path).value_or("").starts_with(kDiskFaultPrefix)) return true;
  std::string fault = find_disk_fault(node, /*has_exited=*/true);
  if (fault.empty()) fault = find_lock_file_fault(node);
  if (fault.empty()) fault = find_state_file_fault(node, status_.nodes, config_.cluster_id);
  return !fault.empty() && replace_file(alarm_path, fault);
}

std::string Host::read_disk_alarm(const std::string& node_name) const {
  const auto node = std::ranges::find(status_.nodes, node_name, &NodeStatus::name);
  const std::string fault = node == status_.nodes.end() ? "" : find_disk_fault(*node, /*has_exited=*/false);
  return fault.empty() ? read_file(disk::get_alarm_path(directory_, node_name)).value_or("") : fault;
}

std::string Host::read_current_disk_alarm(const NodeStatus& node) const {
  const std::string alarm = read_disk_alarm(node.name);
  return node.pid != 0 || alarm.starts_with(kDiskFaultPrefix) ? alarm : "";
}

Status Host::clear_disk_alarm(const std::string& node_name) const {
  return remove_file(disk::get_alarm_path(directory_, node_name));
}

void Host::scan_processes() {
  for (NodeStatus& node : status_.nodes) {
    const auto process = inspect_process(node.pid, {get_tag(node)});
    node.is_paused = process && process->is_stopped;
    if (process) continue;
    node.pid = 0;
    node.is_leader = false;
    node.detail.clear();
  }
}

bool Host::has_running_node() const {
  return std::any_of(status_.nodes.begin(), status_.nodes.end(), [](const auto& node) { return node.pid != 0; });
}

Status Host::kill_orphan_processes() const {
  std::vector<ProcessTag> tags;
  for (const NodeStatus& node : status_.nodes) {
    if (node.pid == 0) tags.push_back(get_tag(node));
  }
  return kill_processes(tags);
}

Status Host::save_status() const { return write_status_file(directory_, status_); }

Status Host::start_node(NodeStatus& node, const std::vector<int>& inherited_descriptors) const {
  if (has_moved_) {
    return make_error(ErrorCode::precondition_failed, "{} has moved; run `fta cluster up`, which updates its paths",
                      directory_.string());
  }
  std::vector<std::string> arguments = {
      FTA_TRY(find_sibling_program(node.role == Role::catalog || node.role == Role::backup ? "fta" : "ftad"))};
  if (node.role == Role::catalog) arguments.insert(arguments.end(), {"cluster", "run-catalog-member"});
  if (node.role == Role::backup) arguments.insert(arguments.end(), {"cluster", "run-backup-node"});
  arguments.insert(arguments.end(), {"--config", directory_ / kConfigFile, "--node", node.name});
  FTA_TRY(clear_disk_alarm(node.name));
  node.pid = FTA_TRY(start_daemon({arguments, node.log_path, get_tag(node), inherited_descriptors}));
  return {};
}

Status Host::stop_nodes(const std::vector<NodeStatus*>& nodes) {
  for (const bool is_catalog : {false, true}) {
    std::vector<NodeStatus*> group = nodes;
    std::erase_if(group, [&](const NodeStatus* node) { return (node->role == Role::catalog) != is_catalog; });
    std::vector<ProcessTag> tags;
    scan_processes();
    for (const NodeStatus* node : group) {
      tags.push_back(get_tag(*node));
      if (node->pid != 0) FTA_TRY(signal_process(node->pid, {tags.back()}, SIGTERM));
    }
    FTA_TRY(resume_processes(tags));
    const double deadline_s = get_monotonic_s() + (is_catalog ? kCatalogStopTimeoutS : kFtadStopTimeoutS);
    while (get_monotonic_s() < deadline_s &&
           std::any_of(group.begin(), group.end(), [](const NodeStatus* node) { return node->pid != 0; })) {
      sleep_for(0.02);
      scan_processes();
    }
    FTA_TRY(kill_processes(tags));
  }
  scan_processes();
  return save_status();
}

}  // namespace fta::launcher
