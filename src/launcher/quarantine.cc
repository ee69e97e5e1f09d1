#include "launcher/quarantine.h"

#include <fcntl.h>

#include "common/file.h"

namespace fta::launcher {

namespace fs = std::filesystem;

Result<std::string> run_query(catalog::Connection& connection, const std::string& sql,
                              const std::vector<const char*>& parameters) {
  return connection.execute_sql(sql, parameters, catalog::make_deadline_check(kHaltQueryTimeoutS));
}

Status Quarantine::add_file(const fs::path& path, const fs::path& root, bool keeps_original,
                            std::string_view reason) const {
  const fs::path directory = root / "unrecorded" / run_id;
  fmt::print("{} {} to {}: {}\n", keeps_original ? "copy" : "move", path.string(), directory.string(), reason);
  if (is_dry_run) return {};
  FTA_TRY(create_synced_directories(directory));
  if (keeps_original) {
    fs::copy_file(path, directory / path.filename());
    FTA_TRY(FTA_TRY(File::open(directory / path.filename(), O_RDONLY)).sync());
  } else {
    FTA_TRY(rename_file(path, directory / path.filename()));
  }
  return sync_directory(directory);
}

}  // namespace fta::launcher
