#include "cli/stage.h"

#include <boost/algorithm/string.hpp>
#include <unordered_set>

#include "cli/recall_reporter.h"
#include "cli/walk.h"
#include "common/parallel.h"

namespace fta::cli {
namespace {

using catalog::StageState;

struct FileSelection {
  std::vector<std::string> paths;                  // Sorted.
  std::unordered_set<std::string> expanded_paths;  // Those that were found in a directory.
};

// Directories among the arguments are expanded. Listed paths are not looked up, because a list can have millions.
// Reports each bad line and each argument that cannot be listed, and sets `outcome` to their failure.
Result<FileSelection> select_files(client::Client& client, const PathSelection& selection, Status& outcome) {
  std::mutex mutex;
  std::vector<Error> line_errors;
  const auto record_bad_line = [&](const Error& error) -> Status {
    const std::lock_guard lock(mutex);
    line_errors.push_back(error);
    return {};
  };
  std::vector<std::string> paths = FTA_TRY(read_path_list(client, selection.list_file, record_bad_line));
  Progress progress(std::ssize(paths) + std::ssize(line_errors) + std::ssize(selection.paths), 0, "path");
  for (const Error& error : line_errors) progress.add_failure(selection.list_file, error);
  std::unordered_set<std::string> expanded_paths;
  for (const std::string& root : selection.paths) {
    auto tree =
        client.get_entry(root).and_then([&](const catalog::Entry& entry) { return list_tree(client, root, entry); });
    if (!tree) {
      if (tree.error().is_retryable() || tree.error().code == ErrorCode::unauthenticated)
        return tl::unexpected(tree.error());
      progress.add_failure(root, tree.error());
      continue;
    }
    progress.add_files();
    for (const Error& error : tree->omissions) progress.add_failure(root, error);
    for (RemoteFile& file : tree->files) {
      if (file.path != root) expanded_paths.insert(file.path);
      if (file.size > 0) paths.push_back(std::move(file.path));
    }
  }
  outcome = progress.report_outcome();
  sort_and_deduplicate(paths);
  return FileSelection{std::move(paths), std::move(expanded_paths)};
}

// The Tape REST API gives only a message, so the locality tells whether another attempt can succeed. An empty file
// is always readable, and is appended to `online_paths`. If `out_of_scope_paths` is not null, it gets the paths that
// the token may not stage.
Status report_failures(client::Client& client, const std::vector<catalog::StageFile>& files, Progress& progress,
                       std::vector<std::string>& online_paths, std::vector<std::string>* out_of_scope_paths) {
  std::vector<std::string> paths;
  paths.reserve(files.size());
  for (const catalog::StageFile& file : files) paths.push_back(file.path);
  const auto localities = FTA_TRY(client.get_localities(paths));
  for (size_t index = 0; index < files.size(); ++index) {
    const std::optional<catalog::Locality> locality = localities[index];
    const bool is_out_of_scope = boost::contains(files[index].error, "has no scope that grants 'stage'");
    if (files[index].state == StageState::cancelled) {
      progress.add_failure(paths[index], {ErrorCode::cancelled, "the stage request was cancelled"});
    } else if (locality == catalog::Locality::none) {
      online_paths.push_back(paths[index]);
    } else if (is_out_of_scope && out_of_scope_paths != nullptr) {
      out_of_scope_paths->push_back(paths[index]);
    } else {
      const bool is_retryable = locality && locality != catalog::Locality::lost && !is_out_of_scope;
      progress.add_failure(paths[index],
                           {is_retryable ? ErrorCode::unavailable : ErrorCode::not_found, files[index].error});
    }
  }
  return {};
}

// While the command waits for other files, a pin can end, a replica's node can fail, and another file can take a path.
// Another request's pin does not count, because its owner can release it at any time.
Status report_evicted_files(client::Client& client, const std::string& request_id,
                            const std::vector<std::string>& paths, Progress& progress) {
  return run_in_parallel(paths.size(), kMetadataThreadCount, [&](size_t index) -> Status {
    const auto entry = client.get_staged_entry(paths[index], request_id);
    if (!entry && (entry.error().is_retryable() || entry.error().code == ErrorCode::unauthenticated))
      return tl::unexpected(entry.error());
    if (entry && !entry->is_directory && is_online(entry->locality) && (entry->is_pinned || entry->size == 0))
      return {};
    Error error{
        ErrorCode::not_found,
        "it was staged, but is no longer on disk and pinned under this path; its pin may have ended (--lifetime)"};
    if (entry && entry->is_pinned && entry->locality != catalog::Locality::lost) {
      error = {ErrorCode::unavailable, "it is pinned, but its replica is unavailable"};
    }
    progress.add_failure(paths[index], error);
    return {};
  });
}

// The server takes a malformed id for a placeholder, and would then drop the pins of all the user's requests.
Status check_request_id(const std::string& request_id) {
  constexpr size_t kDigitCount = 32;
  if (request_id.empty() || (request_id.size() == kDigitCount && boost::all(request_id, boost::is_xdigit()))) return {};
  return make_error(ErrorCode::invalid_argument, "--request is {:?}; expected {} hexadecimal digits", request_id,
                    kDigitCount);
}

}  // namespace

bool is_online(catalog::Locality locality) {
  using catalog::Locality;
  return locality == Locality::none || locality == Locality::disk || locality == Locality::disk_and_tape;
}

Status wait_for_recalls(const Session& session, const std::vector<std::string>& request_ids, Progress& progress,
                        const OnlineHandler& on_online, std::vector<std::string>* out_of_scope_paths) {
  std::map<std::string, std::unordered_set<std::string>> finished_paths_by_request;  // Of the unfinished requests.
  for (const std::string& request_id : request_ids) finished_paths_by_request[request_id];
  const client::CallOptions options = session.make_transfer_options(progress);
  RecallReporter reporter(session.client, progress);
  return session.wait_until("the recall from tape", [&]() -> Result<bool> {
    std::map<std::string, std::string> waiting_paths;
    for (auto request = finished_paths_by_request.begin(); request != finished_paths_by_request.end();) {
      auto& [request_id, finished_paths] = *request;
      std::vector<std::string> online_paths;
      std::vector<catalog::StageFile> failed_files;
      const auto files = FTA_TRY(session.client.poll_stage_request(request_id, options));
      for (const catalog::StageFile& file : files) {
        if (file.state == StageState::submitted) waiting_paths.try_emplace(request_id, file.path);
        if (file.state == StageState::submitted || !finished_paths.insert(file.path).second) continue;
        file.state == StageState::completed ? online_paths.push_back(file.path) : failed_files.push_back(file);
      }
      FTA_TRY(report_failures(session.client, failed_files, progress, online_paths, out_of_scope_paths));
      if (!online_paths.empty()) FTA_TRY(on_online(request_id, online_paths));
      request = waiting_paths.contains(request_id) ? std::next(request) : finished_paths_by_request.erase(request);
    }
    reporter.report_wait(waiting_paths);
    return finished_paths_by_request.empty();
  });
}

Status stage_files(const Session& session, const StageOptions& options) {
  std::vector<std::string> request_ids;
  int64_t file_count = 0;
  Status outcome;  // Of the paths that are in no request.
  if (options.request_id.empty()) {
    const auto paths = FTA_TRY(select_files(session.client, options, outcome)).paths;
    for (const auto part : client::split_paths(paths)) {
      auto request_id = session.client.stage_files(part, options.pin_lifetime_s);
      if (!request_id && request_id.error().code == ErrorCode::permission_denied) {  // For each path of this part.
        outcome = tl::unexpected(request_id.error());
        continue;
      }
      request_ids.push_back(FTA_TRY(std::move(request_id)));
      file_count += std::ssize(part);
    }
    if (file_count == 0) FTA_TRY(outcome);
  } else {
    request_ids = {options.request_id};
    file_count = std::ssize(FTA_TRY(session.client.poll_stage_request(options.request_id)));
  }
  session.print_outcome(json::object{{"request_ids", to_json(request_ids)}, {"file_count", file_count}},
                        file_count == 0 ? "No file needs staging"
                                        : fmt::format("Staging {} in request {}", format_count(file_count, "file"),
                                                      boost::join(request_ids, " ")));
  std::fflush(stdout);
  if (options.returns_at_once || file_count == 0) return outcome;
  Progress progress(file_count, 0);
  std::map<std::string, std::vector<std::string>> staged_paths_by_request;
  FTA_TRY(
      wait_for_recalls(session, request_ids, progress, [&](const std::string& request_id, const auto& paths) -> Status {
        progress.add_files(std::ssize(paths));
        std::vector<std::string>& staged_paths = staged_paths_by_request[request_id];
        staged_paths.insert(staged_paths.end(), paths.begin(), paths.end());
        return {};
      }));
  for (const auto& [request_id, paths] : staged_paths_by_request) {
    FTA_TRY(report_evicted_files(session.client, request_id, paths, progress));
  }
  FTA_TRY(progress.report_outcome());
  if (!session.is_json)
    fmt::print("{} online and pinned until `fta release` or the end of the pin lifetime\n",
               format_count(file_count, "file"));
  return outcome;
}

Status release_files(const Session& session, const StageOptions& options) {
  if (options.paths.empty() && options.list_file.empty())
    return session.client.delete_stage_request(options.request_id);
  FTA_TRY(check_request_id(options.request_id));
  Status outcome;
  const auto [paths, expanded_paths] = FTA_TRY(select_files(session.client, options, outcome));
  if (paths.empty()) FTA_TRY(outcome);
  const ReleaseOutcome release = FTA_TRY(session.client.try_release_files(options.request_id, paths));
  Progress progress(std::ssize(paths), 0);
  const bool has_request_file = !options.request_id.empty() && release.failed.size() < paths.size();
  for (const PathFailure& failure : release.failed) {
    // A request need not have every file of a directory.
    if (failure.code == ErrorCode::not_found && has_request_file && expanded_paths.contains(failure.path)) continue;
    progress.add_failure(failure.path, {failure.code, failure.error});
  }
  if (Status status = progress.report_outcome(); !status) outcome = status;
  const int64_t file_count = std::ssize(paths) - std::ssize(release.failed);
  session.print_outcome(json::object{{"file_count", file_count}}, "Released " + format_count(file_count, "file"));
  return outcome;
}

}  // namespace fta::cli
