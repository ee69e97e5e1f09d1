// The arguments of the commands that any user can run.
#include "cli/command_set.h"
#include "cli/names.h"
#include "cli/stage.h"
#include "cli/transfer.h"

namespace fta::cli {
namespace {

struct NameOptions {
  std::string path = "/";
  std::string destination;
  ListOptions list;
  bool may_replace = false;
  int max_depth = 1;
};

CLI::Option* add_path(CLI::App& command, std::string& path, const std::string& name = "PATH") {
  return command.add_option(name, path, "An absolute path in the archive")->transform(make_path_normalizer());
}

void add_selection(CLI::App& command, PathSelection& selection) {
  command.add_option("PATH", selection.paths, "Files and directories in the archive")
      ->transform(make_path_normalizer());
  command.add_option("--from-file", selection.list_file, "A file with one path on each line; - is standard input")
      ->type_name("LIST");
  command.parse_complete_callback([&command, &selection] {
    const CLI::Option* request = command.get_option_no_throw("--request");
    if (selection.paths.empty() && selection.list_file.empty() && (request == nullptr || request->empty())) {
      throw CLI::RequiredError("PATH or --from-file");
    }
  });
}

void add_transfer_commands(CLI::App& app, CommandSet& commands) {
  auto& options = commands.make_options<TransferOptions>();
  CLI::App& put = commands.add_command(app, "put", "Upload a file or a directory",
                                       [&](const Session& session) { return put_files(session, options); });
  put.add_option("LOCAL", options.local_path, "The file or directory to upload")->required();
  put.add_option("PATH", options.path, "Its path in the archive")->required()->check(make_path_normalizer());
  put.add_flag("-f,--force", options.may_replace, "Replace existing files");
  put.add_flag("--wait-archived", options.waits_for_archive, "Return only when every tape copy is recorded");

  CLI::App& get = commands.add_command(app, "get", "Download a file or a directory, from tape if necessary",
                                       [&](const Session& session) { return get_files(session, options); });
  add_path(get, options.path)->required();
  get.add_option("LOCAL", options.local_path, "The file or directory to write")->required();

  for (CLI::App* command : {&put, &get}) {
    command->add_flag("-r,--recursive", options.is_recursive, "Copy a directory's content, skipping identical files");
    command->add_option("-j,--jobs", options.job_count, "Files in parallel")
        ->check(CLI::Range(1, 256))
        ->capture_default_str();
  }
}

void add_name_commands(CLI::App& app, CommandSet& commands) {
  auto& options = commands.make_options<NameOptions>();
  CLI::App& list = commands.add_command(app, "ls", "List a directory", [&](const Session& session) {
    return list_entries(session, options.path, options.list);
  });
  add_path(list, options.path);
  list.add_flag("-l,--long", options.list.is_long, "Show locality, size and time");
  list.add_flag("-R,--recursive", options.list.is_recursive, "List everything below PATH, with full paths");
  list.add_option("--locality", options.list.localities, "Only the files with one of these localities")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(CLI::IsMember({"DISK", "DISK_AND_TAPE", "TAPE", "NONE", "UNAVAILABLE", "LOST"}, CLI::ignore_case));

  CLI::App& stat = commands.add_command(app, "stat", "Show a file's locality, checksum and tape copies",
                                        [&](const Session& session) { return show_entry(session, options.path); });
  add_path(stat, options.path)->required();

  CLI::App& usage = commands.add_command(app, "du", "Show files and bytes by directory", [&](const Session& session) {
    return show_usage(session, options.path, options.max_depth);
  });
  add_path(usage, options.path);
  usage.add_option("-d,--depth", options.max_depth, "Levels of subdirectories to show")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();

  CLI::App& move = commands.add_command(app, "mv", "Rename a file or a directory", [&](const Session& session) {
    return move_entry(session, options.path, options.destination, options.may_replace);
  });
  add_path(move, options.path, "SOURCE")->required();
  move.add_option("DESTINATION", options.destination, "The new path, or a directory")
      ->required()
      ->check(make_path_normalizer());
  move.add_flag("-f,--force", options.may_replace, "Replace an existing file");
}

void add_remove_command(CLI::App& app, CommandSet& commands) {
  auto& options = commands.make_options<RemoveOptions>();
  CLI::App& remove = commands.add_command(app, "rm", "Delete files and directories, permanently",
                                          [&](const Session& session) { return remove_entries(session, options); });
  add_selection(remove, options);
  remove.add_flag("-r,--recursive", options.is_recursive, "Delete directories with all their content");
  remove.add_flag("-n,--dry-run", options.is_dry_run, "Count the files and bytes, and delete nothing");
  remove.add_flag("-y,--yes", options.is_confirmed, "Do not ask on a terminal");
  remove.add_flag("--ignore-missing", options.ignores_missing, "A path that does not exist is not an error");
}

void add_stage_commands(CLI::App& app, CommandSet& commands) {
  auto& options = commands.make_options<StageOptions>();
  CLI::App& stage = commands.add_command(app, "stage", "Recall files to disk and pin them",
                                         [&](const Session& session) { return stage_files(session, options); });
  add_selection(stage, options);
  stage.add_option("--lifetime", options.pin_lifetime_s, "How long the files stay pinned")
      ->transform(make_unit_parser("lifetime_s"));
  stage.add_flag("--no-wait", options.returns_at_once, "Print the request id and return");
  stage.add_option("--request", options.request_id, "Wait for an earlier request")
      ->type_name("ID")
      ->excludes("PATH", "--from-file");

  CLI::App& release = commands.add_command(app, "release", "Drop your pins on files, and evict them from disk",
                                           [&](const Session& session) { return release_files(session, options); });
  add_selection(release, options);
  release.add_option("--request", options.request_id, "Only drop this request's pins; without paths, end the request")
      ->type_name("ID");
  commands.add_command(app, "requests", "List your stage requests with waiting or pinned files",
                       [](const Session& session) {
                         return session.print_rows(session.client.call<catalog::ListStageRequests::Response>(
                             catalog::kOwnRequestsTarget, catalog::ListStageRequests{}));
                       });
  for (CLI::App* command : {&stage, &release})
    command->add_flag("-r,--recursive")->description("No effect: directory arguments are always expanded");
}

}  // namespace

void add_file_commands(CLI::App& app, CommandSet& commands) {
  add_transfer_commands(app, commands);
  add_name_commands(app, commands);
  add_remove_command(app, commands);
  add_stage_commands(app, commands);
}

}  // namespace fta::cli
