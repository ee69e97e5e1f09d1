// A catalog member's PostgreSQL server: its directory, its configuration and its processes.
#pragma once

#include "catalog/connection.h"
#include "catalog_member/election_types.h"
#include "catalog_member/member_directory.h"
#include "catalog_member/members.h"
#include "page_guard/page_guard.h"

namespace fta::catalog_member {

constexpr double kQueryTimeoutS = 2;

// Returns libpq's keywords for the superuser on `node`, without a database.
std::map<std::string, std::string> make_superuser_parameters(const Members& members, const NodeConfig& node);

// The connection accepts both SQL and replication commands.
Result<std::unique_ptr<catalog::Connection>> connect_as_superuser(const Members& members, const NodeConfig& node,
                                                                  double timeout_s = kQueryTimeoutS);

// What a running server reports.
struct WalState {
  bool is_primary = false;
  bool is_detached = false;  // It has no WAL receiver, and its replay sleeps for lack of WAL.
  int64_t timeline = 0;
  int64_t lsn = 0;  // Flushed by a primary; replayed by a standby.
  int64_t received_lsn = 0;
  int startup_pid = 0;
  std::string standby_names;
  FTA_FIELDS(WalState, is_primary, is_detached, lsn, received_lsn, startup_pid, standby_names)
};

// Must be used by one thread, with which its children end.
class Postgresql {
 public:
  static constexpr const char* kDataDirectory = "postgresql";
  // Exists while a clone, a rewind or a removal changes the data directory.
  static constexpr const char* kChangeMarker = "postgresql.changing";
  // Holds the previous copy during a clone or a rewind, if the other members need it (rule 11).
  static constexpr const char* kFallbackDirectory = "postgresql.fallback";

  // Runs a program to its end.
  using ProgramRunner = std::function<Status(const std::vector<std::string>& arguments)>;

  Postgresql(const Members& members, const NodeConfig& node, const MemberDirectory& directory, int log_descriptor)
      : members_(members), node_(node), directory_(directory), log_descriptor_(log_descriptor) {}

  Status check_version() const;
  // Writes the password for replication, and removes the files of Patroni and etcd, which release 0.1.0 ran.
  Status prepare_directory() const;

  // The data directory.
  bool is_empty() const;
  // True if the data is a copy that has not yet replayed enough WAL to be consistent.
  bool needs_more_wal() const;
  std::string get_data_path() const { return directory_.get_path(kDataDirectory); }
  std::string get_wal_path() const { return directory_.get_path(make_data_path("pg_wal")); }
  std::string get_slot_name() const { return catalog_member::get_slot_name(node_); }
  Result<std::string> get_system_id();
  // Returns the value that pg_controldata prints after `label`.
  Result<std::string> read_control_value(const std::string& label) const;
  // Creates the database. The data directory appears atomically.
  Status initialize_data_directory();
  Status discard_data();
  // Between these two the member is empty, also after a crash: an unfinished clone or rewind can look valid.
  Status begin_change();
  Status end_change() const;
  // From when a copy is given up until the next one opens, its position bounds the commits that the member has
  // confirmed.
  Status save_abandoned_position(const WalPosition& position) const;
  WalPosition read_abandoned_position() const;
  // These three need a server that is not running.
  Status save_fallback_copy(const ProgramRunner& run_program) const;
  bool needs_fallback_copy() const;
  Status restore_fallback_copy();
  Status remove_fallback_copy() const;
  // Removes the abandoned position and the fallback copy.
  Status forget_previous_copy() const;
  // True if it has no copy, and was not replacing one.
  bool is_new() const {
    return is_empty() && !directory_.contains(kChangeMarker) && !directory_.contains(kFallbackDirectory);
  }
  std::vector<std::string> make_clone_command(const NodeConfig& source) const;
  // Precondition: the server has shut down cleanly with its last record on `timeline`, and a change has begun.
  // Its WAL is the source's up to `fork`.
  Status rewind_data(const NodeConfig& source, int64_t timeline, const WalPosition& fork,
                     const ProgramRunner& run_program) const;

  // Starts the server as a standby that confirms no commit. A crashed primary thus recovers without writing WAL, which
  // on an old disk would fork its timeline. Precondition: kill_server has succeeded.
  Status start_server(const NodeConfig* upstream = nullptr);
  bool is_started() const;
  // Kills all child processes.
  Status kill_server();
  void request_shutdown() const;
  // Shuts down cleanly if that is quick.
  void shut_down() const;

  Result<WalState> query_wal_state(const catalog::AbandonCheck& should_abandon);
  // The server confirms no commit after the result, even if this fails. kill_server must follow.
  Result<WalState> query_final_wal_state();
  // With `term`, the standby confirms the commits of that term.
  Status set_upstream(const NodeConfig& upstream, std::optional<int64_t> term);
  Status clear_upstream() { return set_role_parameters({}); }
  // After this, replay reads the configuration before it next wakes. The postmaster would forward the signal only
  // later. Precondition: query_wal_state has succeeded.
  Status signal_startup_process() const;
  // Ends the running queries if one of them holds up replay.
  Status unblock_replay();
  // Makes commits wait for a majority of `member_names` in `term`.
  Status set_standbys(const std::vector<std::string>& member_names, int64_t term);
  // As of the last query_wal_state.
  bool has_applied_standbys() const { return last_state_.standby_names == standby_names_; }
  Status drop_unused_slots(const std::vector<std::string>& member_names);
  Status request_promotion();
  // True from request_promotion until the server is killed.
  bool is_promoted() const { return is_promoted_; }

 private:
  std::string get_program(std::string_view name) const;
  static std::string make_data_path(std::string_view name) { return fmt::format("{}/{}", kDataDirectory, name); }
  std::string make_peer_connection_string(const NodeConfig& peer, const std::string& application_name) const;
  Status write_configuration() const;
  Status set_role_parameters(std::map<std::string, std::string> parameters);
  Result<std::string> execute_sql(const std::string& sql, const catalog::AbandonCheck& should_abandon,
                                  int column_index = 0);

  const Members& members_;
  const NodeConfig& node_;
  const MemberDirectory& directory_;
  const int log_descriptor_;
  std::unique_ptr<page_guard::PageGuard> page_guard_;
  bool is_copy_guarded_ = false;  // page_guard_ describes the current content of the data directory.
  pid_t pid_ = 0;
  bool is_promoted_ = false;
  std::string system_id_;
  std::string standby_names_;
  std::string role_configuration_;
  WalState last_state_;
  std::unique_ptr<catalog::Connection> connection_;
};

}  // namespace fta::catalog_member
