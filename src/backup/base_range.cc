#include "backup/base_range.h"

#include "common/file.h"
#include "common/json.h"

namespace fta::backup {

namespace fs = std::filesystem;
using catalog_member::parse_lsn;

Result<BaseRange> read_base_range(const fs::path& base) {
  const fs::path path = base / "backup_manifest";
  const Result<json::value> manifest = parse_json(FTA_TRY(read_file(path)));
  try {
    const json::value& range = manifest.value().at("WAL-Ranges").at(0);  // A backup of a primary has one.
    return BaseRange{.timeline = range.at("Timeline").as_int64(),
                     .start_lsn = parse_lsn(std::string(range.at("Start-LSN").as_string())),
                     .end_lsn = parse_lsn(std::string(range.at("End-LSN").as_string()))};
  } catch (const std::exception&) {
    return make_error(ErrorCode::corrupt, "{} has no valid WAL range", path.string());
  }
}

}  // namespace fta::backup
