// `fta tape dump`, which needs no cluster.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace fta::cli {

struct DumpOptions {
  std::string tape_file;
  std::string output_directory;    // Empty: only list.
  std::vector<std::string> paths;  // Canonical; selects these files and directories. Empty: all.
};

// Lists the files, deleted ones included, and extracts each to OUTPUT_DIRECTORY/PATH. It overwrites nothing: where that
// exists, the name gets the suffix ".POSITION". A damaged file is reported and does not stop the others.
Status dump_tape(const DumpOptions& options, bool is_json);

}  // namespace fta::cli
