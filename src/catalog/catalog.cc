#include "catalog/catalog.h"

#include "catalog/transport.h"
#include "common/clock.h"
#include "common/progress.h"

namespace fta::catalog {
namespace {

thread_local std::string current_user;

}  // namespace

UserScope::UserScope(std::string user) : previous_user_(std::exchange(current_user, std::move(user))) {}

UserScope::~UserScope() { current_user = std::move(previous_user_); }

std::string UserScope::get_current_user() { return current_user; }

Catalog::Catalog(const ClusterConfig& config, CatalogOptions options)
    : on_request_commit_(options.on_request_commit),
      transport_(std::make_unique<Transport>(config, std::move(options))),
      default_timeout_s_(config.settings.catalog_wait_s) {}

Catalog::~Catalog() = default;

Result<json::value> Catalog::call_function(const std::string& function, Lane lane, const std::string& request,
                                           std::optional<double> timeout_s, Durability durability) {
  const double deadline_s = get_monotonic_s() + timeout_s.value_or(default_timeout_s_);
  Result<json::value> response =
      transport_
          ->execute_with_retries({.name = function, .lane = lane, .durability = durability, .user = current_user},
                                 request, deadline_s)
          .and_then(parse_response);
  report_progress();
  if (!response && response.error().code == ErrorCode::unavailable) report_outage();
  // To callers, `corrupt` describes a replica or a tape. This call can succeed once another member is the primary.
  if (!response && response.error().code == ErrorCode::corrupt) {
    return make_error(ErrorCode::unavailable, "the catalog is damaged: {}", response.error().message);
  }
  return response;
}

Status Catalog::execute_utility_statement(const std::string& sql, const std::stop_token& stop) {
  FTA_TRY(transport_->execute_with_retries({.lane = Lane::utility}, sql, get_monotonic_s() + kUtilityTimeoutS, stop));
  return {};
}

Subscription Catalog::subscribe(const std::string& topic, PushCallback callback) {
  return transport_->subscribe(topic, std::move(callback));
}

CatalogPosition Catalog::get_position() const { return transport_->get_position(); }

void Catalog::shut_down() { transport_->shut_down(); }

}  // namespace fta::catalog
