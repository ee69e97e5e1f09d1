#include "common/base64.h"

#include <openssl/evp.h>

namespace fta {

Result<std::string> decode_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int length = text.empty() ? 0
                                  : EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                                    reinterpret_cast<const unsigned char*>(text.data()),
                                                    static_cast<int>(text.size()));
  // OpenSSL decodes each padding character to a NUL byte.
  const int padding_length = text.ends_with("==") ? 2 : static_cast<int>(text.ends_with('='));
  if (length < padding_length) return make_error(ErrorCode::invalid_argument, "invalid base64");
  bytes.resize(length - padding_length);
  return bytes;
}

}  // namespace fta
