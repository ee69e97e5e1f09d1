// Serves the copies of deleted files from a library's cartridge files, without a drive.
#pragma once

#include "node/context.h"

namespace fta::tape {

// Adds GET kExtractionPrefix. The response ends short unless all checksums match. `library` must outlive the server.
void add_extraction_route(const node::NodeContext& context, const LibraryConfig& library);

}  // namespace fta::tape
