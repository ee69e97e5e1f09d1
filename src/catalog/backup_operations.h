// The catalog's record of which backup nodes count. See docs/backup.md.
#pragma once

#include "catalog/operation.h"
#include "common/config.h"

namespace fta::catalog {

// The prefix of the WAL messages that get_backup_position writes before answers are sent. Each holds a CatalogPosition
// that a quorum of the members has, so only a restore or a forced promotion can lose it.
inline constexpr std::string_view kConfirmationPrefix = "fta-confirmation";

// Changes nothing unless inventory_version exceeds the recorded one. Returns the names of the backup nodes that count.
struct RecordBackupInventory {
  FTA_OPERATION(record_backup_inventory, single, std::vector<std::string>)
  int64_t inventory_version = 0;
  std::vector<std::string> node_names;
  FTA_FIELDS(RecordBackupInventory, inventory_version, node_names)
};

// Fails with `timeout` if commits have been waiting for a backup node for over a second. The server answers at once.
struct CheckBackupWait {
  FTA_OPERATION(check_backup_wait, control, Empty)
  FTA_FIELDS(CheckBackupWait)
};

inline RecordBackupInventory make_backup_inventory(const ClusterConfig& config) {
  RecordBackupInventory inventory{config.inventory_version};
  for (const NodeConfig& node : select_nodes(config.nodes, Role::backup)) inventory.node_names.push_back(node.name);
  return inventory;
}

}  // namespace fta::catalog
