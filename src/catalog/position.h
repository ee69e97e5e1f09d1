#pragma once

#include <cstdint>
#include <string>

#include "common/fields.h"

namespace fta::catalog {

// How far one node has seen the catalog advance. A catalog whose history lacks this was restored from a backup (R7).
struct CatalogPosition {
  std::string term_id;  // Random. Empty before the first answer.
  int64_t lsn = 0;
  // Version 0.1.0 saved these instead. The first answer clears them.
  int64_t transaction_id = 0;
  int64_t heartbeat_count = 0;
  FTA_FIELDS(CatalogPosition, term_id, lsn, transaction_id, heartbeat_count)
  bool operator==(const CatalogPosition&) const = default;
};

}  // namespace fta::catalog
