// PUT and GET for HTTP servers other than FTA, without retries. The upload and download types are the client library's.
#pragma once

#include "client/client.h"
#include "http/client.h"

namespace fta::bench {

// With `requests_digest`, a HEAD follows, which must report the Adler-32 of the bytes sent.
Status put_plain_file(const http::Client& client, const std::string& endpoint, const client::Upload& upload,
                      bool requests_digest);

// Returns the size.
Result<int64_t> get_plain_file(const http::Client& client, const std::string& endpoint,
                               const client::Download& download);

}  // namespace fta::bench
