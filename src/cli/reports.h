// `fta status`, `audit`, `explain`, `lost`, `tape ls` and `node ls`.
#pragma once

#include "cli/session.h"

namespace fta::cli {

Status show_status(const Session& session);

// Fails if there is a violation; otherwise with `unavailable` if a node could not be audited.
Status run_audit(const Session& session, bool is_deep);

Status explain_file(const Session& session, const std::string& path);
Status list_tapes(const Session& session, catalog::DescribeTapes filter);
Status list_lost_files(const Session& session);
Status list_nodes(const Session& session);

}  // namespace fta::cli
