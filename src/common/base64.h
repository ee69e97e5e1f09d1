// Base64 with the standard alphabet and padding (RFC 4648, section 4).
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace fta {

// Errors: invalid_argument.
Result<std::string> decode_base64(std::string_view text);

}  // namespace fta
