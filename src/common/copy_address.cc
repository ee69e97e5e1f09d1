#include "common/copy_address.h"

#include <sstream>

#include "common/path.h"

namespace fta {

std::string format_copy_address(std::string_view prefix, const CopyAddress& address) {
  return fmt::format("{}{}/{}/{}", prefix, address.tape, address.position, address.file_id);
}

Result<CopyAddress> parse_copy_address(std::string_view prefix, const std::string& path) {
  CopyAddress address;
  std::istringstream stream(path);
  std::getline(stream.ignore(std::ssize(prefix)), address.tape, '/') >> address.position;
  stream.ignore() >> address.file_id.value;
  if (address.position < 0 || address.file_id.value <= 0 || !is_printable_text(path) ||
      format_copy_address(prefix, address) != path) {
    return make_error(ErrorCode::invalid_argument, "the path is {:?}; expected {}TAPE/POSITION/FILE_ID", path, prefix);
  }
  return address;
}

}  // namespace fta
