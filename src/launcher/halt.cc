#include "launcher/halt.h"

#include "auth/stored_revocation_version.h"
#include "backup/backup_directory.h"
#include "buffer/replica_store.h"
#include "catalog/catalog.h"
#include "catalog/revocation_operations.h"
#include "catalog_member/postgresql.h"
#include "disk/admission.h"
#include "launcher/host.h"
#include "launcher/restriction_acceptance.h"
#include "launcher/tape_acceptance.h"

namespace fta::launcher {
namespace {

namespace fs = std::filesystem;

// Exceeds the incarnations and tapes that the lost commits can have created. File and replica ids contain an
// incarnation.
constexpr int64_t kIdMargin = 100'000;

Result<std::unique_ptr<catalog::Connection>> connect_to_primary(const ClusterConfig& config) {
  const catalog_member::Members members(config, FTA_TRY(auth::read_secrets(config.secrets_directory)));
  for (const auto& [name, state] : members.get_states()) {
    if (!state.is_primary) continue;
    return catalog::Connection::open(catalog::make_client_parameters(config, *members.find_node(name)),
                                     catalog::make_deadline_check(kHaltQueryTimeoutS));
  }
  return make_error(ErrorCode::unavailable, "the catalog has no primary; run `fta cluster up --catalog-only` first");
}

// Makes one machine's storage agree with an older catalog.
class Acceptance {
 public:
  Acceptance(Host& host, catalog::Connection& connection, bool is_dry_run)
      : host_(host), connection_(connection), quarantine_{is_dry_run} {}

  Status quarantine_unrecorded_data() {
    // The data of an unmounted disk would escape the quarantine, and another owner's must not be changed. The copies
    // that a replaced or superseded disk lacks would count as lost.
    for (const disk::Disk& disk : host_.list_disks()) FTA_TRY(check_disk(disk));
    FTA_TRY(wait_for_term());
    int64_t seen_incarnation = 0;
    for (const NodeStatus& node : host_.get_status().nodes) {
      if (node.role == Role::buffer) FTA_TRY(quarantine_replicas(node));
      if (node.role == Role::backup) FTA_TRY(supersede_chains(node));
      if (!fs::exists(get_state_path(node))) continue;
      const json::value state = FTA_TRY(parse_json(FTA_TRY(read_file(get_state_path(node)))));
      if (const auto* incarnation = state.as_object().if_contains("incarnation")) {
        seen_incarnation = std::max(seen_incarnation, incarnation->as_int64());
      }
    }
    if (!quarantine_.is_dry_run) {
      // Tokens can hold the version of a lost revocation, and a new one must exceed it whatever the clock.
      const int64_t seen_revocation_version = auth::read_revocation_version(host_.get_directory()).value_or(0);
      // Tape ids skip as many as the incarnations, which show the margins of the acceptances among the lost commits.
      const std::string sql = fmt::format(R"sql(
        SELECT setval('incarnations_incarnation_seq', incarnation + skipped_count),
               setval('tapes_tape_id_seq', nextval('tapes_tape_id_seq') + skipped_count)
        FROM nextval('incarnations_incarnation_seq') incarnation,
             LATERAL (SELECT greatest({0} - incarnation, 0) + {1} skipped_count) margin;
        UPDATE terms SET can_change_data = true WHERE end_lsn IS NULL;
        UPDATE cluster SET revocations_version = greatest(revocations_version, {2}) + {1})sql",
                                          seen_incarnation, kIdMargin, seen_revocation_version);
      FTA_TRY(run_query(connection_, sql));
    }
    const ClusterConfig& config = host_.get_config();
    for (const disk::Disk& disk : host_.list_disks()) {
      if (disk.owner.kind != catalog::DiskKind::library) continue;
      const LibraryConfig& library = *std::ranges::find(config.libraries, disk.owner.name, &LibraryConfig::name);
      FTA_TRY(accept_library(config, library, connection_, quarantine_));
    }
    FTA_TRY(repeat_lost_restrictions(host_.get_directory(), connection_, quarantine_.is_dry_run));
    if (quarantine_.is_dry_run) return {};
    // Until here, the nodes would halt again.
    for (const NodeStatus& node : host_.get_status().nodes) FTA_TRY(remove_file(get_state_path(node)));
    return {};
  }

 private:
  static fs::path get_state_path(const NodeStatus& node) { return fs::path(node.data_directory) / "node.json"; }

  // A primary migrates the schema and records where the older history ends before it answers a call, even a halted one.
  Status wait_for_term() const {
    const auto answer = catalog::Catalog(host_.get_config(), {.waits_for_backup = false})
                            .call(catalog::ListRevocations{}, kHaltQueryTimeoutS);
    return answer || answer.error().code == ErrorCode::halted ? Status() : tl::unexpected(answer.error());
  }

  Status check_disk(const disk::Disk& disk) const {
    const std::string row = FTA_TRY(run_query(
        connection_, "SELECT coalesce((SELECT to_json(disks) FROM disks WHERE kind = $1 AND name = $2), '{}')",
        {get_name(disk.owner.kind), disk.owner.name.c_str()}));
    const auto record = FTA_TRY(parse_json<catalog::DiskRecord>(row));
    const NodeConfig& local_node = *std::ranges::find_if(  // The disk is that of such a node.
        host_.get_config().nodes, [&](const NodeConfig& node) { return host_.find_node(node.name).has_value(); });
    const Status presence =
        disk::check_disk_presence(disk, disk::describe_machine(local_node, host_.get_directory()), record);
    if (presence) return {};
    return make_error(presence.error().code, "{}", disk::describe_unavailable_disk(disk, presence.error()));
  }

  // Their WAL can hold the lost commits, and must not be merged with that of the accepted catalog.
  Status supersede_chains(const NodeStatus& node) const {
    if (!fs::exists(node.data_directory)) return {};  // It has never been started.
    const fs::path directory = fs::path(node.data_directory) / "superseded" / quarantine_.run_id;
    fmt::print("move the chains of {} to {}: it starts a new one\n", node.name, directory.string());
    return quarantine_.is_dry_run ? Status() : backup::move_chains(node.data_directory, directory);
  }

  // An unrecorded replica of a recorded file stays: it can be the last copy, which resolve_unrecorded_replicas adopts.
  Status quarantine_replicas(const NodeStatus& node) {
    if (!fs::exists(fs::path(node.data_directory) / "replicas")) return {};
    const buffer::ReplicaStore store(node.data_directory, host_.get_config().cluster_id);
    for (int shard_index = 0; shard_index < buffer::ReplicaStore::kShardCount; ++shard_index) {
      if (!fs::exists(store.get_shard_directory(shard_index))) continue;  // The first start was interrupted.
      std::vector<catalog::ReplicaKey> keys;
      for (const buffer::StoredReplica& replica : FTA_TRY(store.list_shard(shard_index))) keys.push_back(replica.key);
      const std::string unrecorded = FTA_TRY(run_query(
          connection_,
          "SELECT coalesce(json_agg(stored), '[]') FROM json_to_recordset($1) stored (file_id bigint, replica_id "
          "bigint) "
          "WHERE NOT EXISTS (SELECT FROM replicas WHERE file_id = stored.file_id AND replica_id = stored.replica_id) "
          "AND NOT EXISTS (SELECT FROM files WHERE file_id = stored.file_id)",
          {format_json(keys).c_str()}));
      for (const catalog::ReplicaKey& key : FTA_TRY(parse_json<std::vector<catalog::ReplicaKey>>(unrecorded))) {
        FTA_TRY(quarantine_.add_file(store.get_path(key), node.data_directory, false,
                                     "the catalog does not record this replica"));
      }
    }
    return {};
  }

  Host& host_;
  catalog::Connection& connection_;
  const Quarantine quarantine_;
};

}  // namespace

Status clear_halt(const fs::path& directory, const ClearHaltOptions& options) {
  const File lock = FTA_TRY(Host::lock(directory));
  Host host = FTA_TRY(Host::open(directory));
  for (const NodeStatus& node : host.get_status().nodes) {
    if (node.role == Role::catalog || node.pid == 0) continue;
    return make_error(ErrorCode::invalid_argument, "{} is running; only catalog members may be", node.name);
  }
  const auto connection = FTA_TRY(connect_to_primary(host.get_config()));
  fmt::print("Halt reason: {}\n", FTA_TRY(run_query(*connection, "SELECT coalesce(halt_reason, 'none') FROM cluster")));
  if (options.accepts_older_catalog)
    FTA_TRY(Acceptance(host, *connection, options.is_dry_run).quarantine_unrecorded_data());
  if (!options.is_dry_run) FTA_TRY(run_query(*connection, "UPDATE cluster SET halt_reason = NULL"));
  return {};
}

}  // namespace fta::launcher
