#include "disk/attachment.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "catalog/member_history.h"
#include "catalog/membership.h"
#include "catalog/retry.h"
#include "disk/admission.h"

namespace fta::disk {
namespace {

namespace fs = std::filesystem;

constexpr double kAdmissionIntervalS = 0.5;
constexpr double kMonitorIntervalS = 0.1;

struct EnteredDisk {
  File identity_file;  // It is open, so its inode number cannot be reused.
  int64_t generation = 0;
};

Result<EnteredDisk> enter_disk(const Disk& disk, const std::string& machine, const NodeConfig& node,
                               catalog::Catalog& catalog) {
  const auto [disk_id, generation] = FTA_TRY(
      catalog::retry_while_unavailable([&] { return admit_disk(disk, machine, node.data_directory, catalog); }));
  if (::chdir(disk.directory.c_str()) != 0) return make_system_error("enter", disk.directory.native());
  Disk entered = disk;
  entered.directory = ".";
  if (FTA_TRY(read_disk_id(entered)) != disk_id) {
    return make_error(ErrorCode::precondition_failed, "{} changed after its check", disk.directory.native());
  }
  spdlog::info("the working directory is {}, with disk_id={}", disk.directory.native(), disk_id);
  File identity_file = FTA_TRY(File::open(disk.get_identity_file_name(), O_RDONLY));
  return EnteredDisk{std::move(identity_file), generation};
}

Status raise_alarm(const Disk& disk, const std::string& alarm, catalog::Catalog& catalog, Result<File> alarm_file) {
  FTA_TRY(catalog.call(catalog::RaiseDiskAlarm{disk.owner, alarm}));
  const File file = FTA_TRY(std::move(alarm_file));
  FTA_TRY(file.write_at(0, alarm));
  return file.truncate(std::ssize(alarm));
}

Result<EnteredDisk> wait_for_disk(const Disk& disk, const ClusterConfig& config, const NodeConfig& node,
                                  const fs::path& cluster_directory) {
  const fs::path alarm_path = get_alarm_path(cluster_directory, node.name);
  const std::string machine = describe_machine(node, cluster_directory);
  catalog::Catalog catalog(
      config,
      {.node_name = node.name, .on_halt = catalog::exit_with_alarm, .waits_for_backup = node.role != Role::backup});
  for (std::string logged_alarm;; sleep_for(kAdmissionIntervalS)) {
    Result<File> alarm_file = File::open(alarm_path, O_WRONLY | O_CREAT);  // Before the check: see get_alarm_path.
    Result<EnteredDisk> entered = enter_disk(disk, machine, node, catalog);
    // Waiting would take the disk over at the other process's next restart.
    if (!entered && entered.error().code == ErrorCode::already_exists) return entered;
    Status status;
    if (entered) {
      status = remove_file(alarm_path);
    } else {
      if (entered.error().code == ErrorCode::halted) catalog::exit_with_alarm(entered.error());
      const std::string alarm = describe_unavailable_disk(disk, entered.error());
      if (std::exchange(logged_alarm, alarm) != alarm) spdlog::error("{}", alarm);
      status = raise_alarm(disk, alarm, catalog, std::move(alarm_file));
    }
    if (!status) spdlog::warn("cannot update the disk's alarm: {}", status.error().message);
    if (entered) return entered;
  }
}

bool is_at_path(const File& file, const fs::path& path) {
  struct stat opened {};
  struct stat current {};
  return ::fstat(file.get_descriptor(), &opened) == 0 && ::stat(path.c_str(), &current) == 0 &&
         opened.st_dev == current.st_dev && opened.st_ino == current.st_ino;
}

// Every role recovers from a crash at any point. Unlike an exit, this needs no supervisor, and keeps the process id.
[[noreturn]] void restart_process(std::vector<std::string> arguments) {
  spdlog::default_logger()->flush();
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  ::execv(arguments.front().c_str(), pointers.data());
  catalog::exit_with_alarm(make_system_error("execute", arguments.front()).value());
}

}  // namespace

fs::path get_alarm_path(const fs::path& cluster_directory, const std::string& node_name) {
  return cluster_directory / (node_name + ".disk-alarm");
}

Result<std::jthread> attach_disk(const fs::path& config_path, ClusterConfig& config, NodeConfig& node,
                                 const std::vector<std::string>& subcommand) {
  const fs::path absolute_config_path = fs::absolute(config_path);
  const fs::path cluster_directory = absolute_config_path.parent_path();
  const std::optional<Disk> disk = find_disk(config, node, cluster_directory);
  if (!disk) return std::jthread();
  std::vector<std::string> arguments = {fs::read_symlink("/proc/self/exe"), "--config", absolute_config_path, "--node",
                                        node.name};
  arguments.insert(arguments.begin() + 1, subcommand.begin(), subcommand.end());

  const auto entered = std::make_shared<EnteredDisk>(FTA_TRY(wait_for_disk(*disk, config, node, cluster_directory)));
  node.disk_generation = entered->generation;
  // The wait can outlast every member of `config`.
  if (const auto current = load_cluster_config(absolute_config_path);
      current && catalog::list_member_addresses(*current) != catalog::list_member_addresses(config)) {
    spdlog::info("the catalog members in {} have changed; restarting to use them", absolute_config_path.native());
    restart_process(arguments);
  }
  if (node.role == Role::tape) {
    std::ranges::find(config.libraries, node.library, &LibraryConfig::name)->directory = ".";
  } else {
    node.data_directory = ".";
  }
  const fs::path identity_path = disk->directory / disk->get_identity_file_name();
  return run_periodically(kMonitorIntervalS, [=](const std::stop_token&) {
    if (is_at_path(entered->identity_file, identity_path)) return;
    spdlog::error("{} is no longer this disk's identity file; restarting to wait for the disk", identity_path.native());
    restart_process(arguments);
  });
}

}  // namespace fta::disk
