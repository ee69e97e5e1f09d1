#include "launcher/commands.h"

#include <CLI/CLI.hpp>

#include "auth/secrets.h"
#include "backup/backup.h"
#include "catalog_member/supervisor.h"
#include "common/json.h"
#include "launcher/cluster.h"
#include "launcher/credentials.h"
#include "launcher/halt.h"
#include "launcher/member_commands.h"

namespace fta::launcher {
namespace {

struct Arguments : UpOptions {
  std::string node_name;
  std::vector<std::filesystem::path> backup_directories;
  ClearHaltOptions halt;
  bool is_json = false;
};

Status print_status(const Result<ClusterStatus>& result, bool is_json) {
  const ClusterStatus status = FTA_TRY(result);
  if (is_json) {
    fmt::print("{}\n", format_json(status));
    return {};
  }
  size_t name_width = 4;
  size_t url_width = 3;
  for (const NodeStatus& node : status.nodes) {
    name_width = std::max(name_width, node.name.size());
    url_width = std::max(url_width, node.url.size());
  }
  constexpr const char* kRowFormat = "{:<{}}  {:<10} {:<8} {:<8} {:<{}}  {}\n";
  fmt::print(kRowFormat, "NAME", name_width, "ROLE", "STATE", "PID", "URL", url_width, "DETAIL");
  for (const NodeStatus& node : status.nodes) {
    const char* running_state = node.is_paused ? "paused" : "running";
    fmt::print(kRowFormat, node.name, name_width, get_name(node.role), node.pid == 0 ? "down" : running_state,
               node.pid == 0 ? "-" : std::to_string(node.pid), node.url, url_width,
               node.is_leader && node.detail.empty() ? "leader" : node.detail);
  }
  return {};
}

void add_up_options(CLI::App& command, Arguments& arguments) {
  CLI::Option_group* location = command.add_option_group("location");
  location->add_option("--dir", arguments.directory, "Directory of a local cluster; created if missing");
  CLI::Option* inventory =
      location->add_option("--inventory", arguments.inventory_file, "TOML file that describes several machines");
  location->require_option(1);
  CLI::Option* host = command.add_option("--host", arguments.host_name, "The inventory's name of this machine");
  inventory->needs(host->needs(inventory));
  command.add_flag("--wait", arguments.waits_for_other_hosts, "Wait until every node of every machine is ready");
  command
      .add_flag("--update-members", arguments.updates_members,
                "Change the running catalog's members to those of the inventory")
      ->needs(inventory);
  command.add_option("--config", arguments.config_file, "TOML file of settings");
  command.add_option("--set", arguments.assignments, "Override a setting")->type_name("KEY=VALUE");
  command.add_flag("--catalog-only", arguments.is_catalog_only, "Start only the catalog members");
  command.add_flag("--json", arguments.is_json, "Print cluster.json");
}

}  // namespace

void add_cluster_commands(CLI::App& app, Status& outcome) {
  CLI::App* cluster = app.add_subcommand("cluster", "Start, stop and inspect the nodes on this machine");
  cluster->require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* description,
                               const std::function<Status(Arguments&)>& run) {
    return cluster->add_subcommand(name, description)->callback([&outcome, arguments, run] {
      outcome = run(*arguments);
    });
  };
  const auto add_directory_option = [&](CLI::App* command) {
    command->add_option("--dir", arguments->directory, "Cluster directory")->required();
    return command;
  };

  add_up_options(
      *add_command("up", "Start the nodes that are down. A local cluster, or --wait, waits until a write would succeed",
                   [](Arguments& options) { return print_status(start_cluster(options), options.is_json); }),
      *arguments);
  add_directory_option(add_command("down", "Stop all nodes, and keep their data",
                                   [](Arguments& options) { return stop_cluster(options.directory); }));
  add_directory_option(add_command("status", "List the nodes", [](Arguments& options) {
    return print_status(get_cluster_status(options.directory), options.is_json);
  }))->add_flag("--json", arguments->is_json, "Print JSON");

  using NodeCommand = std::tuple<const char*, const char*, decltype(&kill_node)>;
  for (const NodeCommand& command : std::initializer_list<NodeCommand>{
           {"kill", "Send SIGKILL to all processes of a node", kill_node},
           {"start", "Start a node that is down", start_node},
           {"pause", "Send SIGSTOP to all processes of a node", pause_node},
           {"resume", "Resume a paused node", resume_node},
           {"switchover", "Make a catalog member the primary", switch_primary},
           {"trust-member", "Declare a catalog member's copy correct; the members that differ from it are cloned again",
            trust_member},
           {"force-promotion", "Let a catalog member lead without the absent members; can lose acknowledged writes",
            force_promotion}}) {
    const auto run = [command](Arguments& options) {
      return std::get<2>(command)(options.directory, options.node_name);
    };
    add_directory_option(add_command(std::get<0>(command), std::get<1>(command), run))
        ->add_option("NAME", arguments->node_name, "Node name")
        ->required();
  }

  add_directory_option(
      add_command("replace-disk", "Accept a new disk; the data that it lacks counts as lost",
                  [](Arguments& options) { return replace_disk(options.directory, options.node_name); }))
      ->add_option("NAME", arguments->node_name, "A library, buffer node or backup node of this machine")
      ->required();
  add_directory_option(add_command("reload-certificates", "Make this machine's nodes use the current TLS files",
                                   [](Arguments& options) { return reload_certificates(options.directory); }));
  add_directory_option(add_command("renew-admin-token", "Replace the token that --dir uses, as after its revocation",
                                   [](Arguments& options) { return renew_admin_token(options.directory); }));
  add_command("create-secrets", "Create the secrets that the machines of an inventory share",
              [](Arguments& options) { return auth::create_secrets(options.directory); })
      ->add_option("DIRECTORY", arguments->directory, "The inventory's secrets_directory")
      ->required();
  CLI::App* restore = add_directory_option(
      add_command("restore-catalog", "Fill an empty catalog member from a backup", [](Arguments& options) {
        return restore_catalog(options.directory, options.node_name, options.backup_directories);
      }));
  restore->add_option("NAME", arguments->node_name, "A catalog member of this machine that is down")->required();
  restore
      ->add_option("--from", arguments->backup_directories,
                   "A backup node's data directory, or one of its chains; repeatable")
      ->allow_extra_args(false)
      ->required();
  CLI::App* halt =
      add_directory_option(add_command("clear-halt", "Let the nodes start again after a halt",
                                       [](Arguments& options) { return clear_halt(options.directory, options.halt); }));
  halt->add_flag("--accept-older-catalog", arguments->halt.accepts_older_catalog,
                 "Discard the commits that the catalog lacks; quarantines and lists this machine's unrecorded data");
  halt->add_flag("--dry-run", arguments->halt.is_dry_run, "Only print what would change");

  for (const NodeCommand& command : std::initializer_list<NodeCommand>{
           {"run-catalog-member", "Run one catalog member in the foreground", catalog_member::run_catalog_member},
           {"run-backup-node", "Run one backup node in the foreground", backup::run_backup_node}}) {
    CLI::App* foreground = add_command(std::get<0>(command), std::get<1>(command), [command](Arguments& options) {
      return std::get<2>(command)(options.config_file, options.node_name);
    });
    foreground->add_option("--config", arguments->config_file, "The ftad.json that `up` wrote")->required();
    foreground->add_option("--node", arguments->node_name, "Node name")->required();
  }
}

}  // namespace fta::launcher
