// The configuration of one cluster, shared by all its processes. docs/configuration.md explains each key.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "common/result.h"

namespace fta {

// Keys of `--set KEY=VALUE` and of configuration files. A key's suffix (_bytes, _bytes_per_s, _s) selects the units
// that its value can have. FTA_FIELDS takes about 50 names, so the keys are grouped in base structs.
struct TopologySettings {
  int catalog_members = 3;
  int buffer_nodes = 3;
  int schedulers = 2;
  int libraries = 2;
  int tape_servers = 4;
  int drives = 8;
  int tapes = 200;
  int tape_copies = 2;
  int backup_nodes = 0;
  FTA_FIELDS(TopologySettings, catalog_members, buffer_nodes, schedulers, libraries, tape_servers, drives, tapes,
             tape_copies, backup_nodes)
};

struct CatalogSettings {
  double catalog_wait_s = 30;  // How long a request waits for a catalog failover.
  double heartbeat_interval_s = 0.5;
  double lease_timeout_s = 3;
  double stall_timeout_s = 60;        // See node/watchdog.h.
  bool backup_is_synchronous = true;  // With backup nodes, a catalog call returns once one has its WAL.
  double backup_interval_s = 86'400;  // Between base backups.
  FTA_FIELDS(CatalogSettings, backup_is_synchronous, backup_interval_s, catalog_wait_s, heartbeat_interval_s,
             lease_timeout_s, stall_timeout_s)
};

struct CatalogMemberSettings {
  int64_t catalog_shared_buffers_bytes = int64_t{512} << 20;
  int64_t catalog_max_wal_bytes = int64_t{2} << 30;
  double catalog_election_timeout_s = 0.6;      // The silence of a primary after which another is elected.
  double catalog_verify_interval_s = 300;       // Between the periodic passes of a member.
  std::vector<std::string> catalog_parameters;  // NAME=VALUE lines for postgresql.conf.
  std::string catalog_user = "postgres";        // Runs a catalog member that root starts.
  std::string postgresql_bin_directory = "/usr/lib/postgresql/15/bin";
  double start_timeout_s = 120;  // For `fta cluster up`.
  FTA_FIELDS(CatalogMemberSettings, catalog_shared_buffers_bytes, catalog_max_wal_bytes, catalog_election_timeout_s,
             catalog_verify_interval_s, catalog_parameters, catalog_user, postgresql_bin_directory, start_timeout_s)
};

struct HttpSettings {
  double idle_timeout_s = 60;        // Between requests, and without progress in a body.
  int max_connections = 8192;        // Per node.
  std::string tls_certificate_file;  // PEM. If set, every node serves HTTPS.
  std::string tls_key_file;
  std::string tls_ca_file;         // Verifies the nodes' certificates. Empty for the system's authorities.
  bool allow_plaintext = false;    // Permits plain HTTP on an address other than loopback.
  std::string token_issuers_file;  // Outside token issuers: see docs/security.md.
  std::string log_level = "info";
  int64_t access_log_max_bytes = 1'000'000'000;  // Per node. Zero disables the access log.
  FTA_FIELDS(HttpSettings, idle_timeout_s, max_connections, tls_certificate_file, tls_key_file, tls_ca_file,
             allow_plaintext, token_issuers_file, log_level, access_log_max_bytes)
};

struct BufferSettings {
  int64_t buffer_capacity_bytes = 4'000'000'000;  // Per node.
  double ingest_floor_fraction = 0.60;            // Of the capacity, for unarchived files only.
  double recall_floor_fraction = 0.07;            // Of the capacity, for pinned files only.
  double repack_floor_fraction = 0.03;            // Of the capacity, for repack only.
  double notice_poll_interval_s = 0.1;            // Between polls of an idle node for replica states.
  double upload_commit_timeout_s = 120;           // A synced upload that has not committed by then is aborted.
  double peer_timeout_s = 1.25;                   // A buffer node that answers no probe for this long is avoided.
  int64_t scrub_rate_bytes_per_s = 20'000'000;    // Per node.
  double scrub_pause_s = 600;                     // Before each pass over a node's replicas.
  FTA_FIELDS(BufferSettings, buffer_capacity_bytes, ingest_floor_fraction, recall_floor_fraction, repack_floor_fraction,
             notice_poll_interval_s, upload_commit_timeout_s, peer_timeout_s, scrub_rate_bytes_per_s, scrub_pause_s)
};

struct GatewaySettings {
  double pin_lifetime_s = 7 * 86'400;       // For a stage request without diskLifetime.
  double max_pin_lifetime_s = 30 * 86'400;  // A longer diskLifetime is reduced to this.
  double read_pin_lifetime_s = 60;          // For a recall that a GET queued.
  double retry_after_s = 5;                 // Retry-After for a full buffer and for a file that is not on disk.
  int64_t redirect_threshold_bytes = 1'000'000'000;  // A shorter read of another node's replica is proxied.
  std::string site_name = "fta";                     // The sitename of Tape REST API discovery.
  std::string third_party_copy_hosts;                // See common/host_patterns.h. Empty disables COPY.
  std::string third_party_copy_ca_file;              // Empty for the system's authorities.
  FTA_FIELDS(GatewaySettings, pin_lifetime_s, max_pin_lifetime_s, read_pin_lifetime_s, retry_after_s,
             redirect_threshold_bytes, site_name, third_party_copy_hosts, third_party_copy_ca_file)
};

struct TapeSettings {
  int64_t tape_capacity_bytes = 20'000'000'000;
  int64_t drive_rate_bytes_per_s = 400'000'000;
  double mount_s = 3;
  double unmount_s = 1;
  double full_locate_s = 2;
  double flush_s = 0.1;
  double library_scan_interval_s = 600;  // How often a tape server looks for missing and short tapes.

  // The overhead of an average mount: load, locate, rewind and unload.
  double get_cycle_s() const { return mount_s + unmount_s + full_locate_s; }
  FTA_FIELDS(TapeSettings, tape_capacity_bytes, drive_rate_bytes_per_s, mount_s, unmount_s, full_locate_s, flush_s,
             library_scan_interval_s)
};

// fifo and cta are baselines for comparison; see docs/scheduling.md.
BOOST_DEFINE_ENUM_CLASS(SchedulingPolicy, adaptive, fifo, cta)

struct SchedulerSettings {
  SchedulingPolicy scheduling_policy = SchedulingPolicy::adaptive;
  double archive_deadline_s = 0;  // Zero: derived from the drive's timings; see tape/session_limits.h.
  // How long a new file is left to a drive in the failure domain of one of its replicas. It nearly halves the network
  // traffic of ingest, but spreads each dataset over all libraries, so it is off (zero). Set it if every machine has a
  // buffer node and a library, and the network is the limit. See journal/local-archival.md.
  double local_archive_wait_s = 0;
  double reclaim_deadline_s = 90 * 86'400;
  double delete_grace_fraction = 1.0 / 12;       // Of reclaim_deadline_s: how long deleted files stay on tape.
  double tape_verify_interval_s = 365 * 86'400;  // Zero: never.
  FTA_FIELDS(SchedulerSettings, scheduling_policy, archive_deadline_s, local_archive_wait_s, reclaim_deadline_s,
             delete_grace_fraction, tape_verify_interval_s)
};

struct MaintenanceSettings {
  double idempotency_key_lifetime_s = 86'400;
  double stage_request_lifetime_s = 7 * 86'400;  // Extended while a file is waiting or pinned.
  double delete_log_lifetime_s = 365 * 86'400;
  FTA_FIELDS(MaintenanceSettings, idempotency_key_lifetime_s, stage_request_lifetime_s, delete_log_lifetime_s)
};

using SettingsGroups =
    boost::mp11::mp_list<TopologySettings, CatalogSettings, CatalogMemberSettings, HttpSettings, BufferSettings,
                         GatewaySettings, TapeSettings, SchedulerSettings, MaintenanceSettings>;

struct Settings : boost::mp11::mp_apply<boost::mp11::mp_inherit, SettingsGroups> {};

BOOST_DEFINE_ENUM_CLASS(Role, buffer, tape, scheduler, catalog, backup)

// A directory of tape files on one machine.
struct LibraryConfig {
  std::string name;
  std::string directory;
  std::string failure_domain;
  std::string pool;  // The pool of its initial tapes.
  int tape_count = 0;
  FTA_FIELDS(LibraryConfig, name, directory, failure_domain, pool, tape_count)
};

struct NodeConfig {
  std::string name;
  Role role = Role::buffer;
  std::string host;            // The name or address at which other nodes and clients reach this node.
  std::string listen_address;  // The local address to bind.
  int port = 0;                // HTTP, or PostgreSQL for a catalog member.
  std::string failure_domain;
  std::string data_directory;
  std::string library;          // Tape servers only.
  int drive_count = 0;          // Tape servers only. The drives are named NODE-drive-INDEX.
  int64_t disk_generation = 0;  // Not stored: attach_disk sets it in the node's own process.
  FTA_FIELDS(NodeConfig, name, role, host, listen_address, port, failure_domain, data_directory, library, drive_count)
};

// A catalog member listens on NodeConfig::port plus each of these.
enum MemberPortOffset { kPostgresqlPort, kCatalogServerPort, kSupervisorPort = 4, kMemberPortCount };

struct ClusterConfig {
  std::string cluster_id;         // 32 hexadecimal digits.
  std::string secrets_directory;  // Signing keys and TLS files.
  std::string catalog_password;   // Of the PostgreSQL user `fta`, who owns the database `fta`.
  Settings settings;
  std::vector<LibraryConfig> libraries;
  std::vector<NodeConfig> nodes;
  // Orders the machines' lists of backup nodes. It is a Unix time in microseconds.
  int64_t inventory_version = 0;
  bool forbids_catalog_creation = false;  // This machine's member was added while the cluster's catalog was down.
  FTA_FIELDS(ClusterConfig, cluster_id, secrets_directory, catalog_password, libraries, nodes, inventory_version,
             forbids_catalog_creation)
};

// Reads the resolved configuration that `fta cluster up` wrote for `ftad`.
Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path);

// Writes `config` atomically, with mode 0600.
Status save_cluster_config(const std::filesystem::path& path, const ClusterConfig& config);

std::vector<NodeConfig> select_nodes(const std::vector<NodeConfig>& nodes, Role role);

// Returns "HOST:PORT", with brackets around an IPv6 address.
std::string format_address(std::string_view host, int port);

// Returns the URL at which `node` serves HTTP, without a trailing slash.
std::string get_node_url(const ClusterConfig& config, const NodeConfig& node);

}  // namespace fta
