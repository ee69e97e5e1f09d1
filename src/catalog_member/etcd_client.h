// Calls to one etcd member through its JSON gateway.
#pragma once

#include "catalog_member/members.h"

namespace fta::catalog_member {

struct EtcdEntry {
  std::string value;
  int64_t revision = 0;  // Of its last change; 0 if the key is absent.
};

// Thread-safe. Keys are relative to Patroni's prefix, and reads are linearizable.
class EtcdClient {
 public:
  static constexpr const char* kScope = "fta";

  EtcdClient(const Members& members, const NodeConfig& node);

  // Authenticates on demand.
  Result<json::value> call(const std::string& path, const json::value& request);

  // Succeeds once the password is required, whoever enabled that.
  Status enable_authentication();

  // Reads the current value, or the one as of `revision`.
  Result<EtcdEntry> get(const std::string& key, int64_t revision = 0);

  // Sets `key` to `value`, or deletes it, if each key in `expected_revisions` has that revision. Returns whether it
  // did.
  Result<bool> compare_and_set(const std::map<std::string, int64_t>& expected_revisions, const std::string& key,
                               const std::optional<std::string>& value);

 private:
  Result<json::value> send(const std::string& path, const json::value& request, const std::string& token = {}) const;
  Result<std::string> fetch_token();

  const Members& members_;
  const std::string url_;
  std::mutex mutex_;
  std::string token_;
};

}  // namespace fta::catalog_member
