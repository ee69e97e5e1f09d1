#include "common/base64.h"

#include <openssl/evp.h>

namespace fta {
namespace {

// Returns the length of the output, or -1.
int convert_block(decltype(EVP_EncodeBlock) convert, std::string_view input, std::string& output) {
  return convert(reinterpret_cast<unsigned char*>(output.data()), reinterpret_cast<const unsigned char*>(input.data()),
                 static_cast<int>(input.size()));
}

}  // namespace

std::string encode_base64(std::string_view bytes) {
  std::string text(2 * bytes.size() + 4, '\0');
  text.resize(convert_block(EVP_EncodeBlock, bytes, text));
  return text;
}

Result<std::string> decode_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int length = text.empty() ? 0 : convert_block(EVP_DecodeBlock, text, bytes);
  // OpenSSL decodes each padding character to a NUL byte.
  const int padding_length = text.ends_with("==") ? 2 : static_cast<int>(text.ends_with('='));
  if (length < padding_length) return make_error(ErrorCode::invalid_argument, "invalid base64");
  bytes.resize(length - padding_length);
  return bytes;
}

}  // namespace fta
