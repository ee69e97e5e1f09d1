// Keeps a node's signing keys, its own token and its copy of the revocations current.
#pragma once

#include "auth/token_authority.h"
#include "catalog/membership.h"
#include "http/client.h"

namespace fta::node {

// Each method belongs to one thread at a time, and does no I/O beyond one stat(2) unless something has changed.
class Credentials {
 public:
  Credentials(std::string node_name, auth::TokenAuthority& tokens, http::Client& client)
      : node_name_(std::move(node_name)), tokens_(tokens), client_(client) {}

  // Reloads the key file, and gives the client an fta.internal token from the active key.
  Status refresh_keys();
  // Takes the catalog's clock from the last heartbeat, and loads the list if that announced another version. Fails with
  // `unavailable` before the first one.
  Status refresh_revocations(catalog::Membership& membership);

 private:
  const std::string node_name_;
  auth::TokenAuthority& tokens_;
  http::Client& client_;
  std::string active_key_id_;
  int64_t revocations_version_ = 0;
};

}  // namespace fta::node
