// `fta deleted-files`.
#pragma once

#include "cli/session.h"

namespace fta::cli {

struct DeletedFilesOptions {
  std::vector<int64_t> delete_ids;
  std::string output_directory;  // Empty: only list.
};

// Lists the files of the deletes, and extracts each to OUTPUT_DIRECTORY/PATH. One that fails does not stop the others.
Status recover_deleted_files(const Session& session, const DeletedFilesOptions& options);

}  // namespace fta::cli
