// A catalog member's PostgreSQL server, up to the point where Patroni takes it over.
#pragma once

#include "catalog/connection.h"
#include "catalog_member/member_directory.h"
#include "catalog_member/members.h"
#include "catalog_member/promotion.h"

namespace fta::catalog_member {

constexpr double kQueryTimeoutS = 2;

// Returns libpq's keywords for the superuser on `node`, without a database.
std::map<std::string, std::string> make_superuser_parameters(const Members& members, const NodeConfig& node);

// The connection accepts both SQL and replication commands.
Result<std::unique_ptr<catalog::Connection>> connect_as_superuser(const Members& members, const NodeConfig& node,
                                                                  double timeout_s = kQueryTimeoutS);

// Asks the server of any member.
Result<WalState> query_wal_state(const Members& members, const NodeConfig& node, double timeout_s = kQueryTimeoutS);

// Returns the server's parameters, by name.
std::map<std::string, std::string> make_server_parameters(const Members& members);

// Only the thread that supervises the children may call the functions that start a program.
class Postgresql {
 public:
  static constexpr const char* kDataDirectory = "postgresql";
  // Exists while a clone, a rewind or a removal changes the data directory.
  static constexpr const char* kChangeMarker = "postgresql.changing";

  Postgresql(const Members& members, const NodeConfig& node, const MemberDirectory& directory)
      : members_(members), node_(node), directory_(directory) {}

  // Thread-safe.
  bool is_empty() const;
  // Thread-safe. Patroni creates the standbys' slots too, but only 2 s after a promotion, and until then nothing
  // commits.
  Status create_replication_slots() const;
  // Thread-safe. Streams from another standby, until `target` has arrived.
  Status receive_wal(const NodeConfig& peer, const WalPosition& target) const;

  Status check_version() const;

  // Creates the database. The data directory appears atomically.
  Status initialize_data_directory() const;
  Status discard_data() const;

  // Starts the server as a standby with no upstream, unless it has no usable data. A crashed primary thus recovers
  // without writing WAL, which on an old disk would fork its timeline. No process of the previous server may be left.
  Status start(int log_descriptor);
  // Returns when Patroni can take over: the server accepts connections, or is stopped because it needs more WAL.
  // `check_progress` is called during a long crash recovery, and its error ends the wait.
  Status wait_for_recovery(const std::stop_token& stop, const std::function<Status()>& check_progress) const;
  // Shuts down cleanly if that is quick.
  void stop() const;

  // Returns the value that pg_controldata prints after `label`.
  Result<std::string> read_control_value(const std::string& label) const;
  // True if the data is a copy that has not yet replayed enough WAL to be consistent.
  bool needs_more_wal() const;

  // Thread-safe. Reads the WAL files; returns nothing if that fails.
  std::optional<WalPosition> find_wal_end() const;

 private:
  std::string get_program(std::string_view name) const;
  static std::string make_data_path(std::string_view name) { return fmt::format("{}/{}", kDataDirectory, name); }
  Status write_standby_configuration() const;

  const Members& members_;
  const NodeConfig& node_;
  const MemberDirectory& directory_;
  pid_t pid_ = 0;
};

}  // namespace fta::catalog_member
