#include "auth/signing_keys.h"

#include "common/file.h"

namespace fta::auth {

Result<SigningKey> parse_signing_key(std::string private_key) {
  constexpr size_t kIdLength = 12;
  const PublicKey public_key = FTA_TRY(derive_public_key(private_key));
  std::string url_key = compute_hmac(private_key, "signed URLs");
  return SigningKey{compute_hmac("key id", public_key.pem).substr(0, kIdLength), std::move(private_key), public_key,
                    std::move(url_key)};
}

Result<std::vector<SigningKey>> read_signing_keys(const std::filesystem::path& secrets_directory) {
  constexpr std::string_view kLabelEnd = "PRIVATE KEY-----";  // Ends both the first and the last line of a key.
  const std::filesystem::path path = secrets_directory / kSigningKeyFile;
  std::string text = FTA_TRY(read_file(path));
  std::erase(text, '\r');  // SigningKey::url_key must not depend on how the file was copied.
  std::vector<SigningKey> keys;
  for (size_t offset = text.find(kLabelEnd); offset != text.npos; offset = text.find(kLabelEnd, offset)) {
    const size_t start_offset = text.rfind("-----BEGIN", offset);
    offset = text.find(kLabelEnd, offset + 1);
    if (start_offset == text.npos || offset == text.npos) {
      return make_error(ErrorCode::invalid_argument, "{} has an incomplete key", path.string());
    }
    offset += kLabelEnd.size();
    keys.push_back(FTA_TRY(parse_signing_key(text.substr(start_offset, offset - start_offset) + "\n")));
  }
  if (keys.empty()) return make_error(ErrorCode::invalid_argument, "{} has no PEM private key", path.string());
  return keys;
}

Status write_signing_keys(const std::filesystem::path& secrets_directory, const std::vector<SigningKey>& keys) {
  std::string text;
  for (const SigningKey& key : keys) text += key.private_key;
  return replace_file(secrets_directory / kSigningKeyFile, text);
}

Status create_signing_key(const std::filesystem::path& secrets_directory) {
  FTA_TRY(create_synced_directories(secrets_directory));
  const std::filesystem::path path = secrets_directory / kSigningKeyFile;
  if (const auto key = read_file(path); key || key.error().code != ErrorCode::not_found) {
    return key.map([](const std::string&) {});
  }
  std::error_code error;
  std::filesystem::permissions(secrets_directory, std::filesystem::perms::owner_all, error);
  if (error) return make_error(ErrorCode::io_error, "chmod {}: {}", secrets_directory.string(), error.message());
  return replace_file(path, generate_private_key());
}

}  // namespace fta::auth
