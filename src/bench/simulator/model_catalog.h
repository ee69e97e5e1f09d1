// An in-memory model of the catalog's files, tapes and queues. It follows the SQL functions, less failures and locks.
#pragma once

#include <deque>

#include "bench/replay/report.h"
#include "bench/replay/trace.h"
#include "bench/simulator/model_buffer.h"
#include "bench/simulator/model_queues.h"
#include "tape/session_limits.h"

namespace fta::simulator {

struct ModelTape {
  catalog::TapeInfo info;
  std::map<int64_t, size_t> segments;  // File indexes by position, like recall_jobs.
  std::map<int64_t, size_t> recall_jobs;
  std::vector<size_t> dataset_indexes;  // The last ones that it was given.
  bool is_loaded = false;
  bool is_repack_mount = false;
  std::optional<catalog::MountKind> mount_kind;
};

inline size_t get_pool_index(const ModelTape& tape) { return tape.info.pool_id.value - 1; }

struct ModelFile {
  struct Copy {
    ModelTape* tape = nullptr;
    int64_t position = 0;
    std::optional<double> job_created_at_s;  // Set while it has an archive job, claimed or not.
    bool is_repack_job = false;

    bool is_repacking() const { return tape->info.is_repacking && position >= tape->info.repack_position; }
  };
  struct Request {
    std::string user;
    double created_at_s = 0;
    int64_t file_count = 0;
  };

  int64_t size = 0;
  int64_t length = 0;  // On tape.
  size_t dataset_index = 0;
  double acknowledged_at_s = 0;
  bool is_archived = false;
  bool is_deleted = false;
  bool was_requested = false;
  std::vector<Copy> copies;  // By pool.
  std::vector<Request> requests;
  std::optional<catalog::QueueSummary> recall_job;
};

struct ModelDataset {
  int file_count = 0;
  std::vector<double> request_times_s;  // The last ones, in order.
};

// What a write mount asks for; see catalog::ClaimArchiveJobs.
struct Claim {
  bool is_repack = false;
  double max_bypass_s = 0;
  tape::ClaimSize size{};
  int64_t tape_free_bytes = 0;
  bool is_tape_full = false;
  bool is_waiting = false;
  bool is_batch = false;
};

class ModelCatalog {
 public:
  ModelCatalog(const Settings& settings, const bench::Trace& trace);

  // Users' operations. put_file returns false if the buffer is full.
  bool put_file(const std::string& path, int64_t size);
  void recall_files(const std::string& user, const std::vector<std::string>& paths);
  void delete_file(const std::string& path);
  void delete_directory(const std::string& path);

  // The drives' operations.
  std::vector<size_t> claim_jobs(ModelTape& tape, Claim& claim);
  void release_jobs(const ModelTape& tape, const std::deque<size_t>& file_indexes);
  void record_erasure(ModelTape& tape);  // Of the dead bytes after the end of data.
  void record_segments(ModelTape& tape, const std::deque<size_t>& file_indexes);
  // Returns the position and file of the job that a read mount serves next. Precondition: the tape has a job.
  std::pair<int64_t, size_t> select_recall_job(const ModelTape& tape, int64_t head_position) const;
  catalog::PrefetchOffer get_prefetch_offer(const ModelTape& tape, int64_t position);
  // The file id of the result is the file's index.
  catalog::Segment describe_segment(size_t file_index, int64_t position) const;
  void publish_recall(size_t file_index);
  void recompute_min_file_bytes(const ModelTape& tape);
  ModelTape& change_tape(TapeId tape_id);  // The next view includes it.

  // The leader's operations. The view has no drives.
  catalog::SchedulerView take_view();
  void apply_decisions(const catalog::ApplyDecisions& decisions);

  ModelTape& get_tape(TapeId tape_id) { return tapes_.at(tape_id.value - 1); }
  const ModelFile& get_file(size_t file_index) const { return files_[file_index]; }

  double now_s = 0;
  ModelBuffer buffer;
  std::set<const ModelTape*> write_tapes;  // Those with a write mount.
  int64_t unfinished_count = 0;            // Unarchived files and waiting requests.
  int64_t dead_bytes = 0;
  bench::WaitSamples waits;
  bench::Report report;

 private:
  void add_tapes(const bench::Trace& trace);
  void preload_files(const bench::Trace& trace);
  size_t add_file(const std::string& path, int64_t size);
  void add_dead_bytes(ModelTape& tape, int64_t position, int64_t byte_count);
  void start_repacks(const catalog::ApplyDecisions& decisions);
  void reclaim_tape(ModelTape& tape) const;
  void append_segment(ModelTape& tape, size_t file_index);
  void remove_segment(ModelFile& file, size_t pool_index);
  void purge_file(size_t file_index);
  void reconcile_file(size_t file_index);
  void record_dataset_requests(const std::vector<size_t>& file_indexes);
  std::optional<catalog::PopularDataset> find_popular_dataset(size_t dataset_index) const;  // Without segments.
  void queue_recall(size_t file_index, bool is_rerouting);
  void remove_recall_job(ModelFile& file);
  int get_read_cost(const ModelTape& tape) const;
  std::optional<size_t> select_dataset(const ModelTape& tape, const ArchiveQueue& queue, const Claim& claim);
  std::vector<size_t> take_jobs(ModelTape& tape, Claim& claim);
  void queue_archive_job(size_t file_index, size_t pool_index);
  bool unqueue_archive_job(size_t file_index, size_t pool_index);
  catalog::QueueSummary summarize_archive_job(size_t file_index, size_t pool_index, bool is_held) const;

  const Settings settings_;
  std::vector<ModelTape> tapes_;
  std::vector<ModelFile> files_;
  std::vector<ModelDataset> datasets_;
  std::map<std::string, size_t> file_indexes_;
  std::map<std::string, size_t> dataset_indexes_;
  std::map<std::pair<size_t, bool>, ArchiveQueue> archive_queues_;  // By pool index and is_repack.
  QueueSummaries summaries_;
  std::set<TapeId> changed_tape_ids_;
  std::map<LibraryId, catalog::LibraryCost> library_costs_;
  std::vector<TapeId> expedited_tape_ids_;
  int64_t small_request_file_count_ = 0;
  double popularity_window_s_ = 0;
  int64_t tick_ = 0;
};

}  // namespace fta::simulator
