#include "http/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <csignal>
#include <system_error>

namespace fta::http {
namespace {

TlsContext create_tls_context(const SSL_METHOD* method) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL cannot pass MSG_NOSIGNAL.
  TlsContext context(SSL_CTX_new(method), SSL_CTX_free);
  FTA_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // HTTP's own framing detects truncation.
  SSL_CTX_set_options(context.get(), SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

}  // namespace

bool expect_tls_host(SSL* tls, const std::string& host) {
  return X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host.c_str()) == 1 ||
         (SSL_set1_host(tls, host.c_str()) == 1 && SSL_set_tlsext_host_name(tls, host.c_str()) == 1);
}

std::string describe_tls_error() {
  const unsigned long number = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(number)) return std::generic_category().message(ERR_GET_REASON(number));
  const char* reason = ERR_reason_error_string(number);
  return reason != nullptr ? reason : "connection closed";
}

Result<TlsContext> create_server_tls_context(const std::string& certificate_file, const std::string& key_file) {
  TlsContext context = create_tls_context(TLS_server_method());
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error(ErrorCode::invalid_argument, "load tls_certificate_file '{}' and tls_key_file '{}': {}",
                      certificate_file, key_file, describe_tls_error());
  }
  return context;
}

Result<TlsContext> create_client_tls_context(const std::string& ca_file) {
  TlsContext context = create_tls_context(TLS_client_method());
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if ((ca_file.empty() ? SSL_CTX_set_default_verify_paths(context.get())
                       : SSL_CTX_load_verify_file(context.get(), ca_file.c_str())) != 1) {
    return make_error(ErrorCode::invalid_argument, "load tls_ca_file '{}': {}", ca_file, describe_tls_error());
  }
  return context;
}

}  // namespace fta::http
