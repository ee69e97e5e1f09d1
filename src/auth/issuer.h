// An outside token issuer and its rotating keys. Internal to this module.
#pragma once

#include <map>
#include <mutex>

#include "auth/crypto.h"

namespace fta::auth {

// One element of the array in token_issuers_file.
struct IssuerConfig {
  std::string issuer;
  std::vector<std::string> audiences;
  std::string jwks;     // An https URL or a file name.
  std::string ca_file;  // Verifies the URL's server. Empty for the system's authorities.
  std::string base_directory = "/";
  bool allow_admin = false;
  double key_refresh_s = 300;
  double key_lifetime_s = 2 * 86400;  // The WLCG profile's recommendation.
  FTA_FIELDS(IssuerConfig, issuer, audiences, jwks, ca_file, base_directory, allow_admin, key_refresh_s, key_lifetime_s)
};

Result<std::vector<IssuerConfig>> load_issuer_configs(const std::string& path);

// Thread-safe.
class Issuer {
 public:
  explicit Issuer(IssuerConfig config) : config_(std::move(config)) {}

  const IssuerConfig& get_config() const { return config_; }

  // Reloads the key set every key_refresh_s, and sooner (at a limited rate) for an unknown `key_id`. The previous keys
  // stay in use while reloading fails, for key_lifetime_s.
  Result<PublicKey> find_key(const std::string& key_id);

 private:
  using Keys = std::map<std::string, PublicKey>;
  Result<Keys> load_keys() const;

  const IssuerConfig config_;
  std::mutex reload_mutex_;  // Acquired before mutex_.
  std::mutex mutex_;
  Keys keys_;
  double keys_expiry_s_ = 0;
  bool has_reload_failed_ = false;
  std::optional<double> reload_time_s_;
};

}  // namespace fta::auth
