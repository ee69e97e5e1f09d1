#include "cli/walk.h"

#include <algorithm>
#include <mutex>

#include "cli/format.h"
#include "cli/path_list.h"
#include "common/parallel.h"
#include "common/path.h"
#include "common/standard_streams.h"

namespace fta::cli {
namespace {

RemoteFile make_remote_file(std::string path, const catalog::Entry& entry) {
  return {std::move(path), entry.file_id, entry.size, entry.locality, entry.created_at_s};
}

}  // namespace

Status walk_directories(const std::string& root, int thread_count, std::vector<Error>& omissions,
                        const DirectoryVisitor& visit) {
  std::mutex mutex;
  for (std::vector<std::string> level{root}; !level.empty();) {
    std::vector<std::vector<std::string>> children(level.size());
    FTA_TRY(run_in_parallel(level.size(), thread_count, [&](size_t index) -> Status {
      Status status = visit(level[index], children[index]);
      if (status || level[index] == root) return status;
      if (status.error().code != ErrorCode::not_found && status.error().code != ErrorCode::not_a_directory)
        return status;
      const std::lock_guard lock(mutex);
      omissions.push_back({ErrorCode::unavailable, level[index] + " was deleted or moved during the listing"});
      return {};
    }));
    level.clear();
    for (const auto& subdirectories : children) level.insert(level.end(), subdirectories.begin(), subdirectories.end());
  }
  return {};
}

Status report_omissions(const std::vector<Error>& omissions) {
  if (omissions.empty()) return {};
  for (const Error& error : omissions) print_diagnostic(fmt::format("fta: {}\n", escape_for_terminal(error.message)));
  return make_error(ErrorCode::unavailable, "the result omits {}", format_count(std::ssize(omissions), "directory"));
}

Result<RemoteTree> list_tree(client::Client& client, const std::string& root, const catalog::Entry& root_entry) {
  if (!root_entry.is_directory) return RemoteTree{.files = {make_remote_file(root, root_entry)}};
  RemoteTree tree{.directories = {root}};
  std::mutex mutex;
  FTA_TRY(walk_directories(root, kMetadataThreadCount, tree.omissions,
                           [&](const std::string& directory, std::vector<std::string>& subdirectories) {
                             return client.list_directory(directory, [&](const catalog::Entry& entry) -> Status {
                               std::string path = join_path(directory, entry.name);
                               // Downloads turn these names into local paths.
                               if (normalize_path(path) != path)
                                 return make_error(ErrorCode::internal, "the server listed the path {:?}", path);
                               const std::lock_guard lock(mutex);
                               if (entry.is_directory) {
                                 subdirectories.push_back(tree.directories.emplace_back(std::move(path)));
                               } else {
                                 tree.files.push_back(make_remote_file(std::move(path), entry));
                               }
                               return {};
                             });
                           }));
  std::ranges::sort(tree.files, {}, &RemoteFile::path);
  return tree;
}

Result<std::map<std::string, Usage>> measure_tree(client::Client& client, const std::string& root, int max_depth,
                                                  std::vector<Error>& omissions) {
  std::map<std::string, Usage> totals;
  std::mutex mutex;
  const auto add_to_ancestors = [&](const std::string& directory, const catalog::UsagePage& page) {
    const std::lock_guard lock(mutex);
    size_t length = root.size();
    for (int depth = 0; depth <= max_depth; ++depth, length = directory.find('/', length + 1)) {
      Usage& total = totals[directory.substr(0, length)];
      total = {total.file_count + page.file_count, total.size + page.size};
      if (length >= directory.size()) break;
    }
  };
  FTA_TRY(walk_directories(root, kMetadataThreadCount, omissions,
                           [&](const std::string& directory, std::vector<std::string>& subdirectories) -> Status {
                             catalog::UsagePage page;
                             do {
                               page = FTA_TRY(client.get_usage(directory, page.next_after_name));
                               add_to_ancestors(directory, page);
                               for (const std::string& name : page.directory_names)
                                 subdirectories.push_back(join_path(directory, name));
                             } while (!page.next_after_name.empty());
                             return {};
                           }));
  return totals;
}

}  // namespace fta::cli
