// Keeps the catalog's large indexes within about twice their compact size.
#pragma once

#include <thread>

#include "catalog/catalog.h"

namespace fta::maintenance {

// Rebuilds one index at a time, beside all other work, until the returned thread is destroyed.
std::jthread start_index_rebuilds(catalog::Catalog& catalog, catalog::Term term);

}  // namespace fta::maintenance
