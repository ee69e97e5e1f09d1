#include "cli/stage.h"

#include <boost/algorithm/string/join.hpp>
#include <unordered_set>

#include "cli/walk.h"

namespace fta::cli {
namespace {

using catalog::StageState;

// Directories among the arguments are expanded. Listed paths are not looked up, because a list can have millions.
Result<std::vector<std::string>> select_files(client::Client& client, const PathSelection& selection) {
  std::vector<std::string> paths = FTA_TRY(read_path_list(selection.list_file));
  for (const std::string& root : selection.paths) {
    RemoteTree tree = FTA_TRY(list_tree(client, root, FTA_TRY(client.get_entry(root))));
    for (RemoteFile& file : tree.files) {
      if (file.size > 0) paths.push_back(std::move(file.path));
    }
  }
  sort_and_deduplicate(paths);
  return paths;
}

// The Tape REST API gives only a message, so the locality tells whether another attempt can succeed.
Status report_failures(client::Client& client, const std::vector<catalog::StageFile>& files, Progress& progress) {
  std::vector<std::string> paths;
  paths.reserve(files.size());
  for (const catalog::StageFile& file : files) paths.push_back(file.path);
  const auto localities = FTA_TRY(client.get_localities(paths));
  for (size_t index = 0; index < files.size(); ++index) {
    const std::optional<catalog::Locality> locality = localities[index];
    if (files[index].state == StageState::cancelled) {
      progress.add_failure(paths[index], {ErrorCode::cancelled, "the stage request was cancelled"});
    } else if (locality == catalog::Locality::none) {
      progress.add_files();  // An empty file is always readable.
    } else {
      const bool is_retryable = locality && locality != catalog::Locality::lost;
      progress.add_failure(paths[index],
                           {is_retryable ? ErrorCode::unavailable : ErrorCode::not_found, files[index].error});
    }
  }
  return {};
}

}  // namespace

Status submit_stage_requests(client::Client& client, const std::vector<std::string>& paths,
                             std::optional<double> pin_lifetime_s, std::vector<std::string>& request_ids) {
  for (const auto part : client::split_paths(paths))
    request_ids.push_back(FTA_TRY(client.stage_files(part, pin_lifetime_s)));
  return {};
}

Status wait_for_recalls(const Session& session, const std::vector<std::string>& request_ids, Progress& progress,
                        const OnlineHandler& on_online) {
  std::map<std::string, std::unordered_set<std::string>> finished_paths_by_request;  // Of the unfinished requests.
  for (const std::string& request_id : request_ids) finished_paths_by_request[request_id];
  const client::CallOptions options = session.make_transfer_options(progress);
  return session.wait_until("the recall from tape", [&]() -> Result<bool> {
    for (auto request = finished_paths_by_request.begin(); request != finished_paths_by_request.end();) {
      auto& [request_id, finished_paths] = *request;
      std::vector<std::string> online_paths;
      std::vector<catalog::StageFile> failed_files;
      const auto files = FTA_TRY(session.client.poll_stage_request(request_id, options));
      for (const catalog::StageFile& file : files) {
        if (file.state == StageState::submitted || !finished_paths.insert(file.path).second) continue;
        file.state == StageState::completed ? online_paths.push_back(file.path) : failed_files.push_back(file);
      }
      FTA_TRY(report_failures(session.client, failed_files, progress));
      if (!online_paths.empty()) FTA_TRY(on_online(request_id, online_paths));
      request = finished_paths.size() >= files.size() ? finished_paths_by_request.erase(request) : std::next(request);
    }
    return finished_paths_by_request.empty();
  });
}

Status stage_files(const Session& session, const StageOptions& options) {
  std::vector<std::string> request_ids;
  int64_t file_count = 0;
  if (options.request_id.empty()) {
    const auto paths = FTA_TRY(select_files(session.client, options));
    file_count = std::ssize(paths);
    FTA_TRY(submit_stage_requests(session.client, paths, options.pin_lifetime_s, request_ids));
  } else {
    request_ids = {options.request_id};
    file_count = std::ssize(FTA_TRY(session.client.poll_stage_request(options.request_id)));
  }
  session.print_outcome(json::object{{"request_ids", to_json(request_ids)}, {"file_count", file_count}},
                        file_count == 0 ? "No file needs staging"
                                        : fmt::format("Staging {} in request {}", format_count(file_count, "file"),
                                                      boost::join(request_ids, " ")));
  std::fflush(stdout);
  if (options.returns_at_once || file_count == 0) return {};
  Progress progress(file_count, 0);
  FTA_TRY(wait_for_recalls(session, request_ids, progress, [&](const std::string&, const auto& paths) -> Status {
    progress.add_files(std::ssize(paths));
    return {};
  }));
  FTA_TRY(progress.report_outcome());
  if (!session.is_json)
    fmt::print("{} online and pinned until `fta release` or the end of the pin lifetime\n",
               format_count(file_count, "file"));
  return {};
}

Status release_files(const Session& session, const StageOptions& options) {
  if (options.paths.empty() && options.list_file.empty())
    return session.client.delete_stage_request(options.request_id);
  const auto paths = FTA_TRY(select_files(session.client, options));
  FTA_TRY(session.client.release_files(options.request_id, paths));
  session.print_outcome(json::object{{"file_count", paths.size()}},
                        "Released " + format_count(std::ssize(paths), "file"));
  return {};
}

}  // namespace fta::cli
