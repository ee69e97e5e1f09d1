// Patroni's configuration.
#pragma once

#include "catalog_member/member_directory.h"
#include "catalog_member/members.h"

namespace fta::catalog_member {

// The value of Patroni's etcd key `sync`. Only the members that it names compete for the leader key.
struct SyncState {
  std::string leader;
  std::optional<std::string> sync_standby;
  FTA_FIELDS(SyncState, leader, sync_standby)
};

// Returns the value of Patroni's etcd key `config`.
std::string make_dynamic_configuration(const Members& members);

// Writes the member's configuration and starts Patroni as a child.
Result<pid_t> start_patroni(const Members& members, const NodeConfig& node, const MemberDirectory& directory,
                            int log_descriptor);

}  // namespace fta::catalog_member
