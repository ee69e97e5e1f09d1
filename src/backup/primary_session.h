// A backup node's queries to the primary of one term.
#pragma once

#include "backup/base_range.h"
#include "backup/primary_watcher.h"
#include "catalog/connection.h"

namespace fta::backup {

struct ServerPositions {
  int64_t flushed_lsn = 0;
  int64_t own_lsn = 0;  // What this backup node's stream has flushed, or 0.
  FTA_FIELDS(ServerPositions, flushed_lsn, own_lsn)
};

// Reconnects after a failure, but only to the same run of the same server. A wait ends when a higher term appears.
class PrimarySession {
 public:
  PrimarySession(const ClusterConfig& config, const NodeConfig& backup_node, const catalog_member::Members& members,
                 const PrimaryWatcher& watcher, Primary primary);

  const Primary& get_primary() const { return primary_; }
  // True once the server is known to have restarted. Every call fails from then on.
  bool has_ended() const { return has_ended_; }

  Status connect();

  // Tells the catalog whether answers must wait for a backup node on this one's account. It is a quorum commit, so its
  // success also proves that every later term has all WAL that this primary wrote before the call.
  Status record_base_backup(bool has_base);
  // Precondition: the node's slot streams into a chain with a base backup. See release_former_backup_nodes in SQL.
  Status release_former_nodes();

  Result<TimelineHistory> read_history();
  Result<std::string> read_segment_head(const Segment& segment);
  // Returns the SHA-256 of the first `byte_count` bytes as hexadecimal digits.
  Result<std::string> hash_segment_head(const Segment& segment, int64_t byte_count);
  Result<ServerPositions> read_positions();
  // Returns the most that another backup node that counts has confirmed, or 0.
  Result<int64_t> read_peer_lsn();

  // A stream confirms commits only through the node's replication slot. Either call ends a stream that uses it.
  Status create_slot();
  Status drop_slot();

 private:
  catalog::AbandonCheck make_abandon_check() const;
  Result<std::string> run_query(const std::string& sql, const std::string& parameter);
  // For the catalog's functions. The superuser must not run them, because their owner can replace them.
  Result<std::string> run_client_query(const std::string& sql, const std::vector<const char*>& parameters);
  Status release_slot();

  const ClusterConfig& config_;
  const NodeConfig& backup_node_;
  const catalog_member::Members& members_;
  const PrimaryWatcher& watcher_;
  const Primary primary_;
  const std::string slot_name_;
  std::unique_ptr<catalog::Connection> connection_;
  std::unique_ptr<catalog::Connection> client_connection_;
  std::string server_start_time_;
  bool has_ended_ = false;
};

}  // namespace fta::backup
