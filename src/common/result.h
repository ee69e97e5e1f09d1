// Errors as values, and invariants that are checked in release builds too.
#pragma once

#include <fmt/format.h>

#include <boost/describe/enum.hpp>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace fta {

// The enumerator names are stable: SQL functions return them, and they form the `type` of an HTTP error.
BOOST_DEFINE_ENUM_CLASS(ErrorCode, invalid_argument, unauthenticated, permission_denied, not_found, already_exists,
                        precondition_failed, not_a_directory, is_a_directory, directory_not_empty, parent_missing,
                        protected_directory, too_large, digest_mismatch, buffer_full, too_few_nodes, not_on_disk,
                        unavailable, timeout, fenced, halted, corrupt, io_error, end_of_tape, cancelled, internal)

struct Error {
  ErrorCode code = ErrorCode::internal;
  std::string message;

  // True if the same request can succeed later without a change by the caller.
  bool is_retryable() const;
};

template <class T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

template <class... Arguments>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Describes errno after `operation` failed on `subject`. ENOSPC and EDQUOT are buffer_full, ENOENT is not_found.
tl::unexpected<Error> make_system_error(std::string_view operation, std::string_view subject);

[[noreturn]] void abort_on_invariant(const char* condition, const char* file, int line);

template <class T>
T take_value(Result<T>& result) {
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace fta

// Evaluates to the value of a Result, or returns its error from the enclosing function.
#define FTA_TRY(...)                                                                      \
  ({                                                                                      \
    auto fta_try_result = (__VA_ARGS__);                                                  \
    if (!fta_try_result) return ::tl::make_unexpected(std::move(fta_try_result).error()); \
    ::fta::take_value(fta_try_result);                                                    \
  })

#define FTA_CHECK(condition) ((condition) ? void() : ::fta::abort_on_invariant(#condition, __FILE__, __LINE__))
