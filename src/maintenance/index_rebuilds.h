// Keeps the catalog's large indexes within about twice their compact size.
#pragma once

#include "catalog/catalog.h"

namespace fta::maintenance {

// Runs the next statement of an index rebuild, if one is due, beside all other work. Returns after the pause that
// follows it.
Status rebuild_next_index(catalog::Catalog& catalog, catalog::Term term, const std::stop_token& stop);

}  // namespace fta::maintenance
