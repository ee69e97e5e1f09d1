#include "node/audit_route.h"

#include <spdlog/spdlog.h>

#include "common/progress.h"
#include "http/cancellation.h"

namespace fta::node {

void add_audit_route(const NodeContext& context, AuditFunction audit) {
  context.add_route("POST", kAuditPath, auth::Permission::internal,
                    [audit = std::move(audit)](http::Exchange& exchange, const auth::Principal&) -> Status {
                      const auto request = FTA_TRY(exchange.read_json<AuditRequest>());
                      const ExpectedWait wait;  // It lists whole disks.
                      const Result<AuditReport> report = http::run_cancellable_task(
                          exchange, [&](const std::stop_token& stop) { return audit(request.is_deep, stop); });
                      if (report) return exchange.respond_json(*report);
                      spdlog::warn("the audit is incomplete: {}", report.error().message);
                      return tl::unexpected(report.error());
                    });
}

Status check_audit_not_cancelled(const std::stop_token& stop, const AuditReport& partial_report) {
  if (!stop.stop_requested()) return {};
  return make_error(ErrorCode::cancelled, "cancelled at checked_count={}", partial_report.checked_count);
}

}  // namespace fta::node
