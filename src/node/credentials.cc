#include "node/credentials.h"

#include <spdlog/spdlog.h>

#include "catalog/revocation_operations.h"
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

Status Credentials::refresh_revocations(catalog::Membership& membership) {
  const int64_t version = membership.get_revocations_version();
  if (version < 0) return make_error(ErrorCode::unavailable, "no heartbeat has been answered yet");
  tokens_.set_url_clock_offset(membership.get_catalog_clock_offset_s());
  if (version == revocations_version_) return {};
  tokens_.set_revocations(FTA_TRY(membership.get_catalog().call(catalog::ListRevocations{})));
  revocations_version_ = version;
  return {};
}

}  // namespace fta::node
