// Replaces certificates and keys while the nodes of this machine run. See docs/security.md.
#pragma once

#include "launcher/host.h"

namespace fta::launcher {

// Checks the TLS files, and copies them to the running catalog members, which cannot read files that belong to root.
Status copy_member_certificates(Host& host);
// The same for a caller that does not hold the directory's lock.
Status reload_certificates(const std::filesystem::path& directory);

// Returns TokenClaims::revocation_version for a new token of `subject`, or nothing if the catalog does not answer.
std::optional<int64_t> fetch_revocation_version(const ClusterConfig& config, const std::string& subject);

// Replaces the token in cluster.json with one from the active key.
Status renew_admin_token(const std::filesystem::path& directory);

// The steps of a key rotation; see auth/signing_keys.h. Each returns once the nodes have had time to reload the file.
Result<std::string> add_signing_key(const std::filesystem::path& directory);  // Returns its id.
Status activate_signing_key(const std::filesystem::path& directory, const std::string& key_id);
Status retire_signing_key(const std::filesystem::path& directory, const std::string& key_id);

}  // namespace fta::launcher
