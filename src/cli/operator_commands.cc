// The arguments of the operator's commands. Most are one call of the admin API.
#include <boost/algorithm/string/join.hpp>

#include "catalog/name_operations.h"
#include "cli/admin_calls.h"
#include "cli/reports.h"
#include "cli/tape_dump.h"
#include "launcher/cluster.h"

namespace fta::cli {
namespace {

Result<std::vector<catalog::DeleteRecord>> fetch_deletes(const Session& session, const catalog::ListDeletes& filter) {
  std::vector<catalog::DeleteRecord> deletes;
  for (catalog::ScanDeletes scan{filter}; scan.filter.limit > 0 && scan.max_delete_id > 0;) {
    const catalog::DeletePage page = FTA_TRY(session.client.call_admin(scan));
    deletes.insert(deletes.end(), page.deletes.begin(), page.deletes.end());
    scan.filter.limit -= static_cast<int>(page.deletes.size());
    scan.max_delete_id = page.next_delete_id;
  }
  return deletes;
}

void add_report_commands(CLI::App& app, CommandSet& commands) {
  commands.add_command(app, "status", "Show the buffer, the tapes, the queues and the alarms", show_status);

  auto& is_deep = commands.make_options<bool>();
  commands
      .add_command(app, "audit", "Compare disks, tapes and catalog",
                   [&](const Session& session) { return run_audit(session, is_deep); })
      .add_flag("--deep", is_deep, "Also read all data and verify its checksums");

  add_listing(commands, app, "repair-names", "Repair the names that the audit disputes; other requests wait meanwhile",
              commands.make_options<catalog::RepairNames>());

  auto& path = commands.make_options<std::string>();
  commands
      .add_command(app, "explain", "Show why a file is still waiting",
                   [&](const Session& session) { return explain_file(session, path); })
      .add_option("PATH", path)
      ->required()
      ->transform(make_path_normalizer());

  commands.add_command(app, "lost", "List the files that have no replica and no healthy tape copy", list_lost_files);

  auto& filter = commands.make_options<catalog::ListDeletes>();
  CLI::App& deletes = commands.add_command(
      app, "deletes", "Show who deleted what, from the newest",
      [&filter](const Session& session) { return session.print_rows(fetch_deletes(session, filter)); });
  deletes.add_option("PATH", filter.path, "Only deletes that affect this path")->transform(make_path_normalizer());
  deletes.add_option("--user", filter.user, "Only this user's");
  deletes.add_option("--limit", filter.limit)->check(CLI::Range(1, 100'000))->capture_default_str();
}

void add_drive_commands(CLI::App& drive, CommandSet& commands) {
  using catalog::SetDrivesUp;
  add_listing(commands, drive, "ls", "List the drives", commands.make_options<catalog::ListDrives>());
  add_change(commands, drive, "up", "Put drives in service", SetDrivesUp{.is_up = true}, "drive", "up");
  add_change(commands, drive, "down", "Take drives out of service after their current file", SetDrivesUp{}, "drive",
             "down");
}

void add_tape_commands(CLI::App& tape, CommandSet& commands) {
  auto& filter = commands.make_options<catalog::DescribeTapes>();
  CLI::App& list = commands.add_command(tape, "ls", "List tapes",
                                        [&](const Session& session) { return list_tapes(session, filter); });
  list.add_option("NAME", filter.names);
  list.add_option("--library", filter.library, "Only this library's");
  list.add_option("--pool", filter.pool, "Only this pool's");

  auto& addition = commands.make_options<catalog::AddTapes>();
  CLI::App& add = add_call(commands, tape, "add", "Add blank tapes to a library", addition, [](const auto& names) {
    return fmt::format("Added {}: {} to {}", format_count(std::ssize(names), "tape"), names.front(), names.back());
  });
  add.add_option("--library", addition.library)->required();
  add.add_option("--count", addition.tape_count)->required()->check(CLI::PositiveNumber);
  add.add_option("--pool", addition.pool, "Default: the library's first pool");
  add.add_option("--capacity", addition.capacity_bytes, "Default: that of the library's last tape")
      ->transform(make_unit_parser("capacity_bytes"));

  using catalog::SetTapesDisabled;
  add_change(commands, tape, "disable", "Stop mounting tapes", SetTapesDisabled{.is_disabled = true}, "tape",
             "disabled");
  add_change(commands, tape, "enable", "Mount tapes again", SetTapesDisabled{}, "tape", "enabled");
  add_change(commands, tape, "repack", "Rewrite the live files of tapes, and reclaim them", catalog::RepackTapes{},
             "tape", "repacking");

  auto& options = commands.make_options<DumpOptions>();
  CLI::App& dump = commands.add_local_command(tape, "dump", "List or extract a tape file, with no cluster running",
                                              [&] { return mark_as_local(dump_tape(options, commands.is_json())); });
  dump.add_option("TAPE_FILE", options.tape_file, "LIBRARY_DIRECTORY/NAME.tape")->required();
  dump.add_option("PATH", options.paths, "Only these files and directories")->transform(make_path_normalizer());
  dump.add_option("--extract", options.output_directory, "Write the files below this directory")->type_name("DIR");
}

// Returns the number of files that the request had.
Result<int64_t> cancel_request(const Session& session, const std::string& request_id) {
  const catalog::DeleteStageRequest operation{.request_id = request_id};
  int64_t file_count = 0;
  for (int64_t removed_count = operation.limit; removed_count == operation.limit; file_count += removed_count) {
    removed_count = FTA_TRY(session.client.call_admin(operation)).item_count;
  }
  return file_count;
}

void add_queue_commands(CLI::App& queue, CommandSet& commands) {
  add_listing(commands, queue, "ls", "List the archive and recall queues",
              commands.make_options<catalog::ListQueues>());
  auto& filter = commands.make_options<catalog::ListStageRequests>();
  add_listing(commands, queue, "requests", "List the stage requests with waiting or pinned files", filter)
      .add_option("--user", filter.user, "Only this user's");

  auto& request_ids = commands.make_options<std::vector<std::string>>();
  const auto cancel_requests = [&](const Session& session) -> Status {
    int64_t file_count = 0;
    int64_t request_count = 0;
    Progress progress(std::ssize(request_ids), 0, "request");
    for (const std::string& request_id : request_ids) {
      const Result<int64_t> removed_count = cancel_request(session, request_id);
      if (!removed_count && removed_count.error().code == ErrorCode::not_found) {
        progress.add_failure(request_id, removed_count.error());
        continue;
      }
      file_count += FTA_TRY(removed_count);
      ++request_count;
    }
    Status status = progress.report_outcome();
    session.print_outcome(
        json::object{{"file_count", file_count}},
        fmt::format("Cancelled {} with {}", format_count(request_count, "request"), format_count(file_count, "file")));
    return status;
  };
  commands.add_command(queue, "cancel", "Cancel stage requests of any user, and drop their pins", cancel_requests)
      .add_option("REQUEST_ID", request_ids)
      ->required();
}

void add_node_commands(CLI::App& node, CommandSet& commands) {
  using catalog::SetNodesDraining;
  commands.add_command(node, "ls", "List the nodes", list_nodes);
  add_change(commands, node, "drain", "Empty buffer nodes", SetNodesDraining{.is_draining = true}, "node", "draining");
  add_change(commands, node, "undrain", "Use buffer nodes again", SetNodesDraining{}, "node", "in service");
  add_change(commands, node, "remove", "Remove dead nodes permanently", catalog::RemoveNodes{}, "node", "removed");
}

void add_class_commands(CLI::App& group, CommandSet& commands) {
  add_listing(commands, group, "ls", "List the storage classes", commands.make_options<catalog::ListStorageClasses>());

  auto& definition = commands.make_options<catalog::DefineStorageClass>();
  CLI::App& define = add_call(commands, group, "define", "Define a storage class", definition, [&](catalog::Empty) {
    return fmt::format("Class {} has {}", definition.name, format_count(std::ssize(definition.pools), "tape copy"));
  });
  define.add_option("NAME", definition.name)->required();
  define.add_option("POOL", definition.pools, "One pool for each tape copy")->required();

  auto& setting = commands.make_options<catalog::SetDirectoryClass>();
  CLI::App& set =
      add_call(commands, group, "set", "Set the class of a directory's future files", setting, [&](catalog::Empty) {
        return fmt::format(
            "New files below {} get {}", setting.path,
            setting.storage_class.empty() ? "the parent directory's class" : "class " + setting.storage_class);
      });
  set.add_option("PATH", setting.path)->required()->transform(make_path_normalizer());
  set.add_option("NAME", setting.storage_class, "Omit it to inherit the class again");
}

void add_protection_commands(CLI::App& app, CommandSet& commands) {
  auto& path = commands.make_options<std::string>();
  const auto set_protected = [&path](const Session& session, bool is_protected) -> Status {
    if (!path.empty()) FTA_TRY(session.client.call_admin(catalog::SetDirectoryProtected{path, is_protected}));
    const auto paths = FTA_TRY(session.client.call_admin(catalog::ListProtectedDirectories{}));
    session.print_outcome(
        to_json(paths), paths.empty() ? "No directory is protected"
                                      : escape_lines_for_terminal("Protected: " + boost::join(paths, "\nProtected: ")));
    return {};
  };
  commands
      .add_command(app, "protect", "Protect a directory against delete, replace and move",
                   std::bind(set_protected, std::placeholders::_1, true))
      .add_option("PATH", path, "Omit it to list the protected directories")
      ->transform(make_path_normalizer());
  commands
      .add_command(app, "unprotect", "Remove a directory's protection",
                   std::bind(set_protected, std::placeholders::_1, false))
      .add_option("PATH", path)
      ->required()
      ->transform(make_path_normalizer());
}

}  // namespace

void add_operator_commands(CLI::App& app, CommandSet& commands) {
  add_report_commands(app, commands);
  add_protection_commands(app, commands);
  add_drive_commands(CommandSet::add_group(app, "drive", "List drives, and set them up or down"), commands);
  add_tape_commands(CommandSet::add_group(app, "tape", "List, add, disable, repack, retire, remove and dump tapes"),
                    commands);
  add_queue_commands(CommandSet::add_group(app, "queue", "List queues, and cancel stage requests"), commands);
  add_node_commands(CommandSet::add_group(app, "node", "List, drain and remove nodes"), commands);
  add_class_commands(CommandSet::add_group(app, "class", "List, define and set storage classes, and migrate files"),
                     commands);
  add_media_commands(app, commands);
  add_credential_commands(app, commands);
}

}  // namespace fta::cli
