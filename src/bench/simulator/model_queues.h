// The simulator's queues, with the summaries that the catalog would keep of them.
#pragma once

#include <map>
#include <set>

#include "catalog/scheduler_operations.h"

namespace fta::simulator {

class QueueSummaries {
 public:
  // `job` is the summary of one job.
  void add_job(const catalog::QueueSummary& job);
  void remove_job(const catalog::QueueSummary& job);
  void set_min_file_bytes(TapeId tape_id, const std::string& user, int64_t min_file_bytes);

  // Returns the summaries that changed since the last call, and removes the empty ones.
  std::vector<catalog::QueueSummary> take_changes();

 private:
  using Key = std::tuple<catalog::QueueKind, int64_t, std::string>;

  std::map<Key, catalog::QueueSummary> summaries_;
  std::set<Key> changed_keys_;
};

struct ArchiveJob {
  double created_at_s = 0;
  size_t file_index = 0;
  size_t dataset_index = 0;
  friend auto operator<=>(const ArchiveJob&, const ArchiveJob&) = default;
};

// The claimable jobs of one pool and kind.
class ArchiveQueue {
 public:
  void add_job(const ArchiveJob& job);
  bool remove_job(const ArchiveJob& job);  // False if it is not queued.

  // Returns the oldest job of the dataset, or of the queue; null if there is none.
  const ArchiveJob* find_oldest_job(std::optional<size_t> dataset_index = {}) const;

 private:
  std::set<ArchiveJob> jobs_;
  std::map<size_t, std::set<ArchiveJob>> dataset_jobs_;
};

}  // namespace fta::simulator
