#include "bench/replay/cpu_meter.h"

#include <unistd.h>

#include <ctime>
#include <utility>

#include "common/clock.h"
#include "launcher/host.h"

namespace fta::bench {
namespace {

constexpr double kSampleIntervalS = 3;

std::optional<double> read_cpu_s(pid_t pid) {
  clockid_t clock_id{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock_id) != 0 || ::clock_gettime(clock_id, &time) != 0) return std::nullopt;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

}  // namespace

Result<CpuMeter::RoleTags> CpuMeter::list_role_tags(const std::filesystem::path& cluster_directory) {
  launcher::Host host = FTA_TRY(launcher::Host::open(cluster_directory));
  RoleTags role_tags;
  for (const launcher::NodeStatus& node : host.get_status().nodes) {
    role_tags[get_name(node.role)].push_back(host.get_tag(node));
  }
  return role_tags;
}

CpuMeter::CpuMeter(RoleTags role_tags) : role_tags_(std::move(role_tags)) {
  sample_processes();
  role_seconds_.clear();
  thread_ = run_periodically(kSampleIntervalS, [this](const std::stop_token&) { sample_processes(); });
}

std::map<std::string, double> CpuMeter::finish_measurement() {
  thread_ = {};
  sample_processes();
  return role_seconds_;
}

void CpuMeter::sample_processes() {
  const auto sample_process = [&](const std::string& role, pid_t pid) {
    const std::optional<double> total_s = read_cpu_s(pid);
    if (!total_s) return;
    const double previous_s = std::exchange(process_seconds_[pid], *total_s);
    role_seconds_[role] += *total_s - (*total_s < previous_s ? 0 : previous_s);  // Smaller if the id was reused.
  };
  sample_process("replayer", ::getpid());
  for (const auto& [role, tags] : role_tags_) {
    for (const ProcessInfo& process : list_processes(tags)) sample_process(role, process.pid);
  }
}

}  // namespace fta::bench
