// The stage requests of `fta get` last only as long as the command. Each has a locked file in the destination, so that
// the next command can end the requests of one that was killed, whose pins would hold up its own recalls. A marker gets
// its content once it is locked, and other commands ignore it until then. They also ignore copies of it.
#pragma once

#include "client/client.h"
#include "common/file.h"

namespace fta::cli {

// The marker is locked while the result exists.
Result<File> create_request_marker(const std::filesystem::path& directory, const std::string& request_id);

// Deletes the request, unless it has ended already, and then its marker.
Status end_marked_request(client::Client& client, const std::filesystem::path& directory,
                          const std::string& request_id);

// Ends the caller's requests whose markers in `directory` no running command has locked.
Status end_abandoned_requests(client::Client& client, const std::filesystem::path& directory);

}  // namespace fta::cli
