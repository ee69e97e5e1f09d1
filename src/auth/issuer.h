// An outside token issuer and its rotating keys. Internal to this module.
#pragma once

#include <atomic>
#include <cmath>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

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

  // Starts a thread that loads the key set now and every key_refresh_s, or sooner after a failure. Does not wait.
  void start_reloads();

  // Starts that thread if necessary, and requests a reload (at a limited rate) for an unknown `key_id`. The previous
  // keys stay in use while reloading is slow or fails, for key_lifetime_s.
  Result<PublicKey> find_key(const std::string& key_id);

  // Returns the Unix time of the key server, from the Date of its last answer, or -infinity if there was none. Waits
  // up to 3 s for the first load.
  double estimate_server_time_s();

  // Describes the failure of the last reload.
  std::optional<std::string> get_alarm() const;

 private:
  using Keys = std::map<std::string, PublicKey>;
  Result<Keys> load_keys(const std::stop_token& stop);
  void run_reloads(const std::stop_token& stop);
  void wait_for_reload(std::unique_lock<std::mutex>& lock, double min_start_s, double timeout_s);

  const IssuerConfig config_;
  std::atomic<double> server_clock_offset_s_ = -HUGE_VAL;  // Relative to get_monotonic_s().
  mutable std::mutex mutex_;
  std::condition_variable_any state_changed_;
  Keys keys_;
  double keys_expiry_s_ = 0;
  std::optional<std::string> reload_error_;
  double finished_reload_start_s_ = -HUGE_VAL;
  std::optional<double> pending_reload_start_s_;  // Setting it requests a reload.
  std::jthread reloader_;
};

}  // namespace fta::auth
