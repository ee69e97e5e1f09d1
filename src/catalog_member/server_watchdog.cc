#include "catalog_member/server_watchdog.h"

#include <libpq-fe.h>

#include <csignal>

#include "catalog_member/postgresql.h"
#include "common/clock.h"
#include "common/process.h"

namespace fta::catalog_member {
namespace {

constexpr double kSampleIntervalS = 1;
constexpr double kSessionIntervalS = 3;
constexpr int kMaxRejectedPingCount = 3;
constexpr int kMaxUnchangedSampleCount = 25;

// It sends no password, and so need not verify the certificate. Another primary would not renew an expired one.
PGPing ping_server(const Members& members, const NodeConfig& node) {
  auto parameters = catalog::make_connection_parameters(members.get_settings(), node);
  parameters.insert({{"user", "postgres"}, {"dbname", "postgres"}, {"connect_timeout", "2"}});
  parameters.erase("sslrootcert");
  if (members.has_tls()) parameters["sslmode"] = "require";
  return PQping(catalog::format_connection_string(parameters).c_str());
}

}  // namespace

ServerWatchdog::ServerWatchdog(const Members& members, const NodeConfig& node, ElectionRunner& runner)
    : members_(members),
      node_(node),
      runner_(runner),
      ping_thread_(run_periodically(kSampleIntervalS, [this](const auto&) { ping_servers(); })),
      session_thread_(run_periodically(kSessionIntervalS, [this](const auto&) { open_session(); })),
      sample_thread_(run_periodically(kSampleIntervalS, [this](const auto&) { sample_processes(); })) {}

std::vector<std::string> ServerWatchdog::list_unreachable_members() const {
  const std::lock_guard lock(mutex_);
  return unreachable_names_;
}

Status ServerWatchdog::take_fault() {
  const std::lock_guard lock(mutex_);
  return std::exchange(fault_, {});
}

void ServerWatchdog::ping_servers() {
  std::vector<ElectionStatus> statuses = runner_.update_election(std::mem_fn(&Election::list_live_peers));
  statuses.push_back(runner_.update_election(std::mem_fn(&Election::get_status)));
  std::map<std::string, std::future<PGPing>> pings;
  for (const ElectionStatus& status : statuses) {
    const NodeConfig* node = members_.find_node(status.name);
    if (node == nullptr || !status.is_running) continue;
    pings[status.name] = std::async(std::launch::async, [this, node] { return ping_server(members_, *node); });
  }
  const auto own_ping = pings.extract(node_.name);
  rejected_ping_count_ = own_ping && own_ping.mapped().get() == PQPING_REJECT ? rejected_ping_count_ + 1 : 0;
  std::vector<std::string> unreachable_names;
  for (auto& [name, ping] : pings) {
    if (ping.get() != PQPING_OK) unreachable_names.push_back(name);
  }
  const std::lock_guard lock(mutex_);
  unreachable_names_ = std::move(unreachable_names);
  if (rejected_ping_count_ < kMaxRejectedPingCount) return;
  rejected_ping_count_ = 0;
  fault_ = make_error(ErrorCode::timeout, "PostgreSQL rejects new connections, and restarts");
}

// A ping succeeds although no session can start. Other causes of that, such as a full disk, would outlast a restart.
void ServerWatchdog::open_session() {
  if (!runner_.update_election(std::mem_fn(&Election::get_status)).is_running) return;
  const auto connection = connect_as_superuser(members_, node_);
  if (connection || connection.error().message.find("could not open shared memory segment") == std::string::npos)
    return;
  const std::lock_guard lock(mutex_);
  fault_ = make_error(ErrorCode::timeout, "PostgreSQL's files in /dev/shm have been removed, so the server restarts");
}

// A clone, a rewind and the reuse of WAL need the checkpointer, and a WAL sender holds its standby's slot.
void ServerWatchdog::sample_processes() {
  auto previous_samples = std::exchange(samples_, {});
  for (const ProcessInfo& process : list_processes({get_own_tag()})) {
    const std::string title = read_file(fmt::format("/proc/{}/cmdline", process.pid)).value_or("");
    if (!title.starts_with("postgres: fta: checkpointer") && !title.starts_with("postgres: fta: walsender")) continue;
    const std::string status = read_file(fmt::format("/proc/{}/status", process.pid)).value_or("");
    const size_t offset = status.find("voluntary_ctxt_switches");
    if (offset == status.npos || process.is_waiting_for_disk) continue;
    const ProcessSample& previous = previous_samples[process.pid];
    ProcessSample sample{status.substr(offset)};
    if (sample.context_switch_counts == previous.context_switch_counts) {
      sample.unchanged_count = previous.unchanged_count + 1;
      // This signal only wakes an idle process.
      std::ignore = signal_process(process.pid, {get_own_tag()}, SIGURG);
    }
    if (sample.unchanged_count < kMaxUnchangedSampleCount) {
      samples_[process.pid] = std::move(sample);
      continue;
    }
    const std::lock_guard lock(mutex_);
    fault_ = make_error(ErrorCode::timeout, "PostgreSQL's process {} ({}) hangs, so the server restarts", process.pid,
                        title.c_str());
  }
}

}  // namespace fta::catalog_member
