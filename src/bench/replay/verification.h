// The untimed checks after a replay. Each records what is wrong, and returns an error if it could not be completed.
#pragma once

#include <string>
#include <vector>

#include "bench/replay/status_monitor.h"
#include "bench/replay/testbed.h"

namespace fta::bench {

struct FileInventory {
  std::vector<std::string> written_paths;     // Live, and the target of a put.
  std::vector<std::string> unarchived_paths;  // Written, and not yet on tape.
  std::vector<std::string> absent_paths;      // Sorted.
  int64_t put_count = 0;
};

// Asks for the locality of every path that the trace creates, and checks each answer.
Result<FileInventory> check_inventory(const Testbed& testbed);

// Evicts a sample of the written files (or all), recalls it and compares it. Also reads a sample of the absent paths.
Status read_back_files(const Testbed& testbed, const FileInventory& inventory, bool verifies_all);

// Waits until the status shows no dead bytes and no tape file holds an absent path. Violation: space_not_reclaimed.
Status wait_for_reclaim(const Testbed& testbed, const FileInventory& inventory, StatusMonitor& monitor);

// Runs the deep audit, and checks that every node is still running.
Status audit_cluster(const Testbed& testbed);

}  // namespace fta::bench
