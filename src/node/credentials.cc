#include "node/credentials.h"

#include <spdlog/spdlog.h>

#include "auth/stored_revocation_version.h"
#include "catalog/admin_operations.h"
#include "catalog/revocation_operations.h"
#include "common/clock.h"
#include "node/addressing.h"

namespace fta::node {

Status Credentials::refresh_keys() {
  FTA_TRY(tokens_.reload_keys());
  std::string key_id = tokens_.get_active_key_id();
  if (key_id == active_key_id_) return {};
  // The token has no expiry, so that a clock jump cannot separate the nodes.
  client_.set_bearer_token(
      FTA_TRY(tokens_.create_token({format_node_subject(node_name_), "fta.internal", std::nullopt})));
  active_key_id_ = std::move(key_id);
  spdlog::info("signing with key {}", active_key_id_);
  return {};
}

Status Credentials::refresh_revocations(catalog::Membership& membership, double max_age_s) {
  const double called_at_s = get_monotonic_s();
  const double min_time_s = called_at_s - max_age_s;
  const auto is_current = [&] {
    const bool is_recent =
        std::max(membership.get_revocations_confirmed_at_s(), load_started_at_s_.load()) >= min_time_s;
    tokens_.set_url_clock_offset(membership.get_catalog_clock_offset_s());
    return is_recent && membership.get_revocations_version() == revocations_version_;
  };
  if (is_current()) return {};
  // ThreadSanitizer does not intercept the wait on the steady clock.
  const std::unique_lock lock(load_mutex_, std::chrono::system_clock::now() + Seconds(settings_.catalog_wait_s));
  if (is_current()) return {};
  if (!lock) return make_error(ErrorCode::unavailable, "the catalog is unavailable: it has not listed the revocations");
  const double started_at_s = get_monotonic_s();
  const int64_t version = membership.get_revocations_version();
  if (version < 0) return make_error(ErrorCode::unavailable, "no heartbeat has been answered yet");
  const catalog::UserScope cluster_scope("");
  const auto revocations = FTA_TRY(
      membership.get_catalog().call(catalog::ListRevocations{}, called_at_s + settings_.catalog_wait_s - started_at_s));
  tokens_.set_revocations(revocations);
  if (!revocations.empty()) max_listed_version_ = std::ranges::max(revocations, {}, &auth::Revocation::version).version;
  if (version != revocations_version_) {
    const std::lock_guard record_lock(record_mutex_);
    loaded_record_ = std::make_shared<RestrictionRecord>(
        RestrictionRecord{membership.get_catalog().get_position(), {.revocations = revocations}});
  }
  revocations_version_ = version;
  load_started_at_s_ = started_at_s;
  return {};
}

Status Credentials::store_revocation_version(const std::filesystem::path& cluster_directory) {
  const int64_t version = max_listed_version_;
  if (version == stored_version_) return {};
  FTA_TRY(auth::store_revocation_version(cluster_directory, node_name_, version));
  stored_version_ = version;
  return {};
}

Status Credentials::store_revocations(const std::filesystem::path& cluster_directory) {
  std::unique_lock lock(record_mutex_);
  const auto record = loaded_record_;
  lock.unlock();
  if (record == stored_record_) return {};
  FTA_TRY(store_restriction_record(cluster_directory, "node-" + node_name_, *record));
  stored_record_ = record;
  return {};
}

Status Credentials::store_restricted_names(catalog::Membership& membership,
                                           const std::filesystem::path& cluster_directory) {
  const int64_t version = revocations_version_;
  if (version == restricted_names_version_) return {};
  catalog::Catalog& catalog = membership.get_catalog();
  const catalog::RestrictedNames names = FTA_TRY(catalog.call(catalog::ListRestrictedNames{}));
  const RestrictionRecord record{catalog.get_position(), {{}, names.protected_paths, names.disabled_tapes}};
  FTA_TRY(store_restriction_record(cluster_directory, "names-" + node_name_, record));
  restricted_names_version_ = version;
  return {};
}

}  // namespace fta::node
