// `fta ls`, `stat`, `du`, `mv` and `rm`.
#pragma once

#include "cli/path_list.h"
#include "cli/session.h"

namespace fta::cli {

struct ListOptions {
  bool is_long = false;
  bool is_recursive = false;
  std::vector<std::string> localities;  // In upper case. Empty: all files, and the directories.
};

Status list_entries(const Session& session, const std::string& path, const ListOptions& options);
Status show_entry(const Session& session, const std::string& path);
Status show_usage(const Session& session, const std::string& path, int max_depth);
Status move_entry(const Session& session, const std::string& source, const std::string& typed_destination,
                  bool may_replace);

struct RemoveOptions : PathSelection {
  bool is_recursive = false;
  bool is_dry_run = false;
  bool is_confirmed = false;
  bool ignores_missing = false;
};

Status remove_entries(const Session& session, const RemoveOptions& options);

}  // namespace fta::cli
