// Keys and signatures, through OpenSSL and libjwt. Keys are PEM text.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

#include "common/json.h"

namespace fta::auth {

struct PublicKey {
  std::string algorithm;  // ES256 or RS256.
  std::string pem;
  std::shared_ptr<EVP_PKEY> parsed;  // Parsing `pem` takes several times as long as a verification.
};

// The members of a JSON Web Key (RFC 7517) that verification needs.
struct JsonWebKey {
  std::string kid, kty, use, alg, n, e, crv, x, y;
  FTA_FIELDS(JsonWebKey, kid, kty, use, alg, n, e, crv, x, y)
};

// Returns a new P-256 key.
std::string generate_private_key();
Result<PublicKey> derive_public_key(const std::string& private_key);
// Accepts P-256 keys, and RSA keys of at least 2048 bits.
Result<PublicKey> convert_json_web_key(const JsonWebKey& key);

// `algorithm` is ES256 or RS256, and must match the key.
Result<std::string> sign_jwt(const json::value& claims, const std::string& private_key, const std::string& key_id,
                             const char* algorithm = "ES256");
bool has_valid_signature(const std::string& token, const PublicKey& key);

// Returns HMAC-SHA-256 as hexadecimal digits.
std::string compute_hmac(std::string_view key, std::string_view message);
bool equals_in_constant_time(std::string_view left, std::string_view right);

// Decodes unpadded base64url.
Result<std::string> decode_base64url(std::string_view text);

}  // namespace fta::auth
