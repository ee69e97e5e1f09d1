// A node's listeners and clients use copies of the TLS files, which change only once the three originals have passed a
// check together. So a refused file takes effect nowhere, also after a restart.
#pragma once

#include <array>
#include <filesystem>
#include <map>

#include "common/config.h"
#include "http/tls_context.h"

namespace fta::http {

// Each setting with the name of its copy.
inline constexpr std::array kTlsCopies = {std::pair(&Settings::tls_certificate_file, "certificate.pem"),
                                          std::pair(&Settings::tls_key_file, "key.pem"),
                                          std::pair(&Settings::tls_ca_file, "ca.pem")};

using TlsContents = std::map<std::string, std::string>;  // By the name of the copy.

// Fails unless a peer with these files could connect to `node` with them.
Result<TlsContents> read_usable_tls_files(const Settings& originals, const NodeConfig& node);

// Writes only the files that differ.
Status write_tls_copies(const std::filesystem::path& directory, const TlsContents& contents);

// Points `settings` to the copies in `directory`. After a failed `update`, returns its error unless they are usable.
Status use_tls_copies(const std::filesystem::path& directory, const Status& update, const NodeConfig& node,
                      Settings& settings);

}  // namespace fta::http
