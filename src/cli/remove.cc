#include <unistd.h>

#include <iostream>
#include <set>

#include "catalog/name_operations.h"
#include "cli/names.h"
#include "cli/walk.h"
#include "common/parallel.h"
#include "common/standard_streams.h"

namespace fta::cli {
namespace {

// Drops the paths that are deleted with another one above them, unless the archive refuses that one. It checks the
// ancestors from the top, so the list of a whole tree takes one request.
Status remove_nested_paths(client::Client& client, std::vector<std::string>& paths) {
  const std::set<std::string, std::less<>> all_paths(paths.begin(), paths.end());
  std::map<std::string, bool> is_deletable;
  const auto is_covered = [&](std::string_view path) -> Result<bool> {
    for (size_t length = path.find('/', 1); length != std::string_view::npos; length = path.find('/', length + 1)) {
      if (!all_paths.contains(path.substr(0, length))) continue;
      const auto [ancestor, is_new] = is_deletable.try_emplace(std::string(path.substr(0, length)));
      if (is_new) {
        const auto entry = client.call<catalog::Entry>(kCheckDeleteTarget, catalog::CheckDelete{ancestor->first});
        if (!entry && entry.error().is_retryable()) return tl::unexpected(entry.error());
        ancestor->second = entry || entry.error().code == ErrorCode::not_found;
      }
      if (ancestor->second) return true;
    }
    return false;
  };
  paths.clear();
  for (const std::string& path : all_paths) {
    if (!FTA_TRY(is_covered(path))) paths.push_back(path);
  }
  return {};
}

// Calls `visit` for the entry at each path that the archive and the options allow to delete, and reports the others.
// Returns the number of missing paths that it ignored.
Result<int64_t> visit_entries(const Session& session, const std::vector<std::string>& paths,
                              const RemoveOptions& options, Progress& progress,
                              const std::function<Status(const std::string&, const catalog::Entry&)>& visit) {
  std::atomic<int64_t> ignored_count = 0;
  FTA_TRY(run_in_parallel(paths.size(), kMetadataThreadCount, [&](size_t index) -> Status {
    const std::string& path = paths[index];
    const auto checked = session.client.call<catalog::Entry>(kCheckDeleteTarget, catalog::CheckDelete{path});
    Status status = checked.and_then([&](const catalog::Entry& entry) -> Status {
      if (!entry.is_directory || options.is_recursive) return visit(path, entry);
      return make_error(ErrorCode::is_a_directory, "{} is a directory; -r deletes it with all its content", path);
    });
    if (status || status.error().is_retryable()) return status;
    const bool is_missing = status.error().code == ErrorCode::not_found;
    if (is_missing && options.ignores_missing) {
      ++ignored_count;
    } else {
      progress.add_failure(
          path, is_missing ? Error{ErrorCode::not_found, fmt::format("\"{}\" does not exist", path)} : status.error());
    }
    return {};
  }));
  return ignored_count.load();
}

// A list with a second column, or in another Unicode form, differs from a repeated one only by this count.
void print_ignored_count(int64_t ignored_count) {
  if (ignored_count > 0)
    print_diagnostic(fmt::format("fta: ignored {}\n", format_count(ignored_count, "missing path")));
}

// Returns the totals of the paths that can be deleted, and sets `outcome` to the failure of the others.
Result<Usage> measure_paths(const Session& session, const std::vector<std::string>& paths, const RemoveOptions& options,
                            Status& outcome) {
  std::atomic<int64_t> file_count = 0;
  std::atomic<int64_t> size = 0;
  Progress progress(std::ssize(paths), 0);
  const int64_t ignored_count = FTA_TRY(visit_entries(
      session, paths, options, progress, [&](const std::string& path, const catalog::Entry& entry) -> Status {
        std::vector<Error> omissions;
        const Usage usage =
            entry.is_directory ? FTA_TRY(measure_tree(session.client, path, 0, omissions))[path] : Usage{1, entry.size};
        for (const Error& error : omissions) progress.add_failure(path, error);
        file_count += usage.file_count;
        size += usage.size;
        progress.add_files();
        return {};
      }));
  outcome = progress.report_outcome();
  print_ignored_count(ignored_count);
  return Usage{file_count, size};
}

// Prints what would be deleted. Succeeds after a dry run, and if the user agrees.
Status preview_removal(const Session& session, const std::vector<std::string>& paths, const RemoveOptions& options) {
  Status outcome;
  const Usage usage = FTA_TRY(measure_paths(session, paths, options, outcome));
  if (!outcome && (!options.is_dry_run || usage.file_count == 0))
    return make_error(outcome.error().code, "nothing was deleted");
  const std::string description =
      fmt::format("{} ({}) in {}", format_count(usage.file_count, "file"), format_bytes(usage.size),
                  paths.size() == 1 ? escape_for_terminal(paths.front()) : format_count(std::ssize(paths), "path"));
  if (options.is_dry_run) {
    session.print_outcome(json::object{{"file_count", usage.file_count}, {"size", usage.size}},
                          "Would delete " + description);
    return outcome;
  }
  print_diagnostic(fmt::format("Delete {}? This cannot be undone. [y/N] ", description));
  std::string answer;
  std::getline(std::cin, answer);
  if (answer == "y" || answer == "Y" || answer == "yes") return {};
  return make_error(ErrorCode::cancelled, "nothing was deleted");
}

}  // namespace

Status remove_entries(const Session& session, const RemoveOptions& options) {
  std::vector<std::string> paths = FTA_TRY(read_path_list(session.client, options.list_file));
  paths.insert(paths.end(), options.paths.begin(), options.paths.end());
  sort_and_deduplicate(paths);
  if (options.is_recursive) FTA_TRY(remove_nested_paths(session.client, paths));
  if (options.is_dry_run) return preview_removal(session, paths, options);
  if (options.is_recursive && !options.is_confirmed && isatty(STDIN_FILENO) != 0) {
    FTA_TRY(preview_removal(session, paths, options));
  }

  Progress progress(std::ssize(paths), 0);
  int64_t file_count = 0;
  int64_t ignored_count = 0;
  std::atomic<int64_t> directory_count = 0;
  for (const auto part : client::split_paths(paths)) {
    const DeleteOutcome outcome = FTA_TRY(session.client.delete_files(part).map_error([&](Error error) {
      if (file_count > 0) error.message += fmt::format(" (after deleting {})", format_count(file_count, "file"));
      return error;
    }));
    file_count += outcome.deleted_count;
    for (const auto& [path, code, message] : outcome.failed) progress.add_failure(path, {code, message});
    const std::vector<std::string> remaining_paths =
        options.ignores_missing ? FTA_TRY(session.client.select_directories(outcome.not_found)) : outcome.not_found;
    ignored_count += std::ssize(outcome.not_found) - std::ssize(remaining_paths);
    ignored_count +=
        FTA_TRY(visit_entries(session, remaining_paths, options, progress,
                              [&](const std::string& path, const catalog::Entry& entry) -> Status {
                                if (!entry.is_directory)
                                  return make_error(ErrorCode::not_found, "{} was created after the delete", path);
                                FTA_TRY(session.client.delete_entry(path, true));
                                ++directory_count;
                                return {};
                              }));
    progress.add_files(std::ssize(part));
  }
  Status outcome = progress.report_outcome();
  print_ignored_count(ignored_count);
  if (!outcome && file_count + directory_count == 0) return make_error(outcome.error().code, "nothing was deleted");
  const std::string files = format_count(file_count, "file");
  const std::string directories = format_count(directory_count, "directory");
  session.print_outcome(
      json::object{{"deleted_count", file_count}, {"deleted_directory_count", directory_count.load()}},
      "Deleted " + (directory_count == 0 ? files
                    : file_count == 0    ? directories
                                         : files + " and " + directories));
  return outcome;
}

}  // namespace fta::cli
