// A file in the secrets directory that records the members of the cluster's catalog; see docs/catalog-cluster.md.
// It outlasts a member's disk, and reaches a new machine with its copy of the secrets.
#pragma once

#include <map>

#include "common/config.h"
#include "common/file.h"

namespace fta::catalog {

struct MemberAddress {
  std::string host;
  int port = 0;
  bool operator==(const MemberAddress&) const = default;
  FTA_FIELDS(MemberAddress, host, port)
};

using AddressBook = std::map<std::string, MemberAddress>;  // By member name.

AddressBook list_member_addresses(const ClusterConfig& config);

// Each line of the file is an AddressBook. Several processes can append to it.
class MemberHistory {
 public:
  static constexpr const char* kFileName = "catalog-members.jsonl";

  static Status create_file(const ClusterConfig& config);
  // Without the file, as in a local cluster, the history stays empty. It remains usable after a change of the user id.
  static Result<MemberHistory> open_file(const ClusterConfig& config);

  // Returns the last list, which is empty if no catalog has been recorded.
  Result<AddressBook> read_members() const;
  // Appends and syncs `members`, unless they are the last list.
  Status record_members(const AddressBook& members) const;

 private:
  File file_;
};

}  // namespace fta::catalog
