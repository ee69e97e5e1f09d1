// The catalog members of a cluster, and the calls to their supervisors.
#pragma once

#include <future>
#include <list>
#include <mutex>

#include "auth/secrets.h"
#include "catalog_member/verification_state.h"
#include "common/config.h"
#include "http/client.h"

namespace fta::catalog_member {

// Of a call to a supervisor.
constexpr double kCallTimeoutS = 0.7;

constexpr const char* kBackupSlotPrefix = "fta_backup_";  // SQL get_backup_position classifies slots by it.

// Returns the replication slot of a backup node or a catalog member. It needs no escaping.
std::string get_slot_name(const NodeConfig& node);

// A supervisor's answer to /state, which comes from its memory.
struct MemberState {
  VerificationState verification;
  int64_t term = 0;
  std::vector<std::string> member_names;  // The voting members.
  std::vector<NodeConfig> members;        // Their addresses, and those of members that are about to join.
  bool is_primary = false;                // It is the primary of `term`, and has recently committed on a quorum.
  bool is_current = false;                // It is the primary, or has caught up and follows it.
  int failure_count = 0;                  // Failed attempts to create or start a database that has never run.
  int stall_count = 0;                    // Since it last fulfilled an order of the election.
  int client_count = 0;                   // Of its catalog server.
  std::string message;                    // The last failure, or the reason why there is no primary.
  bool needs_existing_catalog = false;    // All members are empty, and may not create a catalog.
  FTA_FIELDS(MemberState, verification, term, member_names, members, is_primary, is_current, failure_count, stall_count,
             client_count, message, needs_existing_catalog)
};

// True if member `name` is verified, and is not a fresh clone that a third member is about to confirm.
bool has_finished_verification(const std::string& name, const std::map<std::string, MemberState>& states);

// Thread-safe.
class Members {
 public:
  Members(const ClusterConfig& config, auth::Secrets secrets);

  const Settings& get_settings() const { return settings_; }
  const auth::Secrets& get_secrets() const { return secrets_; }
  std::vector<NodeConfig> get_nodes() const;
  std::vector<std::string> get_sorted_names() const;
  // For a supervisor, which learns the current members from the election.
  void set_nodes(std::vector<NodeConfig> nodes);
  const std::vector<NodeConfig>& get_backup_nodes() const { return backup_nodes_; }
  const http::Client& get_client() const { return client_; }
  bool has_tls() const { return !settings_.tls_certificate_file.empty(); }

  // Returns nullptr for an unknown name. The result stays valid after set_nodes.
  const NodeConfig* find_node(std::string_view name) const;
  std::string get_url(const NodeConfig& node, MemberPortOffset offset) const;

  http::ClientRequest make_request(const NodeConfig& node, const std::string& path) const;

  template <class Output>
  Result<Output> call(const NodeConfig& node, const std::string& path, const json::value& body = {}) const {
    return client_.send_json<Output>(make_request(node, path), body);
  }

  // Calls all supervisors in parallel. Returns the outputs of those that answered in time, by name.
  template <class Output>
  std::map<std::string, Output> call_all(const std::string& path, const json::value& body = {}) const {
    std::map<std::string, std::future<Result<Output>>> calls;
    for (const NodeConfig& node : get_nodes()) {
      calls[node.name] = std::async(std::launch::async, [&, node] { return call<Output>(node, path, body); });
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
  mutable std::mutex mutex_;
  std::list<std::vector<NodeConfig>> node_lists_;  // Every distinct list so far, with the current one first.
  std::vector<NodeConfig> backup_nodes_;
  http::Client client_;
};

}  // namespace fta::catalog_member
