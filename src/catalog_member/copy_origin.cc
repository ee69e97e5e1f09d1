#include "catalog_member/copy_origin.h"

#include "common/file.h"
#include "common/json.h"

namespace fta::catalog_member {

constexpr const char* kOriginFile = "fta_origin.json";

CopyOrigin read_copy_origin(const std::filesystem::path& data_directory) {
  return read_file(data_directory / kOriginFile).and_then(parse_json<CopyOrigin>).value_or(CopyOrigin());
}

Status write_copy_origin(const std::filesystem::path& data_directory, const CopyOrigin& record) {
  return replace_file(data_directory / kOriginFile, format_json(record));
}

}  // namespace fta::catalog_member
