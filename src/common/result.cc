#include "common/result.h"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <system_error>

namespace fta {

bool Error::is_retryable() const {
  switch (code) {
    case ErrorCode::buffer_full:
    case ErrorCode::too_few_nodes:
    case ErrorCode::not_on_disk:
    case ErrorCode::unavailable:
    case ErrorCode::timeout:
    case ErrorCode::fenced:
    case ErrorCode::halted:
    case ErrorCode::corrupt:
    case ErrorCode::io_error:
      return true;
    default:
      return false;
  }
}

tl::unexpected<Error> make_system_error(std::string_view operation, std::string_view subject) {
  const int number = errno;
  ErrorCode code = ErrorCode::io_error;
  if (number == ENOSPC || number == EDQUOT) code = ErrorCode::buffer_full;
  if (number == ENOENT) code = ErrorCode::not_found;
  return make_error(code, "{} {}: {}", operation, subject, std::generic_category().message(number));
}

void abort_on_invariant(const char* condition, const char* file, int line) {
  spdlog::critical("invariant violated at {}:{}: {}", file, line, condition);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace fta
