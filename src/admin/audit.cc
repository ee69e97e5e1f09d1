#include "admin/audit.h"

#include <future>

#include "catalog/admin_operations.h"
#include "catalog/media_operations.h"
#include "common/api.h"
#include "common/clock.h"
#include "common/progress.h"
#include "node/addressing.h"

namespace fta::admin {
namespace {

constexpr double kLeaseCheckIntervalS = 0.5;

// Checks that names, files, replicas, segments, tape totals and queues agree, in one snapshot. Reports at most 1,000
// violations.
Result<AuditReport> audit_catalog(catalog::Catalog& catalog) {
  constexpr double kTimeoutS = 3600;  // It scans every table.
  return from_json<AuditReport>(
      FTA_TRY(catalog.call_function("check_invariants", catalog::Lane::bulk, "{}", kTimeoutS)));
}

// The nodes that can audit each part, by the part's name and their role. A library and a buffer node can share a name.
using AuditPlan = std::map<std::pair<std::string, Role>, std::vector<catalog::NodeInfo>>;

Result<AuditPlan> plan_audit(const node::NodeContext& context) {
  AuditPlan plan;
  // A configured part that has never registered stays without a node, as does a library whose servers were removed.
  for (const LibraryConfig& library : context.config.libraries) plan[{library.name, Role::tape}];
  for (const auto& library : FTA_TRY(context.get_catalog().call(catalog::ListLibraries{}))) {
    if (library.tape_count > 0) plan[{library.name, Role::tape}];
  }
  for (const auto& library : FTA_TRY(context.get_catalog().call(catalog::ListLibraries{.selects_removed = true})))
    plan.erase({library.name, Role::tape});
  for (const NodeConfig& node : context.config.nodes) {
    if (node.role == Role::buffer) plan[{node.name, Role::buffer}];
  }
  std::map<std::string, std::string> library_by_node;
  for (const auto& drive : FTA_TRY(context.get_catalog().call(catalog::ListDrives{})))
    library_by_node[drive.node] = drive.library;
  for (const catalog::NodeInfo& node : FTA_TRY(context.get_catalog().call(catalog::ListNodes{})).nodes) {
    if (library_by_node.contains(node.name)) plan[{library_by_node[node.name], Role::tape}].push_back(node);
    if (node.role != Role::buffer) continue;
    const bool is_retired = node.is_removed || (node.is_drained && !node.is_alive);
    is_retired ? void(plan.erase({node.name, Role::buffer})) : plan[{node.name, Role::buffer}].push_back(node);
  }
  return plan;
}

Result<AuditReport> audit_node(const node::NodeContext& context, const catalog::NodeInfo& node,
                               const AuditRequest& request, const std::stop_token& stop) {
  if (!node.is_alive) return make_error(ErrorCode::unavailable, "node {} is down", node.name);
  std::stop_source call;
  const std::stop_callback forward_stop(stop, [&] { call.request_stop(); });
  const std::jthread lease_watcher = run_periodically(kLeaseCheckIntervalS, [&](const std::stop_token&) {
    const auto list = context.membership.get_nodes();
    const catalog::NodeInfo* current = catalog::find_node(*list, node.node_id);
    if (current != nullptr && !current->is_alive) call.request_stop();
  });
  const std::string url = node.url + kAuditPath + node::format_recipient_query(node.node_id);
  auto report = context.call_node<AuditReport>(url, request, kAuditTimeoutS, call.get_token());
  if (!report && call.stop_requested())
    return make_error(ErrorCode::unavailable, "node {} stopped answering", node.name);
  return report;
}

}  // namespace

Result<AuditOutcome> audit_cluster(const node::NodeContext& context, const AuditRequest& request,
                                   const std::stop_token& stop) {
  std::vector<std::pair<std::string, std::future<Result<AuditReport>>>> parts;
  const AuditPlan plan = FTA_TRY(plan_audit(context));
  // A list that is older than the plan would show a node that has just returned as dead.
  FTA_TRY(context.membership.refresh_nodes(context.config.settings.catalog_wait_s));
  parts.emplace_back("catalog", std::async(std::launch::async, [&] { return audit_catalog(context.get_catalog()); }));
  for (const auto& part : plan) {
    const std::string& part_name = part.first.first;
    parts.emplace_back(part_name, std::async(std::launch::async, [&] {
                         Result<AuditReport> report =
                             make_error(ErrorCode::unavailable, "no node has registered for it");
                         for (const catalog::NodeInfo& node : part.second) {
                           report = audit_node(context, node, request, stop);
                           if (report || stop.stop_requested()) break;
                         }
                         return report;
                       }));
  }
  const ExpectedWait wait;
  AuditOutcome outcome;
  for (auto& [name, pending_report] : parts) {
    const Result<AuditReport> report = pending_report.get();
    if (!report) {
      outcome.errors.push_back(fmt::format("{}: {}", name, report.error().message));
      continue;
    }
    outcome.checked_count += report->checked_count;
    for (const auto& [kind, subject, detail] : report->violations)
      outcome.violations.push_back({name, kind, subject, detail});
  }
  outcome.is_complete = outcome.errors.empty();
  return outcome;
}

}  // namespace fta::admin
