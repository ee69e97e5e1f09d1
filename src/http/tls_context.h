// OpenSSL contexts, and the reload of their certificates.
#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/result.h"

namespace fta::http {

// An OpenSSL context that follows changes of its files. A connection keeps the context with which it began.
// Thread-safe.
class ReloadingTlsContext {
 public:
  using Snapshot = std::shared_ptr<SSL_CTX>;
  using Loader = std::function<Result<Snapshot>()>;

  // `load` reads `paths`.
  static Result<std::shared_ptr<ReloadingTlsContext>> create(std::vector<std::string> paths, Loader load);

  // Returns the context for a new connection. The previous one stays in use while the files are unusable, as they are
  // between the replacement of a certificate and that of its key.
  Snapshot get_snapshot();
  // Reports unusable files, and a certificate in use that expires soon.
  std::vector<std::string> list_alarms();

 private:
  std::vector<std::string> paths_;
  Loader load_;
  std::mutex mutex_;
  Snapshot snapshot_;
  std::string file_stamp_;  // Of the files of snapshot_.
  std::string reload_error_;
  double retry_time_s_ = 0;
};

using TlsContext = std::shared_ptr<ReloadingTlsContext>;

Result<TlsContext> create_server_tls_context(const std::string& certificate_file, const std::string& key_file);
// Fails unless a client that trusts `ca_path`, and expects `host` unless that is empty, completes a handshake with a
// server that has these files.
Status check_server_tls_files(const std::string& certificate_file, const std::string& key_file,
                              const std::string& ca_path, const std::string& host);
// Returns the alarm for TLS files that were refused with `error`.
std::string format_tls_alarm(const Error& error);
// `ca_path` is a PEM file or a directory of such files. If it is empty, the system's authorities apply.
Result<TlsContext> create_client_tls_context(const std::string& ca_path);

// Makes a client accept only a certificate for `host`, a name or an address. Returns false if `host` is invalid.
bool expect_tls_host(SSL* tls, const std::string& host);

// A server whose certificate is not verified is `unavailable`, because the request can succeed on another one.
inline constexpr std::string_view kCertificateErrorPrefix = "verify the certificate of ";
inline bool is_certificate_error(const Error& error) { return error.message.starts_with(kCertificateErrorPrefix); }

// Describes and clears this thread's OpenSSL error.
std::string describe_tls_error();

}  // namespace fta::http
