// Keeps a node's signing keys, its own token and its copy of the revocations current.
#pragma once

#include <cmath>

#include "auth/token_authority.h"
#include "catalog/membership.h"
#include "http/client.h"
#include "node/restriction_records.h"

namespace fta::node {

// No method does I/O beyond one stat(2) unless something has changed.
class Credentials {
 public:
  Credentials(std::string node_name, const Settings& settings, auth::TokenAuthority& tokens, http::Client& client)
      : node_name_(std::move(node_name)), settings_(settings), tokens_(tokens), client_(client) {}

  // Reloads the key file, and gives the client an fta.internal token from the active key. For one thread.
  Status refresh_keys();
  // Returns once the list has every revocation that is older than `max_age_s` or that a heartbeat has announced, or
  // fails after catalog_wait_s. Also takes the catalog's clock from the last heartbeat. Thread-safe.
  Status refresh_revocations(catalog::Membership& membership, double max_age_s = HUGE_VAL);
  // See auth/stored_revocation_version.h. For one thread.
  Status store_revocation_version(const std::filesystem::path& cluster_directory);
  // Stores the list, if it has changed, as a RestrictionRecord. For one thread.
  Status store_revocations(const std::filesystem::path& cluster_directory);
  // Loads and stores the protected directories and the disabled tapes likewise. For one thread.
  Status store_restricted_names(catalog::Membership& membership, const std::filesystem::path& cluster_directory);

 private:
  const std::string node_name_;
  const Settings& settings_;
  auth::TokenAuthority& tokens_;
  http::Client& client_;
  std::string active_key_id_;
  std::timed_mutex load_mutex_;
  std::atomic<int64_t> revocations_version_ = 0;
  std::atomic<int64_t> max_listed_version_ = 0;
  int64_t stored_version_ = 0;
  int64_t restricted_names_version_ = 0;  // The revocations_version of the stored ones.
  std::mutex record_mutex_;
  std::shared_ptr<const RestrictionRecord> loaded_record_;  // Null while the list has always been empty.
  std::shared_ptr<const RestrictionRecord> stored_record_;
  std::atomic<double> load_started_at_s_ = -HUGE_VAL;  // Of the last successful load.
};

}  // namespace fta::node
