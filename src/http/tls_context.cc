#include "http/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <system_error>

#include "common/clock.h"
#include "common/file_stamp.h"
#include "http/message.h"

namespace fta::http {
namespace {

using Snapshot = ReloadingTlsContext::Snapshot;

// The expiry alarm begins at the later of these two points. Automatic renewal usually leaves a third of the lifetime.
constexpr double kExpiryAlarmS = 30 * 86'400;
constexpr double kExpiryAlarmLifetimeFraction = 0.25;

Snapshot create_tls_context(const SSL_METHOD* method) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL cannot pass MSG_NOSIGNAL.
  Snapshot context(SSL_CTX_new(method), SSL_CTX_free);
  FTA_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // HTTP's own framing detects truncation.
  SSL_CTX_set_options(context.get(), SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

Result<Snapshot> load_server_context(const std::string& certificate_file, const std::string& key_file) {
  Snapshot context = create_tls_context(TLS_server_method());
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error(ErrorCode::invalid_argument, "load tls_certificate_file and tls_key_file: {}",
                      describe_tls_error());
  }
  return context;
}

// Needs no `openssl rehash`. Skips the revocation lists and policy files of /etc/grid-security/certificates.
Status load_authority_directory(SSL_CTX* context, const std::string& directory) {
  constexpr std::array kExtensions = {".pem", ".crt", ".cer", ".0", ".1", ".2"};
  bool has_authority = false;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (std::ranges::count(kExtensions, entry.path().extension().native()) == 0) continue;
    has_authority |= SSL_CTX_load_verify_file(context, entry.path().c_str()) == 1;
  }
  ERR_clear_error();
  if (has_authority) return {};
  return make_error(ErrorCode::invalid_argument, "the CA directory '{}' has no readable PEM file that ends in {}",
                    directory, fmt::join(kExtensions, ", "));
}

Result<Snapshot> load_client_context(const std::string& ca_path) {
  Snapshot context = create_tls_context(TLS_client_method());
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if (std::error_code error; std::filesystem::is_directory(ca_path, error)) {
    FTA_TRY(load_authority_directory(context.get(), ca_path));
  } else if ((ca_path.empty() ? SSL_CTX_set_default_verify_paths(context.get())
                              : SSL_CTX_load_verify_file(context.get(), ca_path.c_str())) != 1) {
    return make_error(ErrorCode::invalid_argument, "load the CA file '{}': {}", ca_path, describe_tls_error());
  }
  return context;
}

double convert_to_unix_time_s(const ASN1_TIME* time) {
  std::tm fields{};
  return ASN1_TIME_to_tm(time, &fields) == 1 ? static_cast<double>(::timegm(&fields)) : 0;
}

struct Validity {
  double start_s = 0;
  double end_s = 0;
};

// Returns the periods of a server's certificate and of its chain, and none for a client.
std::vector<Validity> list_validities(SSL_CTX* context) {
  std::vector<Validity> validities;
  const auto add_validity = [&](const X509* certificate) {
    validities.push_back({convert_to_unix_time_s(X509_get0_notBefore(certificate)),
                          convert_to_unix_time_s(X509_get0_notAfter(certificate))});
  };
  if (const X509* certificate = SSL_CTX_get0_certificate(context)) add_validity(certificate);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  for (int index = 0; index < sk_X509_num(chain); ++index) add_validity(sk_X509_value(chain, index));
  return validities;
}

Status check_handshake(SSL_CTX* server_context, SSL_CTX* client_context, const std::string& host) {
  constexpr size_t kMaxFlightBytes = 1 << 20;
  constexpr int kMaxRoundTripCount = 4;
  const std::shared_ptr<SSL> server(SSL_new(server_context), SSL_free);
  const std::shared_ptr<SSL> client(SSL_new(client_context), SSL_free);
  BIO* server_transport = nullptr;
  BIO* client_transport = nullptr;
  FTA_CHECK(server && client && BIO_new_bio_pair(&server_transport, kMaxFlightBytes, &client_transport, 0) == 1);
  SSL_set_bio(server.get(), server_transport, server_transport);
  SSL_set_bio(client.get(), client_transport, client_transport);
  if (!host.empty() && !expect_tls_host(client.get(), host))
    return make_error(ErrorCode::invalid_argument, "invalid host name {:?}", host);
  for (int index = 0; index < kMaxRoundTripCount; ++index) {
    const int result = SSL_connect(client.get());
    if (result == 1) return {};
    if (SSL_get_error(client.get(), result) != SSL_ERROR_WANT_READ ||
        SSL_get_error(server.get(), SSL_accept(server.get())) == SSL_ERROR_SSL)
      break;
  }
  const std::string cause = describe_tls_error();
  const long verdict = SSL_get_verify_result(client.get());
  return make_error(ErrorCode::invalid_argument, "tls_ca_file does not verify tls_certificate_file{}: {}",
                    host.empty() ? "" : " for " + host,
                    verdict == X509_V_OK ? cause : X509_verify_cert_error_string(verdict));
}

}  // namespace

Result<TlsContext> ReloadingTlsContext::create(std::vector<std::string> paths, Loader load) {
  auto context = std::make_shared<ReloadingTlsContext>();
  context->file_stamp_ = get_file_stamp(paths);
  context->snapshot_ = FTA_TRY(load());
  context->paths_ = std::move(paths);
  context->load_ = std::move(load);
  return context;
}

Snapshot ReloadingTlsContext::get_snapshot() {
  const std::lock_guard lock(mutex_);
  if (get_monotonic_s() < retry_time_s_) return snapshot_;
  std::string stamp = get_file_stamp(paths_);
  const std::string previous_error = std::exchange(reload_error_, {});
  if (stamp == file_stamp_) return snapshot_;
  if (Result<Snapshot> loaded = load_()) {
    snapshot_ = std::move(*loaded);
    file_stamp_ = std::move(stamp);
  } else {
    retry_time_s_ = get_monotonic_s() + kCredentialReloadIntervalS;
    reload_error_ = format_tls_alarm(loaded.error());
    if (reload_error_ != previous_error) spdlog::warn("{}", reload_error_);
  }
  return snapshot_;
}

std::vector<std::string> ReloadingTlsContext::list_alarms() {
  std::vector<std::string> alarms;
  for (const auto& [start_s, end_s] : list_validities(get_snapshot().get())) {
    const double remaining_s = end_s - get_unix_time_s();
    if (remaining_s > std::min(kExpiryAlarmS, kExpiryAlarmLifetimeFraction * (end_s - start_s))) continue;
    alarms.push_back(fmt::format("a certificate of tls_certificate_file {} on {}",
                                 remaining_s > 0 ? "expires" : "expired", format_http_date(end_s)));
  }
  const std::lock_guard lock(mutex_);
  if (!reload_error_.empty()) alarms.push_back(reload_error_);
  return alarms;
}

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
  return ReloadingTlsContext::create({certificate_file, key_file},
                                     [=] { return load_server_context(certificate_file, key_file); });
}

Status check_server_tls_files(const std::string& certificate_file, const std::string& key_file,
                              const std::string& ca_path, const std::string& host) {
  const Snapshot server = FTA_TRY(load_server_context(certificate_file, key_file));
  const Validity validity = list_validities(server.get()).front();
  if (const double now_s = get_unix_time_s(); now_s < validity.start_s || now_s >= validity.end_s) {
    return make_error(ErrorCode::invalid_argument, "tls_certificate_file is valid only from {} to {}",
                      format_http_date(validity.start_s), format_http_date(validity.end_s));
  }
  const Result<Snapshot> client = load_client_context(ca_path);
  if (!client) return make_error(ErrorCode::invalid_argument, "tls_ca_file is not a list of PEM certificates");
  return check_handshake(server.get(), client->get(), host);
}

std::string format_tls_alarm(const Error& error) { return "the previous TLS files stay in use: " + error.message; }

Result<TlsContext> create_client_tls_context(const std::string& ca_path) {
  return ReloadingTlsContext::create({ca_path}, [=] { return load_client_context(ca_path); });
}

}  // namespace fta::http
