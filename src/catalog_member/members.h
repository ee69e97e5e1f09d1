// The catalog members of a cluster, and the calls to their supervisors.
#pragma once

#include <future>

#include "auth/secrets.h"
#include "catalog_member/verification_state.h"
#include "common/config.h"
#include "http/client.h"

namespace fta::catalog_member {

// Of a call to a supervisor. An unresponsive member delays each step of a failover by this much.
constexpr double kCallTimeoutS = 0.7;

constexpr const char* kBackupSlotPrefix = "fta_backup_";  // The SQL function wait_for_backup classifies slots by it.

// Returns the replication slot of a backup node, or the one that Patroni keeps for a catalog member. It needs no
// escaping.
std::string get_slot_name(const NodeConfig& node);

struct EtcdState {
  std::string nonce;                                   // Identifies one attempt to enter an etcd cluster.
  std::string token;                                   // Identifies its etcd cluster; empty while it has none.
  std::map<std::string, std::string> initial_members;  // The nonces of that cluster's first members, by name.
  bool has_quorum = false;
  FTA_FIELDS(EtcdState, nonce, token, initial_members, has_quorum)
};

// A supervisor's answer to /state, which comes from its memory.
struct MemberState {
  EtcdState etcd;
  bool is_primary = false;
  bool is_protected = false;  // It is the primary, and has named the synchronous standby that it needs.
  bool is_current = false;    // It is the primary, or has caught up and is on the primary's timeline.
  int failure_count = 0;      // Starts in which a program failed, since it was last current.
  int stall_count = 0;        // Since it was last in its expected state.
  std::string message;        // The last failure, or the reason why it does not lead.
  VerificationState verification;
  FTA_FIELDS(MemberState, etcd, verification, is_primary, is_protected, is_current, failure_count, stall_count, message)
};

// True if member `name` is verified, and is not a fresh clone that a third member is about to confirm.
bool has_finished_verification(const std::string& name, const std::map<std::string, MemberState>& states);

// Thread-safe.
class Members {
 public:
  Members(const ClusterConfig& config, auth::Secrets secrets);

  const Settings& get_settings() const { return settings_; }
  const auth::Secrets& get_secrets() const { return secrets_; }
  const std::vector<NodeConfig>& get_nodes() const { return nodes_; }
  const std::vector<NodeConfig>& get_backup_nodes() const { return backup_nodes_; }
  const http::Client& get_client() const { return client_; }
  bool has_tls() const { return !settings_.tls_certificate_file.empty(); }
  bool is_majority(size_t count) const { return count > nodes_.size() / 2; }

  // Returns nullptr for an unknown name.
  const NodeConfig* find_node(std::string_view name) const;
  std::string get_url(const NodeConfig& node, MemberPortOffset offset) const;
  std::string get_listen_url(const NodeConfig& node, MemberPortOffset offset) const;

  template <class Output>
  Result<Output> call(const NodeConfig& node, const std::string& path, const json::value& body = {}) const {
    return client_.send_json<Output>(
        {.method = "POST",
         .url = get_url(node, kSupervisorPort) + path,
         .headers = {{"Authorization", "Bearer " + secrets_.supervisor_token}, {"Idempotency-Key", "repeatable"}}},
        body);
  }

  // Calls all supervisors in parallel. Returns the outputs of those that answered in time, by name.
  template <class Output>
  std::map<std::string, Output> call_all(const std::string& path, const json::value& body = {}) const {
    std::map<std::string, std::future<Result<Output>>> calls;
    for (const NodeConfig& node : nodes_) {
      calls[node.name] = std::async(std::launch::async, [&] { return call<Output>(node, path, body); });
    }
    std::map<std::string, Output> outputs;
    for (auto& [name, pending_call] : calls) {
      if (auto output = pending_call.get()) outputs.emplace(name, std::move(*output));
    }
    return outputs;
  }

  std::map<std::string, MemberState> get_states() const { return call_all<MemberState>("/state"); }

 private:
  Settings settings_;
  auth::Secrets secrets_;
  std::vector<NodeConfig> nodes_;
  std::vector<NodeConfig> backup_nodes_;
  http::Client client_;
};

}  // namespace fta::catalog_member
