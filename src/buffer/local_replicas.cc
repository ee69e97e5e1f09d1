#include "buffer/local_replicas.h"

#include <spdlog/spdlog.h>

#include "common/fault_point.h"

namespace fta::buffer {
namespace {

constexpr size_t kMaxSuspectCount = 100'000;  // The scrubber finds the others again.
constexpr int64_t kUncachedReadCount = 2;
constexpr double kNoticeWaitS = 0.25;

SpaceLedger make_ledger(const Settings& settings) {
  const auto get_floor_bytes = [&](double fraction) {
    return static_cast<int64_t>(fraction * static_cast<double>(settings.buffer_capacity_bytes));
  };
  return {settings.buffer_capacity_bytes,
          {get_floor_bytes(settings.ingest_floor_fraction), get_floor_bytes(settings.recall_floor_fraction),
           get_floor_bytes(settings.repack_floor_fraction)}};
}

// A close can hang like any other operation, and that of an unfinished file also unlinks it.
template <class FileHolder>
void close_file(HangDetector& hang_detector, FileHolder& file) {
  const auto reset_file = [&] {
    file.reset();
    return true;
  };
  if (file) hang_detector.watch_operation(reset_file, file->get_record().size);
}

// Polls an AbandonCheck between the disk operations of a stream, which cannot be interrupted.
class AbandonPoller {
 public:
  explicit AbandonPoller(AbandonCheck should_abandon) : should_abandon_(std::move(should_abandon)) {}

  Status add_bytes(int64_t byte_count) {
    unpolled_bytes_ += byte_count;
    if (unpolled_bytes_ < kDirectBufferBytes || !should_abandon_) return {};
    unpolled_bytes_ = 0;
    return should_abandon_() ? make_error(ErrorCode::cancelled, "this buffer node is slow") : Status();
  }

 private:
  const AbandonCheck should_abandon_;
  int64_t unpolled_bytes_ = 0;
};

// Holds no reference, and reports no suspect: the file is still being written.
class PartialReader final : public ReplicaReader {
 public:
  PartialReader(HangDetector& hang_detector, ReplicaFileReader file)
      : hang_detector_(hang_detector), file_(std::move(file)) {}

  ~PartialReader() override { close_file(hang_detector_, file_); }

  Result<std::string_view> read() override {
    return hang_detector_.watch_operation([&] { return file_->read(); });
  }

 private:
  HangDetector& hang_detector_;
  std::optional<ReplicaFileReader> file_;
};

}  // namespace

// Before it refuses, applies the notices that the catalog already holds: they can make replicas evictable.
template <class Reserve>
Status LocalReplicas::reserve_with_current_states(Reserve reserve) {
  Status status = reserve();
  if (!status && status.error().code == ErrorCode::buffer_full) {
    poll_trigger.wait_for_notices(kNoticeWaitS);
    status = reserve();
    if (!status) ++counters.refused_reservation_count;
  }
  if (table.needs_eviction()) poll_trigger.request_poll();
  return status;
}

class LocalReplicas::Sink final : public ReplicaSink {
 public:
  Sink(LocalReplicas& local, const SinkRequest& request, const AbandonCheck& should_abandon)
      : local_(local),
        request_(request),
        abandon_poller_(should_abandon),
        file_(new ReplicaFileWriter(local.store.create_file(request.key))) {}

  ~Sink() override {
    close_file(local_.hang_detector, file_);
    if (!is_complete_) local_.table.erase(get_id());
  }

  Status write(std::string_view data) override {
    const int64_t size = file_->get_record().size + std::ssize(data);
    if (size > request_.size.value_or(size)) return reject_size(size);
    FTA_TRY(abandon_poller_.add_bytes(std::ssize(data)));
    FTA_TRY(local_.reserve_with_current_states([&] { return local_.table.extend_reservation(get_id(), size); }));
    FTA_TRY(local_.table.allocate_bytes(get_id(), std::ssize(data), local_.catalog_wait_s_));
    local_.counters.buffer_written_bytes += std::ssize(data);
    const auto write_file = [&] { return local_.hang_detector.watch_operation([&] { return file_->write(data); }); };
    return record_write_status(request_.is_bulk() ? local_.disk_waits.measure_operation(write_file) : write_file());
  }

  Result<FileRecord> finish() override {
    const int64_t size = file_->get_record().size;
    if (size == 0 || size != request_.size.value_or(size)) return reject_size(size);
    FTA_FAULT_POINT(request_.adler32 ? "recall.before_replica_sync" : "write.before_replica_sync");
    const auto run_sync = [&](const auto& operation) {
      return record_write_status(local_.hang_detector.watch_operation(operation, size));
    };
    FTA_TRY(run_sync([&] { return local_.syncs.measure_operation([&] { return file_->finish(); }); }));
    const Status status = run_sync([&] { return local_.store.sync_name(get_id()); }).and_then([&] {
      FTA_FAULT_POINT(request_.adler32 ? "recall.after_replica_sync" : "write.after_replica_sync");
      return check_checksum();
    });
    local_.table.mark_complete(get_id());
    is_complete_ = true;
    // The reference keeps the cleanup of stale uploads away until the outcome of the publish is known.
    const Status outcome = status && request_.adler32 ? local_.publisher_(get_id(), file_->get_record()) : status;
    if (!status || (!outcome && outcome.error().code == ErrorCode::digest_mismatch)) {
      local_.table.set_state(get_id(), ReplicaState::removed);
    }
    local_.table.release_reference(get_id());
    FTA_TRY(outcome);
    return file_->get_record();
  }

 private:
  ReplicaId get_id() const { return request_.key.replica_id; }

  Status record_write_status(const Status& status) {
    if (!status && status.error().code == ErrorCode::buffer_full) {
      const int64_t allocated_bytes = local_.table.find(get_id()).value_or(ReplicaInfo{}).used_bytes;
      local_.table.record_full_disk(std::min(allocated_bytes, 2 * kDirectBufferBytes + kBlockBytes));
    }
    return local_.record_disk_status(status);
  }

  tl::unexpected<Error> reject_size(int64_t size) const {
    return make_error(request_.adler32 ? ErrorCode::digest_mismatch : ErrorCode::invalid_argument,
                      "received {} bytes of file {}, expected {}", size, request_.key.file_id,
                      request_.size ? std::to_string(*request_.size) : "at least 1");
  }

  Status check_checksum() const {
    const uint32_t adler32 = file_->get_record().adler32;
    if (adler32 == request_.adler32.value_or(adler32)) return {};
    return make_error(ErrorCode::digest_mismatch, "file {} has Adler-32 {:08x}, expected {:08x}", request_.key.file_id,
                      adler32, *request_.adler32);
  }

  LocalReplicas& local_;
  const SinkRequest request_;
  AbandonPoller abandon_poller_;
  std::unique_ptr<ReplicaFileWriter> file_;
  bool is_complete_ = false;
};

// Owns a reference.
class LocalReplicas::Reader final : public ReplicaReader {
 public:
  Reader(LocalReplicas& local, const ReadRequest& request, const AbandonCheck& should_abandon)
      : local_(local), request_(request), abandon_poller_(should_abandon) {}

  ~Reader() override {
    close_file(local_.hang_detector, file_);
    local_.table.release_reference(request_.replica_id);
  }

  Status open() {
    file_ = FTA_TRY(
        local_.open_file(request_.replica_id, request_.file).or_else([&](const Error&) { request_verification(); }));
    const bool is_reused = local_.count_read(request_);
    // For direct I/O it opens the file again.
    return local_.hang_detector.watch_operation(
        [&] { return file_->set_range(request_.offset, request_.length, is_reused); });
  }

  Result<std::string_view> read() override {
    const auto read_file = [&] {
      return local_.hang_detector.watch_operation([&] { return file_->read(); }).or_else([&](const Error&) {
        request_verification();
      });
    };
    const std::string_view part =
        FTA_TRY(request_.length >= kMinBulkBytes ? local_.disk_waits.measure_operation(read_file) : read_file());
    local_.counters.buffer_read_bytes += std::ssize(part);
    FTA_TRY(abandon_poller_.add_bytes(std::ssize(part)));
    return part;
  }

 private:
  void request_verification() {
    local_.add_suspect({request_.replica_id, request_.file.file_id, request_.file.size, request_.file.adler32});
  }

  LocalReplicas& local_;
  const ReadRequest request_;
  AbandonPoller abandon_poller_;
  std::optional<ReplicaFileReader> file_;
};

LocalReplicas::LocalReplicas(const std::filesystem::path& data_directory, const std::string& cluster_id,
                             const Settings& settings, Publisher publisher)
    : store(data_directory, cluster_id),
      table(make_ledger(settings)),
      hang_detector(std::max(settings.idle_timeout_s, HangDetector::kTimeoutS)),
      catalog_wait_s_(settings.catalog_wait_s),
      publisher_(std::move(publisher)) {}

Result<std::unique_ptr<ReplicaSink>> LocalReplicas::open_sink(const SinkRequest& request,
                                                              const AbandonCheck& should_abandon) {
  const int64_t size = request.size.value_or(1);
  if (size <= 0 || request.key.replica_id.value <= 0 || request.key.file_id.value <= 0) {
    return make_error(ErrorCode::invalid_argument, "size, replica_id and file_id of a replica must be positive");
  }
  FTA_TRY(check_not_hung());
  FTA_TRY(get_disk_status());
  FTA_TRY(reserve_with_current_states([&] { return table.reserve_replica(request.key, request.space_class, size); }));
  return std::make_unique<Sink>(*this, request, should_abandon);
}

// Through the page cache, because the readers of a hot file all follow the writer closely.
Result<std::unique_ptr<ReplicaReader>> LocalReplicas::open_partial_reader(const ReadRequest& request) const {
  const ReplicaKey key{request.replica_id, request.file.file_id};
  ReplicaFileReader file = FTA_TRY(hang_detector.watch_operation([&] { return store.open_partial_file(key); }));
  const int64_t offset = std::min(request.offset, file.get_record().size);
  FTA_TRY(file.set_range(offset, std::min(request.length, file.get_record().size - offset), /*is_reused=*/true));
  return std::make_unique<PartialReader>(hang_detector, std::move(file));
}

Result<std::unique_ptr<ReplicaReader>> LocalReplicas::open_reader(const ReadRequest& request,
                                                                  const AbandonCheck& should_abandon) {
  FTA_TRY(check_not_hung());
  if (request.is_partial) return open_partial_reader(request);
  const ReplicaKey key = FTA_TRY(table.acquire_reference(request.replica_id, catalog_wait_s_));
  auto reader = std::make_unique<Reader>(*this, request, should_abandon);
  if (key.file_id != request.file.file_id) {
    return make_error(ErrorCode::invalid_argument, "replica {} is not of file {}", key.replica_id,
                      request.file.file_id);
  }
  FTA_FAULT_POINT("read.after_reference");
  FTA_TRY(reader->open());
  return reader;
}

Result<ReplicaFileReader> LocalReplicas::open_file(ReplicaId replica_id, const FileRecord& file) const {
  Result<ReplicaFileReader> reader = hang_detector.watch_operation([&] {
    return store.open_file({replica_id, file.file_id});
  });
  if (!reader && reader.error().code == ErrorCode::not_found) {
    return make_error(ErrorCode::corrupt, "the file of replica {} of file {} is missing", replica_id, file.file_id);
  }
  if (reader && (reader->get_record().size != file.size || reader->get_record().adler32 != file.adler32)) {
    return make_error(ErrorCode::corrupt, "replica {} does not have the size and Adler-32 of file {}", replica_id,
                      file.file_id);
  }
  return reader;
}

Status LocalReplicas::remove_replica_file(const ReplicaInfo& replica) {
  const auto unlink_file = [&]() -> Status {
    if (replica.is_lost) FTA_TRY(store.quarantine_file(replica.key));
    return remove_file(store.get_path(replica.key));
  };
  return hang_detector.watch_operation(unlink_file, replica.size);
}

// One read per tape copy, or a user's read of a recalled file, is the usual life of a replica. Caching those costs CPU
// time and evicts the files that are read again. Reads of parts, as by a client with several streams, add up.
bool LocalReplicas::count_read(const ReadRequest& request) {
  const std::lock_guard lock(mutex_);
  auto& [replica_id, read_bytes] = recent_reads_[static_cast<size_t>(request.replica_id.value) % recent_reads_.size()];
  if (std::exchange(replica_id, request.replica_id) != request.replica_id) read_bytes = 0;
  read_bytes += request.length;
  return read_bytes > kUncachedReadCount * request.file.size;
}

void LocalReplicas::add_suspect(const catalog::ReplicaRecord& replica) {
  const std::lock_guard lock(mutex_);
  if (suspects_.size() < kMaxSuspectCount) suspects_.emplace(replica.replica_id, replica);
  fault_recorded_.notify_all();
}

void LocalReplicas::wait_for_fault(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  fault_recorded_.wait(lock, stop, [&] { return !suspects_.empty() || !disk_status_; });
}

std::optional<catalog::ReplicaRecord> LocalReplicas::take_suspect() {
  const std::lock_guard lock(mutex_);
  if (suspects_.empty()) return std::nullopt;
  return suspects_.extract(suspects_.begin()).mapped();
}

Status LocalReplicas::check_not_hung() const {
  if (!hang_detector.is_hung()) return {};
  return make_error(ErrorCode::unavailable, "the buffer disk hangs: an operation has not returned for over {} s",
                    HangDetector::kTimeoutS);
}

Status LocalReplicas::get_disk_status() const {
  const std::lock_guard lock(mutex_);
  return disk_status_;
}

Status LocalReplicas::record_disk_status(Status status) {
  if (status) return status;
  if (status.error().code != ErrorCode::buffer_full) status.error().code = ErrorCode::io_error;
  const std::lock_guard lock(mutex_);
  if (disk_status_) spdlog::error("refusing new replicas: {}", status.error().message);
  fault_recorded_.notify_all();
  return disk_status_ = status;
}

bool LocalReplicas::sync_test_write(bool reads_back) {
  const auto write_block = [&] { return hang_detector.watch_operation([&] { return store.probe_disk(reads_back); }); };
  return record_disk_status(syncs.measure_operation(write_block)).has_value();
}

void LocalReplicas::probe_disk() {
  if (get_disk_status() || !sync_test_write(/*reads_back=*/true)) return;
  spdlog::info("the disk accepts writes again");
  const std::lock_guard lock(mutex_);
  disk_status_ = {};
}

}  // namespace fta::buffer
