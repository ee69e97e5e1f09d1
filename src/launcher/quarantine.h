// The steps that the parts of `fta cluster clear-halt` share.
#pragma once

#include <filesystem>

#include "catalog/connection.h"
#include "common/random.h"

namespace fta::launcher {

inline constexpr double kHaltQueryTimeoutS = 60;

Result<std::string> run_query(catalog::Connection& connection, const std::string& sql,
                              const std::vector<const char*>& parameters = {});

// Keeps the files that an older catalog does not record.
struct Quarantine {
  bool is_dry_run = false;
  std::string run_id = generate_random_id();

  // Moves or copies `path` to root/unrecorded/run_id, and prints that.
  Status add_file(const std::filesystem::path& path, const std::filesystem::path& root, bool keeps_original,
                  std::string_view reason) const;
};

}  // namespace fta::launcher
