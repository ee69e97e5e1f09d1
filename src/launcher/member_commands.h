// An operator's commands to the supervisors of the catalog members, on any machine of the cluster in `directory`.
#pragma once

#include <filesystem>
#include <functional>

#include "auth/secrets.h"
#include "common/config.h"
#include "launcher/config_files.h"

namespace fta::launcher {

// Fails if `config` lists no majority of a running catalog's members. It asks the listed members and
// `previous_members`.
Status check_retained_members(const ClusterConfig& config, const std::vector<NodeConfig>& previous_members,
                              const auth::Secrets& secrets);

// Fails if the cluster has a running catalog that none of the listed members runs. Returns true if its catalog is lost
// or down instead, so that this machine's member must not help to create a second one. It asks the listed members and
// nodes, unless one of `previous_members` is listed.
Result<bool> check_catalog_is_listed(const HostPlan& plan, const std::vector<NodeConfig>& previous_members,
                                     const auth::Secrets& secrets, bool updates_members);

// Changes the catalog's members to those of `config`. A clone can take hours, so it fails with `timeout` only after
// start_timeout_s without progress. It ends with the first error of `check_processes`.
Status update_members(const ClusterConfig& config, const auth::Secrets& secrets,
                      const std::function<Status()>& check_processes);

// Makes `name` the primary, and returns once it has committed. Fails with the reason if it may not lead.
Status switch_primary(const std::filesystem::path& directory, const std::string& name);

// Lets a majority that includes `name` elect a primary, although members that may hold newer commits are absent.
Status force_promotion(const std::filesystem::path& directory, const std::string& name);

// Declares the copy of catalog member `name` correct. The members that are known to differ from it are cloned again.
Status trust_member(const std::filesystem::path& directory, const std::string& name);

}  // namespace fta::launcher
