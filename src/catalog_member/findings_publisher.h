// Writes the results of verification into the catalog, where they raise alarms and keep disputed data (R10).
#pragma once

#include "catalog_member/comparison.h"
#include "catalog_member/verification_state.h"

namespace fta::catalog_member {

// Not thread-safe.
class FindingsPublisher {
 public:
  explicit FindingsPublisher(ConnectionParameters member) : member_(std::move(member)) {}

  // Precondition: the member is the primary. Also installs the extensions that the passes of all members need, which a
  // standby cannot. Does nothing if it has published the same since reset().
  Status publish_findings(const PeerStates& states, const DisputedIds& disputed_ids);
  void reset();

 private:
  const ConnectionParameters member_;
  bool has_extensions_ = false;
  std::string published_request_;
};

}  // namespace fta::catalog_member
