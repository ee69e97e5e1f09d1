#include "cli/reports.h"

#include "catalog/node_operations.h"
#include "common/standard_streams.h"

namespace fta::cli {
namespace {

struct NodeRow {
  std::string name;
  Role role = Role::buffer;
  std::string state;
  std::string failure_domain;
  std::optional<int64_t> used_bytes;
  std::optional<int64_t> capacity_bytes;
  std::string url;
  FTA_FIELDS(NodeRow, name, role, state, failure_domain, used_bytes, capacity_bytes, url)
};

std::string format_oldest(std::optional<double> age_s) { return age_s ? ", oldest " + format_duration(*age_s) : ""; }

std::string format_status(const catalog::ClusterStatus& status) {
  const auto& [now_s, buffer, tape, queues, reclaim, classes, drives, nodes, backups, counters, alarms] = status;
  std::string text = fmt::format("Buffer    {} of {} used; {} available to uploads; {} pinned\n",
                                 format_bytes(buffer.used_bytes), format_bytes(buffer.capacity_bytes),
                                 format_bytes(buffer.ingest_available_bytes), format_bytes(buffer.pinned_bytes));
  text += fmt::format("Archive   {} ({}) not yet on all their tapes{}; {} queued\n",
                      format_count(buffer.unarchived_files, "file"), format_bytes(buffer.unarchived_bytes),
                      format_oldest(buffer.oldest_unarchived_age_s), format_count(queues.archive_jobs, "job"));
  text += fmt::format("Recall    {} ({}) queued{}\n", format_count(queues.recall_jobs, "file"),
                      format_bytes(queues.recall_bytes), format_oldest(queues.oldest_recall_age_s));
  text += fmt::format("Tape      {} live of {}; {} so far\n", format_bytes(tape.live_bytes),
                      format_bytes(tape.capacity_bytes), format_count(tape.mount_count, "mount"));
  for (const catalog::PoolStatus& pool : tape.pools) {
    text += fmt::format("          {}: {}, {} scratch, {} free\n", pool.name, format_count(pool.tape_count, "tape"),
                        pool.scratch_tape_count, format_bytes(pool.free_bytes));
  }
  text +=
      fmt::format("Reclaim   {} dead{} (deadline {}); {} repacking; {} pending\n", format_bytes(tape.dead_bytes),
                  format_oldest(reclaim.oldest_delete_age_s), format_duration(reclaim.deadline_s),
                  format_count(reclaim.repacking_tape_count, "tape"), format_count(reclaim.pending_purges, "purge"));
  if (classes.mismatched_files > 0 || classes.pending_scans > 0) {
    text += fmt::format("Classes   {} ({}) not in their directory's class{}; {} migrating\n",
                        format_count(classes.mismatched_files, "file"), format_bytes(classes.mismatched_bytes),
                        classes.pending_scans > 0 ? " so far" : "", classes.migrating_files);
  }
  text +=
      fmt::format("Drives    {} of {} usable, {} busy\n", drives.usable_count, drives.total_count, drives.busy_count);
  for (const catalog::BackupStatus& backup : backups) {
    text += fmt::format(
        "Backup    {}: {}\n", backup.node,
        backup.age_s ? fmt::format("last base backup {} ago", format_duration(*backup.age_s)) : "no base backup");
  }
  text += fmt::format("Nodes     {} of {} alive; leader {}", nodes.alive_count, nodes.total_count,
                      nodes.leader.empty() ? "none" : nodes.leader);
  for (const catalog::Alarm& alarm : alarms)
    text += fmt::format("\nALARM     {}: {}", alarm.source, escape_for_terminal(alarm.message));
  return text;
}

// Prints every page of `listing`, whose member `cursor` takes the `key` of the previous page's last row.
template <class Listing>
Status print_pages(const Session& session, Listing listing, auto cursor, auto key) {
  using Row = typename Listing::Response::value_type;
  std::vector<Row> rows;
  while (true) {
    const auto page = FTA_TRY(session.client.call_admin(listing));
    rows.insert(rows.end(), page.begin(), page.end());
    if (std::ssize(page) < listing.limit) return session.print_rows<Row>(rows);
    listing.*cursor = page.back().*key;
  }
}

}  // namespace

Status show_status(const Session& session) {
  const catalog::ClusterStatus status = FTA_TRY(session.client.get_status());
  session.print_outcome(to_json(status), format_status(status));
  return {};
}

Status run_audit(const Session& session, bool is_deep) {
  const AuditOutcome outcome = FTA_TRY(session.client.run_audit(is_deep));
  const std::string violations = format_count(std::ssize(outcome.violations), "violation");
  session.print_outcome(to_json(outcome),
                        fmt::format("{}Checked {}: {}", format_table(to_json(outcome.violations).as_array()),
                                    format_count(outcome.checked_count, "item"), violations));
  for (const std::string& error : outcome.errors)
    print_diagnostic(fmt::format("fta: not audited: {}\n", escape_for_terminal(error)));
  if (!outcome.violations.empty()) return make_error(ErrorCode::internal, "the audit found {}", violations);
  if (!outcome.is_complete) return make_error(ErrorCode::unavailable, "the audit is incomplete");
  return {};
}

Status explain_file(const Session& session, const std::string& path) {
  const auto reasons =
      FTA_TRY(session.client.call<catalog::ExplainFile::Response>(catalog::kExplainTarget, catalog::ExplainFile{path}));
  std::string text;
  for (const catalog::WaitReason& reason : reasons) {
    text += fmt::format("{}{}, waiting for {}: {}", text.empty() ? "" : "\n", reason.job,
                        format_duration(reason.waiting_s), escape_for_terminal(reason.detail));
  }
  session.print_outcome(to_json(reasons), reasons.empty() ? "The file has no queued archive or recall job" : text);
  return {};
}

Status list_tapes(const Session& session, catalog::DescribeTapes filter) {
  return print_pages(session, std::move(filter), &catalog::DescribeTapes::after_tape_id, &catalog::TapeRow::tape_id);
}

Status list_lost_files(const Session& session) {
  return print_pages(session, catalog::ListLostFiles{}, &catalog::ListLostFiles::after_file_id,
                     &catalog::LostFile::file_id);
}

Status list_nodes(const Session& session) {
  const catalog::NodeListing list = FTA_TRY(session.client.call_admin(catalog::ListNodes{}));
  std::vector<NodeRow> rows;
  for (const catalog::NodeInfo& node : list.nodes) {
    if (node.is_removed) continue;
    const char* state = !node.is_alive                                ? "dead"
                        : node.role == Role::buffer && !node.is_ready ? "starting"
                        : node.is_draining                            ? (node.is_drained ? "drained" : "draining")
                        : node.incarnation == list.leader_incarnation ? "leader"
                                                                      : "up";
    NodeRow& row = rows.emplace_back(NodeRow{node.name, node.role, state, node.failure_domain, {}, {}, node.url});
    if (node.role == Role::buffer)
      std::tie(row.used_bytes, row.capacity_bytes) = std::pair(node.buffer.used_bytes, node.buffer.capacity_bytes);
  }
  std::ranges::sort(rows, {}, &NodeRow::name);
  return session.print_rows<NodeRow>(rows);
}

}  // namespace fta::cli
