#include "catalog_member/findings_publisher.h"

#include "catalog/connection.h"
#include "common/json.h"

namespace fta::catalog_member {

constexpr double kPublishTimeoutS = 5;

Status FindingsPublisher::publish_findings(const PeerStates& states, const DisputedIds& disputed_ids) {
  json::object alarms;
  for (const auto& [name, state] : states) {
    if (!state.warning.empty()) alarms[name] = state.warning;
    if (const std::string finding = describe_finding(state); !finding.empty()) alarms[name] = finding;
    if (!state.tls_alarm.empty()) alarms.emplace(name, state.tls_alarm);  // Unless it has a more urgent alarm.
  }
  // There is one source, so that a new primary replaces the disputes of its predecessor.
  const std::string request = json::serialize(json::object{{"source", "catalog"},
                                                           {"alarms", alarms},
                                                           {"file_ids", json::value_from(disputed_ids.file_ids)},
                                                           {"tape_ids", json::value_from(disputed_ids.tape_ids)}});
  if (request == published_request_) return {};
  if (!has_extensions_) FTA_TRY(install_extensions(member_, {}));
  has_extensions_ = true;
  const catalog::AbandonCheck is_overdue = catalog::make_deadline_check(kPublishTimeoutS);
  const auto connection = FTA_TRY(catalog::Connection::open(member_, is_overdue));
  // Nothing waits for a standby: the next primary publishes again.
  FTA_TRY(connection->execute_sql("SET synchronous_commit = local; SET ROLE fta", {}, is_overdue));
  // The first ftad installs the function.
  if (FTA_TRY(connection->execute_sql("SELECT to_regproc('fta.set_member_findings')", {}, is_overdue)).empty()) {
    return {};
  }
  FTA_TRY(connection->execute_sql("SELECT fta.set_member_findings($1)", {request.c_str()}, is_overdue));
  published_request_ = request;
  return {};
}

void FindingsPublisher::reset() {
  has_extensions_ = false;
  published_request_.clear();
}

}  // namespace fta::catalog_member
