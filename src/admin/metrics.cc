#include "admin/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <cmath>

#include "common/api.h"

namespace fta::admin {
namespace {

struct Sample {
  const char* name;  // Follows "fta_cluster_". The suffix "_total" makes it a counter.
  double value;
  const char* help;

  template <class Number>
  Sample(const char* sample_name, Number number, const char* description)
      : name(sample_name), value(number), help(description) {}
};

void add_sample(std::vector<prometheus::MetricFamily>& families, const Sample& sample,
                std::vector<prometheus::ClientMetric::Label> labels = {}) {
  const std::string name = std::string("fta_cluster_") + sample.name;
  auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
  if (family == families.end()) {
    family = families.insert(
        family, {name, sample.help,
                 name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
  }
  family->metric.push_back({.label = std::move(labels), .counter = {sample.value}, .gauge = {sample.value}});
}

}  // namespace

catalog::ClusterStatus add_cluster_alarms(catalog::ClusterStatus status) {
  const auto raise = [&](std::string message) { status.alarms.push_back({"cluster", std::move(message)}); };
  if (status.tape.lost_file_count > 0) {
    raise(
        fmt::format("files with no healthy tape copy and no replica: {}; see `fta lost`", status.tape.lost_file_count));
  }
  if (status.tape.damaged_copy_count > 0) {
    raise(
        fmt::format("tape copies that are damaged or lost, and not yet rewritten: {}", status.tape.damaged_copy_count));
  }
  return status;
}

std::string format_metrics(const catalog::ClusterStatus& status) {
  const auto& [now_s, buffer, tape, queues, reclaim, classes, drives, nodes, backups, counters, alarms] = status;
  const std::initializer_list<Sample> samples{
      {"buffer_capacity_bytes", buffer.capacity_bytes, "Capacity of the live buffer nodes."},
      {"buffer_used_bytes", buffer.used_bytes, "Bytes in replicas, evictable ones included."},
      {"buffer_available_bytes", buffer.ingest_available_bytes, "Free or evictable bytes that uploads can reserve."},
      {"unarchived_bytes", buffer.unarchived_bytes, "Size of the files that lack a required tape copy."},
      {"unarchived_files", buffer.unarchived_files, "Files that lack a required tape copy."},
      {"oldest_unarchived_age_seconds", buffer.oldest_unarchived_age_s.value_or(0), "Age of the oldest of them."},
      {"pinned_bytes", buffer.pinned_bytes, "Bytes that stage requests have pinned."},
      {"archive_jobs", queues.archive_jobs, "Tape copies to write."},
      {"recall_jobs", queues.recall_jobs, "Files to recall."},
      {"recall_bytes", queues.recall_bytes, "Bytes to recall."},
      {"tape_capacity_bytes", tape.capacity_bytes, "Capacity of all tapes."},
      {"tape_live_bytes", tape.live_bytes, "Payload of live tape copies."},
      {"tape_dead_bytes", tape.dead_bytes, "Payload of deleted tape copies that is not yet reclaimed."},
      {"mounts_total", tape.mount_count, "Physical tape loads."},
      {"tape_read_bytes_total", tape.read_bytes, "Bytes read from tape."},
      {"tape_written_bytes_total", tape.written_bytes, "Bytes written to tape."},
      {"damaged_copies", tape.damaged_copy_count, "Tape copies that are damaged or lost, and not yet rewritten."},
      {"lost_files", tape.lost_file_count, "Files with no healthy tape copy and no replica."},
      {"pending_purges", reclaim.pending_purges, "Deleted directories and file lists that await the purge."},
      {"oldest_delete_age_seconds", reclaim.oldest_delete_age_s.value_or(0), "Age of the oldest unreclaimed delete."},
      {"reclaim_deadline_seconds", reclaim.deadline_s, "The setting reclaim_deadline_s."},
      {"mismatched_files", classes.mismatched_files, "Files whose class differs from their directory's."},
      {"migrating_files", classes.migrating_files, "Files that a migration is giving another class."},
      {"drives", drives.total_count, "Registered drives."},
      {"usable_drives", drives.usable_count, "Drives that are up, not faulty, and on a live server."},
      {"busy_drives", drives.busy_count, "Drives with a mount."},
      {"dead_nodes", nodes.total_count - nodes.alive_count, "Nodes whose lease has expired."},
      {"alarms", alarms.size(), "Alarms that `fta status` shows."}};
  std::vector<prometheus::MetricFamily> families;
  for (const Sample& sample : samples) add_sample(families, sample);
  for (const catalog::PoolStatus& pool : tape.pools) {
    add_sample(families, {"scratch_tapes", pool.scratch_tape_count, "Empty tapes that are enabled."},
               {{"pool", pool.name}});
    add_sample(families, {"pool_free_bytes", pool.free_bytes, "Space on tapes that take writes."},
               {{"pool", pool.name}});
  }
  for (const catalog::BackupStatus& backup : backups) {
    add_sample(families, {"backup_age_seconds", backup.age_s.value_or(INFINITY), "Age of the newest base backup."},
               {{"node", backup.node}});
    add_sample(families, {"backup_max_age_seconds", backup.max_age_s, "The age at which a base backup is too old."},
               {{"node", backup.node}});
  }
  for (const auto& [name, value] : counters) {
    if (!name.starts_with(kDriveSecondsPrefix)) continue;
    add_sample(families, {"drive_seconds_total", value, "Drive time by activity."},
               {{"activity", name.substr(kDriveSecondsPrefix.size())}});
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace fta::admin
