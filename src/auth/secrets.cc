#include "auth/secrets.h"

#include "auth/signing_keys.h"
#include "common/file.h"
#include "common/json.h"
#include "common/random.h"

namespace fta::auth {

constexpr const char* kSecretsFile = "secrets.json";

Status create_secrets(const std::filesystem::path& directory) {
  FTA_TRY(auth::create_signing_key(directory));
  if (const auto existing = read_file(directory / kSecretsFile);
      existing || existing.error().code != ErrorCode::not_found) {
    return existing.map([](const std::string&) {});
  }
  Secrets secrets;
  visit_fields(secrets, []<class Field>(const char*, Field& field) {
    if constexpr (std::is_same_v<Field, std::string>) field = generate_random_id();
  });
  return replace_file(directory / kSecretsFile, format_json(secrets) + "\n");
}

Result<Secrets> read_secrets(const std::filesystem::path& directory) {
  auto secrets = read_file(directory / kSecretsFile).and_then(parse_json<Secrets>);
  if (secrets) return secrets;
  return make_error(secrets.error().code, "cannot read the secrets in {} (see `fta cluster create-secrets`): {}",
                    directory.string(), secrets.error().message);
}

}  // namespace fta::auth
