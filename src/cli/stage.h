// `fta stage` and `fta release`, and the wait for recalls that `fta get` shares.
#pragma once

#include "cli/path_list.h"
#include "cli/session.h"

namespace fta::cli {

struct StageOptions : PathSelection {
  std::string request_id;
  std::optional<double> pin_lifetime_s;
  bool returns_at_once = false;
};

Status stage_files(const Session& session, const StageOptions& options);
Status release_files(const Session& session, const StageOptions& options);

bool is_online(catalog::Locality locality);

using OnlineHandler = std::function<Status(const std::string& request_id, const std::vector<std::string>& paths)>;

// Returns when every file has finished. Passes each to `on_online` once, or reports its failure to `progress`. If
// `out_of_scope_paths` is not null, the files that the token may not stage are appended to it instead.
Status wait_for_recalls(const Session& session, const std::vector<std::string>& request_ids, Progress& progress,
                        const OnlineHandler& on_online, std::vector<std::string>* out_of_scope_paths = nullptr);

}  // namespace fta::cli
