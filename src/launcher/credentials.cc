#include "launcher/credentials.h"

#include "auth/signing_keys.h"
#include "auth/stored_revocation_version.h"
#include "catalog/catalog.h"
#include "catalog/revocation_operations.h"
#include "catalog_member/member_certificates.h"
#include "common/clock.h"
#include "common/file_stamp.h"

namespace fta::launcher {
namespace {

namespace fs = std::filesystem;
using Keys = std::vector<auth::SigningKey>;

void wait_for_reload() { sleep_for(2 * kCredentialReloadIntervalS); }

Status change_keys(const fs::path& directory, const std::function<Status(Keys&)>& change) {
  const std::string secrets_directory = FTA_TRY(read_cluster_config(directory)).secrets_directory;
  const File lock = FTA_TRY(Host::lock(secrets_directory));
  Keys keys = FTA_TRY(auth::read_signing_keys(secrets_directory));
  FTA_TRY(change(keys));
  FTA_TRY(auth::write_signing_keys(secrets_directory, keys));
  wait_for_reload();
  return {};
}

Result<Keys::iterator> find_key(Keys& keys, const std::string& key_id) {
  if (const auto key = std::ranges::find(keys, key_id, &auth::SigningKey::id); key != keys.end()) return key;
  return make_error(ErrorCode::not_found, "this machine has no signing key {:?}; see `fta key ls`", key_id);
}

Result<int64_t> fetch_revocation_version(const ClusterConfig& config, const std::string& subject, double timeout_s) {
  const auto revocations = FTA_TRY(catalog::Catalog(config).call(catalog::ListRevocations{}, timeout_s));
  for (const auth::Revocation& revocation : revocations) {
    if (revocation.kind == auth::RevocationKind::subject && revocation.name == subject) return revocation.version;
  }
  return 0;
}

// A hung disk must not block the caller, which holds the lock of the cluster directory.
Status update_member_copies(const NodeConfig& node, const Result<http::TlsContents>& files) {
  constexpr double kTimeoutS = 20;
  const auto update_copies = [&] { return catalog_member::update_tls_copies(node.data_directory, files); };
  const std::optional<int> exit_status = run_disk_task([&] { return update_copies() ? 0 : 1; }, kTimeoutS);
  if (!exit_status) {
    return make_error(ErrorCode::timeout, "cannot copy the TLS files to {} within {} s", node.data_directory,
                      kTimeoutS);
  }
  return *exit_status == 0 ? Status() : update_copies();  // The repeat yields the error.
}

}  // namespace

Status copy_member_certificates(Host& host) {
  const Settings& settings = host.get_config().settings;
  if (settings.tls_certificate_file.empty()) return {};
  Status outcome;
  for (const NodeConfig& node : host.get_config().nodes) {
    const auto local = std::ranges::find(host.get_status().nodes, node.name, &NodeStatus::name);
    if (local == host.get_status().nodes.end()) continue;
    const Result<http::TlsContents> files = http::read_usable_tls_files(settings, node);
    const Status status = node.role == Role::catalog && local->pid != 0 ? update_member_copies(node, files)
                                                                        : files.map([](const auto&) {});
    if (outcome) outcome = status;
  }
  return outcome;
}

Status reload_certificates(const fs::path& directory) {
  const File lock = FTA_TRY(Host::lock(directory));
  Host host = FTA_TRY(Host::open(directory));
  if (host.get_config().settings.tls_certificate_file.empty()) {
    return make_error(ErrorCode::invalid_argument, "the cluster has no tls_certificate_file");
  }
  return copy_member_certificates(host).map(wait_for_reload);
}

std::optional<int64_t> find_revocation_version(const fs::path& directory, const ClusterConfig& config,
                                               const std::string& subject) {
  if (const auto version = fetch_revocation_version(config, subject, /*timeout_s=*/5)) return *version;
  fmt::print(stderr,
             "fta: the catalog does not answer. The new token is refused if {:?} has a revocation that no node of "
             "this machine has loaded\n",
             subject);
  return auth::read_revocation_version(directory);
}

Status update_new_admin_token(Host& host) {
  // The timeout is short because the first machines of a new cluster have no catalog yet.
  const int64_t version = fetch_revocation_version(host.get_config(), kAdminSubject, /*timeout_s=*/1).value_or(0);
  if (version > 0) host.get_status().admin_token = FTA_TRY(get_admin_token(host.get_config(), "", version));
  return {};
}

Status renew_admin_token(const fs::path& directory) {
  const File lock = FTA_TRY(Host::lock(directory));
  Host host = FTA_TRY(Host::open(directory));
  host.get_status().admin_token = FTA_TRY(
      get_admin_token(host.get_config(), "", find_revocation_version(directory, host.get_config(), kAdminSubject)));
  return host.save_status();
}

Result<std::string> add_signing_key(const fs::path& directory) {
  const auth::SigningKey key = FTA_TRY(auth::parse_signing_key(auth::generate_private_key()));
  FTA_TRY(change_keys(directory, [&](Keys& keys) {
    keys.push_back(key);
    return Status();
  }));
  return key.id;
}

Status activate_signing_key(const fs::path& directory, const std::string& key_id) {
  const auto activate = [&](Keys& keys) -> Status {
    std::iter_swap(keys.begin(), FTA_TRY(find_key(keys, key_id)));
    return {};
  };
  FTA_TRY(change_keys(directory, activate));
  return renew_admin_token(directory);
}

Status retire_signing_key(const fs::path& directory, const std::string& key_id) {
  return change_keys(directory, [&](Keys& keys) -> Status {
    const auto key = FTA_TRY(find_key(keys, key_id));
    if (key == keys.begin()) {
      return make_error(ErrorCode::precondition_failed, "key {} is active; activate another one first", key_id);
    }
    keys.erase(key);
    return {};
  });
}

}  // namespace fta::launcher
