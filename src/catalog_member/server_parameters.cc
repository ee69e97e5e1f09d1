#include "catalog_member/server_parameters.h"

#include <boost/algorithm/string/trim.hpp>

#include "catalog_member/server_log.h"

namespace fta::catalog_member {
namespace {

std::string format_megabytes(int64_t byte_count) { return fmt::format("{}MB", byte_count >> 20); }

}  // namespace

std::map<std::string, std::string> make_server_parameters(const Members& members) {
  const Settings& settings = members.get_settings();
  std::map<std::string, std::string> parameters = {
      // The catalog server's pool, as many backends that it has abandoned, verification passes and tools.
      {"max_connections", "160"},
      {"shared_buffers", format_megabytes(settings.catalog_shared_buffers_bytes)},
      // A killed server would leave POSIX segments in /dev/shm. These are files of its data directory, which its next
      // start removes. The statistics fit in the preallocated part, which is not a file.
      {"dynamic_shared_memory_type", "mmap"},
      {"min_dynamic_shared_memory", "16MB"},
      {"max_wal_size", format_megabytes(settings.catalog_max_wal_bytes)},
      {"wal_keep_size", format_megabytes(settings.catalog_max_wal_bytes / 2)},
      {"max_slot_wal_keep_size", format_megabytes(settings.catalog_max_wal_bytes * 4)},
      // While nothing commits, abandoned backends use up all other connections.
      {"superuser_reserved_connections", "16"},
      {"max_wal_senders", "24"},
      {"max_worker_processes", "8"},
      {"restart_after_crash", "off"},  // A primary must restart as a standby.
      {"wal_level", "replica"},
      {"wal_log_hints", "on"},
      {"wal_compression", "lz4"},
      // Every commit would wait while a new segment is filled with zeros (journal/delete-latency.md).
      {"wal_init_zero", "off"},
      {"wal_retrieve_retry_interval", "200ms"},
      {"wal_sender_timeout", "15s"},
      {"wal_receiver_timeout", "15s"},
      {"deadlock_timeout", "100ms"},
      {"autovacuum_naptime", "2s"},
      // Statistics decide few plans, and every backend plans its statements on a table again after an ANALYZE.
      {"autovacuum_analyze_threshold", "5000"},
      {"default_statistics_target", "20"},
      {"autovacuum_max_workers", "12"},
      // Vacuum does not wait for the standby, so commits queue behind its WAL. This is 80 MB/s of dirtied pages.
      {"autovacuum_vacuum_cost_limit", "400"},
      {"max_locks_per_transaction", "256"},  // A batch of uploads takes two advisory locks for each.
      {"work_mem", "16MB"},
      {"random_page_cost", "1.1"},
      {"jit", "off"},
      {"tcp_keepalives_idle", "5"},
      {"tcp_keepalives_interval", "2"},
      {"tcp_keepalives_count", "3"},
      {"tcp_user_timeout", "11000"},
      {"log_line_prefix", kLogLinePrefix},
      {"track_commit_timestamp", "on"},  // A second record of each commit, beside pg_xact; see abort_uploads.
      {"log_checkpoints", "off"},
      {"log_parameter_max_length", "0"},
      {"unix_socket_directories", ""},
      {"ssl", members.has_tls() ? "on" : "off"},
      {"ssl_cert_file", "../certificate.pem"},
      {"ssl_key_file", "../key.pem"}};
  for (const std::string& assignment : settings.catalog_parameters) {
    const size_t separator = assignment.find('=');
    parameters[boost::trim_copy(assignment.substr(0, separator))] = boost::trim_copy(assignment.substr(separator + 1));
  }
  return parameters;
}

}  // namespace fta::catalog_member
