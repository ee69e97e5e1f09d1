// Replaces certificates and keys while the nodes of this machine run. See docs/security.md.
#pragma once

#include "launcher/host.h"

namespace fta::launcher {

// Checks the TLS files, and copies them to the running catalog members, which cannot read files that belong to root.
Status copy_member_certificates(Host& host);
// The same for a caller that does not hold the directory's lock.
Status reload_certificates(const std::filesystem::path& directory);

// Returns TokenClaims::revocation_version for a new token of `subject`. If the catalog does not answer, it prints a
// warning and uses the version that the nodes in `directory` have stored.
std::optional<int64_t> find_revocation_version(const std::filesystem::path& directory, const ClusterConfig& config,
                                               const std::string& subject);

// Replaces an admin token that Host::create has just issued, if the catalog reports an earlier revocation of its
// subject. Does not save the status.
Status update_new_admin_token(Host& host);

// Replaces the token in cluster.json with one from the active key.
Status renew_admin_token(const std::filesystem::path& directory);

// The steps of a key rotation; see auth/signing_keys.h. Each returns once the nodes have had time to reload the file.
Result<std::string> add_signing_key(const std::filesystem::path& directory);  // Returns its id.
Status activate_signing_key(const std::filesystem::path& directory, const std::string& key_id);
Status retire_signing_key(const std::filesystem::path& directory, const std::string& key_id);

}  // namespace fta::launcher
