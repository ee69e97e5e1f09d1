#pragma once

#include <map>
#include <thread>

#include "common/process.h"

namespace fta::bench {

// Measures the CPU time of a local cluster's processes by role, and that of this process as "replayer". A process that
// exits counts until the last sample before its exit.
class CpuMeter {
 public:
  using RoleTags = std::map<std::string, std::vector<ProcessTag>>;

  static Result<RoleTags> list_role_tags(const std::filesystem::path& cluster_directory);

  explicit CpuMeter(RoleTags role_tags);

  // Returns the CPU-seconds since the construction.
  std::map<std::string, double> finish_measurement();

 private:
  void sample_processes();

  const RoleTags role_tags_;
  std::map<pid_t, double> process_seconds_;
  std::map<std::string, double> role_seconds_;
  std::jthread thread_;
};

}  // namespace fta::bench
