// Walks of the archive's directory tree.
#pragma once

#include <functional>
#include <map>

#include "client/client.h"

namespace fta::cli {

inline constexpr int kMetadataThreadCount = 16;

// Appends the paths of the subdirectories to visit next.
using DirectoryVisitor = std::function<Status(const std::string& directory, std::vector<std::string>& subdirectories)>;

// Visits one level at a time, in order if `thread_count` is 1. A subdirectory that is deleted or moved meanwhile
// may have taken files to another part of the tree, so the walk goes on and appends an error to `omissions`.
Status walk_directories(const std::string& root, int thread_count, std::vector<Error>& omissions,
                        const DirectoryVisitor& visit);

// Prints each omission, and fails if there is one.
Status report_omissions(const std::vector<Error>& omissions);

struct RemoteFile {
  std::string path;
  FileId file_id;
  int64_t size = 0;
  catalog::Locality locality = catalog::Locality::none;
  double created_at_s = 0;
};

struct RemoteTree {
  std::vector<std::string> directories;  // Empty if the root is a file.
  std::vector<RemoteFile> files;         // Sorted by path.
  std::vector<Error> omissions;
};

// Lists `root`, a file or a directory with everything below it. Not a snapshot.
Result<RemoteTree> list_tree(client::Client& client, const std::string& root, const catalog::Entry& root_entry);

struct Usage {
  int64_t file_count = 0;
  int64_t size = 0;
};

// Returns the totals of `root`, and of each directory down to `max_depth` levels below it.
Result<std::map<std::string, Usage>> measure_tree(client::Client& client, const std::string& root, int max_depth,
                                                  std::vector<Error>& omissions);

}  // namespace fta::cli
