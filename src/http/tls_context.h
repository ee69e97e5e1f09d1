// OpenSSL contexts. Internal to this module.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "common/result.h"

namespace fta::http {

using TlsContext = std::shared_ptr<SSL_CTX>;

Result<TlsContext> create_server_tls_context(const std::string& certificate_file, const std::string& key_file);
// An empty `ca_file` selects the system's authorities.
Result<TlsContext> create_client_tls_context(const std::string& ca_file);

// Makes a client accept only a certificate for `host`, a name or an address. Returns false if `host` is invalid.
bool expect_tls_host(SSL* tls, const std::string& host);

// Describes and clears this thread's OpenSSL error.
std::string describe_tls_error();

}  // namespace fta::http
