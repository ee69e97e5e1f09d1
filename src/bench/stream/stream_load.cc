#include "bench/stream/stream_load.h"

#include <condition_variable>
#include <deque>
#include <random>

#include "bench/replay/content.h"
#include "bench/stream/plain_transfer.h"
#include "common/clock.h"

namespace fta::bench {
namespace {

using catalog::Locality;

struct StreamFile {
  int64_t index = 0;
  std::string path;
  Content content;
  double since_s = 0;  // When it entered its current list.
  bool is_raced = false;
};

using FileList = std::deque<StreamFile>;

std::vector<std::string> list_paths(const FileList& files) {
  std::vector<std::string> paths;
  for (const StreamFile& file : files) paths.push_back(file.path);
  return paths;
}

// A file passes through stored_, archiving_ and archived_. From there it is deleted, or it passes through evicting_,
// staging_ and readable_, and is deleted once it has been read.
class StreamLoad {
 public:
  StreamLoad(const StreamOptions& options, const std::stop_token& stop)
      : options_(options), client_(options.client), call_options_{.stop = stop} {
    call_options_.on_attempt_error = [this](const Error& error, int) {
      recorder_.count_retry(error);
      return true;
    };
  }

  StreamReport run_load() {
    for (; next_index_ < options_.existing_count; ++next_index_) archived_.push_back(describe_file(next_index_));
    writer_count_ = options_.put_stream_count;
    {
      std::vector<std::jthread> threads;
      threads.reserve(options_.put_stream_count + options_.get_stream_count);
      for (int index = 0; index < options_.put_stream_count; ++index) threads.emplace_back([this] { put_files(); });
      for (int index = 0; index < options_.get_stream_count; ++index) {
        threads.emplace_back([this, index](const std::stop_token& stop) {
          if (options_.recall_bytes_per_s > 0 || options_.race_interval > 0) return read_queued_files(stop);
          read_existing_files(index);
        });
      }
      if (options_.waits_for_archive || options_.keep_bytes || options_.recall_bytes_per_s > 0) follow_files();
      for (int index = 0; index < options_.put_stream_count; ++index) threads[index].join();
    }
    return recorder_.finish_report();
  }

 private:
  double get_elapsed_s() const { return recorder_.get_elapsed_s(); }
  bool is_running() const { return get_elapsed_s() < options_.duration_s && !call_options_.stop.stop_requested(); }

  StreamFile describe_file(int64_t index) const {
    StreamFile file{index, fmt::format("{}/{}", options_.directory, index)};
    file.content = {compute_crc32c(file.path), options_.file_bytes};
    if (options_.max_file_bytes > options_.file_bytes) {
      file.content.size += std::mt19937_64(file.content.seed)() % (options_.max_file_bytes - options_.file_bytes);
    }
    return file;
  }

  // Takes the next slot of a schedule of `bytes_per_s`. Returns false if the run ends first.
  bool wait_for_slot(std::atomic<int64_t>& scheduled_bytes, int64_t size, int64_t bytes_per_s) const {
    if (bytes_per_s == 0) return is_running();
    const double due_s = static_cast<double>(scheduled_bytes.fetch_add(size)) / static_cast<double>(bytes_per_s);
    return due_s < options_.duration_s && sleep_for(std::max(0.0, due_s - get_elapsed_s()), call_options_.stop) &&
           is_running();
  }

  void put_files() {
    while (true) {
      const StreamFile file = describe_file(next_index_++);
      if (options_.max_put_count && file.index >= options_.existing_count + *options_.max_put_count) break;
      if (!wait_for_slot(scheduled_put_bytes_, file.content.size, options_.put_bytes_per_s)) break;
      recorder_.count_error("PUT " + file.path, put_file(file));
    }
    --writer_count_;
  }

  Status put_file(StreamFile file) {
    const double start_s = get_elapsed_s();
    const client::Upload upload{file.path, file.content.size, [&](int64_t offset, std::span<char> buffer) {
                                  generate_content(file.content.seed, offset, buffer);
                                  recorder_.count_bytes("put", std::ssize(buffer));
                                  return Status();
                                }};
    if (options_.is_plain) {
      FTA_TRY(put_plain_file(plain_client_, options_.client.endpoints[0], upload, options_.requests_digest));
    } else {
      FTA_TRY(client_.put_file(upload, call_options_));
    }
    recorder_.count_operation("put", file.content.size, start_s);
    file.since_s = get_elapsed_s();
    file.is_raced = options_.race_interval > 0 && file.index % options_.race_interval == 0;
    const std::scoped_lock lock(mutex_);
    (file.is_raced ? readable_ : stored_).push_back(std::move(file));
    file_readable_.notify_one();
    return {};
  }

  // Compares every byte. `on_first_part` runs while the read is in progress.
  Status get_file(const StreamFile& file, const std::function<Status()>& on_first_part = {}) {
    const double start_s = get_elapsed_s();
    ContentMatcher matcher({file.content});
    const auto compare = [&](int64_t offset, std::string_view data) -> Status {
      if (!matcher.compare_bytes(offset, data))
        return make_error(ErrorCode::corrupt, "wrong bytes after offset {}", offset);
      recorder_.count_bytes("get", std::ssize(data));
      return offset == 0 && on_first_part ? on_first_part() : Status();
    };
    const client::Download download{.path = file.path, .sink = compare, .waits_for_disk = true};
    const int64_t size = options_.is_plain
                             ? FTA_TRY(get_plain_file(plain_client_, options_.client.endpoints[0], download))
                             : FTA_TRY(client_.get_file(download, call_options_)).size;
    if (matcher.get_matching_seeds(size).empty()) return make_error(ErrorCode::corrupt, "received {} bytes", size);
    recorder_.count_operation("get", file.content.size, start_s);
    return {};
  }

  void read_existing_files(int stream_index) {
    for (int64_t index = stream_index;; index += options_.get_stream_count) {
      const StreamFile file = describe_file(index % options_.existing_count);
      if (!wait_for_slot(scheduled_get_bytes_, file.content.size, options_.get_bytes_per_s)) return;
      recorder_.count_error("GET " + file.path, get_file(file));
    }
  }

  // Empties the queue before it obeys `stop`.
  void read_queued_files(const std::stop_token& stop) {
    while (true) {
      std::unique_lock lock(mutex_);
      if (!file_readable_.wait(lock, stop, [&] { return !readable_.empty(); })) return;
      const StreamFile file = std::move(readable_.front());
      readable_.pop_front();
      lock.unlock();
      recorder_.count_error("GET " + file.path, file.is_raced ? read_during_archival(file) : get_file(file));
      if (file.is_raced) continue;
      recorder_.count_error("delete " + file.path, delete_files({file}));
      recalling_bytes_ -= file.content.size;
    }
  }

  // Stages and reads a file that was acknowledged a moment ago, and deletes it: every other one during the read.
  Status read_during_archival(const StreamFile& file) {
    const double start_s = get_elapsed_s();
    FTA_TRY(client_.stage_files({&file.path, 1}, {}, call_options_));
    if (file.index / options_.race_interval % 2 == 0) {
      FTA_TRY(get_file(file));
      FTA_TRY(delete_files({file}));
    } else {
      bool is_deleted = false;
      Status status = get_file(file, [&] { return std::exchange(is_deleted, true) ? Status() : delete_files({file}); });
      if (!status && (!is_deleted || status.error().code != ErrorCode::not_found)) return status;
    }
    Status status = get_file(file);
    if (status) return make_error(ErrorCode::internal, "the file was read after its delete was acknowledged");
    if (status.error().code != ErrorCode::not_found) return status;
    recorder_.count_operation("raced_delete", file.content.size, start_s);
    return {};
  }

  Status delete_files(const FileList& files) {
    if (files.empty()) return {};
    const double start_s = get_elapsed_s();
    const DeleteOutcome outcome = FTA_TRY(client_.delete_files(list_paths(files), call_options_));
    if (!outcome.not_found.empty()) return make_error(ErrorCode::corrupt, "{} is missing", outcome.not_found[0]);
    for (const StreamFile& file : files) recorder_.count_operation("delete", file.content.size, start_s);
    return {};
  }

  void follow_files() {
    for (bool is_finished = false; !is_finished && sleep_for(options_.poll_interval_s, call_options_.stop);) {
      const bool is_input_complete = writer_count_ == 0 && (options_.recall_bytes_per_s == 0 || !is_running());
      {
        const std::scoped_lock lock(mutex_);
        std::ranges::move(std::exchange(stored_, {}), std::back_inserter(archiving_));
      }
      Status status = advance_files();
      const size_t awaited_count =
          evicting_.size() + staging_.size() + (options_.waits_for_archive ? archiving_.size() : 0);
      if (status && awaited_count > 0 && get_elapsed_s() > options_.duration_s + options_.drain_timeout_s) {
        status = make_error(ErrorCode::timeout, "{} files are still archiving, {} evicting and {} staging",
                            archiving_.size(), evicting_.size(), staging_.size());
      }
      recorder_.count_error("follow files", status);
      is_finished = !status || (is_input_complete && awaited_count == 0);
    }
  }

  // Removes and returns the files of `files` that have one of `localities`.
  Result<FileList> take_files(FileList& files, std::initializer_list<Locality> localities) {
    FileList taken;
    if (files.empty()) return taken;
    const auto answers = FTA_TRY(client_.get_localities(list_paths(files), call_options_));
    auto answer = answers.begin();
    for (StreamFile& file : std::exchange(files, {})) {
      const std::optional<Locality> locality = *answer++;
      if (locality.value_or(Locality::lost) == Locality::lost) {
        return make_error(ErrorCode::corrupt, "{} is missing or lost", file.path);
      }
      (std::ranges::count(localities, *locality) > 0 ? taken : files).push_back(std::move(file));
    }
    return taken;
  }

  Status advance_files() {
    for (StreamFile& file : FTA_TRY(take_files(archiving_, {Locality::tape, Locality::disk_and_tape}))) {
      recorder_.count_operation("archive", file.content.size, file.since_s);
      archived_.push_back(std::move(file));
    }
    for (StreamFile& file : FTA_TRY(take_files(staging_, {Locality::disk_and_tape}))) {
      recorder_.count_operation("recall", file.content.size, file.since_s);
      const std::scoped_lock lock(mutex_);
      readable_.push_back(std::move(file));
      file_readable_.notify_one();
    }
    FTA_TRY(start_recalls());
    int64_t kept_bytes = 0;
    for (const StreamFile& file : archived_) kept_bytes += file.content.size;
    FileList surplus;
    for (; kept_bytes > options_.keep_bytes.value_or(kept_bytes); archived_.pop_front()) {
      kept_bytes -= surplus.emplace_back(std::move(archived_.front())).content.size;
    }
    return delete_files(surplus);
  }

  Status start_recalls() {
    const double due_bytes =
        (get_elapsed_s() - options_.recall_start_s) * static_cast<double>(options_.recall_bytes_per_s);
    while (is_running() && !archived_.empty() && static_cast<double>(recalled_bytes_) < due_bytes &&
           recalling_bytes_ < options_.max_recall_bytes) {
      recalled_bytes_ += archived_.front().content.size;
      recalling_bytes_ += archived_.front().content.size;
      evicting_.push_back(std::move(archived_.front()));
      archived_.pop_front();
    }
    if (!evicting_.empty()) FTA_TRY(client_.release_files("", list_paths(evicting_), call_options_));
    FileList evicted = FTA_TRY(take_files(evicting_, {Locality::tape}));
    if (evicted.empty()) return {};
    for (StreamFile& file : evicted) file.since_s = get_elapsed_s();
    FTA_TRY(client_.stage_files(list_paths(evicted), {}, call_options_));
    std::ranges::move(evicted, std::back_inserter(staging_));
    return {};
  }

  const StreamOptions& options_;
  client::Client client_;
  const http::Client plain_client_;
  client::CallOptions call_options_;
  StreamRecorder recorder_;
  std::atomic<int64_t> next_index_ = 0;
  std::atomic<int64_t> scheduled_put_bytes_ = 0;
  std::atomic<int64_t> scheduled_get_bytes_ = 0;
  std::atomic<int64_t> recalling_bytes_ = 0;
  std::atomic<int> writer_count_ = 0;

  // Only follow_files uses these.
  FileList archiving_;
  FileList archived_;
  FileList evicting_;
  FileList staging_;
  int64_t recalled_bytes_ = 0;

  std::mutex mutex_;
  std::condition_variable_any file_readable_;
  FileList stored_;
  FileList readable_;
};

}  // namespace

Result<StreamReport> run_stream_load(StreamOptions options, const std::stop_token& stop) {
  if (!options.cluster_directory.empty()) {
    const std::vector<std::string> endpoints = options.client.endpoints;
    options.client = FTA_TRY(client::load_client_options(options.cluster_directory));
    if (!endpoints.empty()) options.client.endpoints = endpoints;
  }
  options.client.timeout_s = options.drain_timeout_s;
  const auto reject = [](const char* reason) { return make_error(ErrorCode::invalid_argument, "{}", reason); };
  const bool has_read_queue = options.recall_bytes_per_s > 0 || options.race_interval > 0;
  if (options.client.endpoints.empty()) return reject("--dir or --endpoint is required");
  if (options.file_bytes <= 0) return reject("--file-bytes must be positive");
  if (options.put_stream_count + options.get_stream_count == 0) return reject("give --put-streams or --get-streams");
  if (has_read_queue && options.get_stream_count == 0) return reject("recalls and races need --get-streams");
  if (!has_read_queue && options.get_stream_count > 0 && (options.existing_count <= 0 || options.keep_bytes)) {
    return reject("without recalls or races, --get-streams needs --existing-count and excludes --keep-bytes");
  }
  sleep_for(std::max(0.0, options.start_unix_s - get_unix_time_s()), stop);
  return StreamLoad(options, stop).run_load();
}

}  // namespace fta::bench
