// The keys of the cluster's own issuer. signing_key.pem holds one, or several during a rotation. The first one is
// active: it signs. All of them verify.
#pragma once

#include <filesystem>
#include <vector>

#include "auth/crypto.h"

namespace fta::auth {

inline constexpr const char* kSigningKeyFile = "signing_key.pem";

struct SigningKey {
  std::string id;  // Derived from the public key.
  std::string private_key;
  PublicKey public_key;
  std::string url_key;  // For the HMAC of signed URLs.
};

Result<SigningKey> parse_signing_key(std::string private_key);

// Returns at least one key.
Result<std::vector<SigningKey>> read_signing_keys(const std::filesystem::path& secrets_directory);
Status write_signing_keys(const std::filesystem::path& secrets_directory, const std::vector<SigningKey>& keys);

// Creates `secrets_directory` (mode 0700) and the first key in it, unless the key file exists.
Status create_signing_key(const std::filesystem::path& secrets_directory);

}  // namespace fta::auth
