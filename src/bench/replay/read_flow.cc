#include "bench/replay/read_flow.h"

#include <unordered_map>

#include "common/clock.h"

namespace fta::bench {
namespace {

constexpr double kRestageDelayS = 0.5;

// The Tape REST API has only a message for a failed file.
bool is_retryable_failure(const catalog::StageFile& file) {
  return file.error.find("can be retried") != std::string::npos;
}

}  // namespace

struct ReadFlow::StageRequest {
  const Operation* recall = nullptr;
  std::string id;
  double start_s = 0;
  int64_t file_count = 0;
  // The value is true while the file can still be a buffer hit: it was on disk before the request, and no poll has
  // found it waiting. Only the polling task uses this map.
  std::unordered_map<std::string, bool> waiting_files;
};

void ReadFlow::send_recall(const Operation& recall) {
  for (size_t offset = 0; offset < recall.paths.size(); offset += kMaxBulkPaths) {
    const size_t count = std::min(kMaxBulkPaths, recall.paths.size() - offset);
    stage_files(recall, std::span(recall.paths).subspan(offset, count), true);
  }
}

void ReadFlow::stage_files(const Operation& recall, std::span<const std::string> paths, bool may_hit) {
  const client::CallOptions options = run_.make_call_options(recall, OperationKind::recall);
  const auto localities = testbed_.client.get_localities(paths, options);
  if (!localities) return run_.fail_items(recall, localities.error(), std::ssize(paths));
  const double start_s = get_monotonic_s();
  const Result<std::string> id = testbed_.client.stage_files(paths, {}, options);
  if (!id) return run_.fail_items(recall, id.error(), std::ssize(paths));
  const auto request = std::make_shared<StageRequest>(StageRequest{&recall, *id, start_s, std::ssize(paths)});
  for (size_t index = 0; index < paths.size(); ++index) {
    request->waiting_files[paths[index]] = may_hit && is_on_disk(localities->at(index));
  }
  polled_file_count_ += request->file_count;
  run_.get_poll_pool(recall).schedule_task(get_monotonic_s(), [this, request] { poll_request(request); });
}

void ReadFlow::poll_request(const std::shared_ptr<StageRequest>& request) {
  const Operation& recall = *request->recall;
  const auto files = testbed_.client.poll_stage_request(request->id, run_.make_call_options(recall, recall.kind));
  if (files) {
    for (const catalog::StageFile& file : *files) {
      const auto waiting_file = request->waiting_files.find(file.path);
      if (waiting_file == request->waiting_files.end()) continue;
      const bool is_buffer_hit = std::exchange(waiting_file->second, false);
      if (file.state == catalog::StageState::submitted) continue;
      request->waiting_files.erase(waiting_file);
      handle_finished_file(request, file, is_buffer_hit);
    }
  } else {
    run_.fail_items(recall, files.error(), std::ssize(request->waiting_files));
  }
  if (!files || request->waiting_files.empty()) {
    polled_file_count_ -= request->file_count;
    return;
  }
  run_.get_poll_pool(recall).schedule_task(get_monotonic_s() + get_poll_interval_s(polled_file_count_),
                                           [this, request] { poll_request(request); });
}

// A read follows a failure too: it tells a missing file from an empty one, and from one that can be staged again.
void ReadFlow::handle_finished_file(const std::shared_ptr<StageRequest>& request, const catalog::StageFile& file,
                                    bool is_buffer_hit) {
  const double now_s = get_monotonic_s();
  const bool is_completed = file.state == catalog::StageState::completed;
  if (!is_completed && !is_retryable_failure(file)) {
    const FileVersion* live = testbed_.history.find_live_version(file.path, {request->start_s, now_s});
    if (live != nullptr && live->content.size > 0) {
      testbed_.recorder.add_violation(
          {"recall_failed", file.path, fmt::format("{}, with no delete: {}", get_name(file.state), file.error)});
      return run_.finish_item(*request->recall);
    }
    is_buffer_hit = true;  // If the read succeeds, no tape was involved.
  }
  run_.get_read_pool(*request->recall).schedule_task(now_s, [this, request, path = file.path, is_buffer_hit] {
    read_staged_file(*request, path, is_buffer_hit);
  });
}

void ReadFlow::read_staged_file(const StageRequest& request, const std::string& path, bool is_buffer_hit) {
  const Operation& recall = *request.recall;
  const Result<ReadOutcome> outcome = read_file(recall, path);
  if (outcome == ReadOutcome::read) run_.record_recall(recall, is_buffer_hit);
  const Status release =
      testbed_.client.release_files(request.id, std::span(&path, 1), run_.make_call_options(recall, recall.kind));
  if (!outcome || !release) return run_.fail_items(recall, outcome ? release.error() : outcome.error());
  if (outcome != ReadOutcome::not_on_disk) return run_.finish_item(recall);
  testbed_.recorder.add_count("restaged_files");
  run_.get_poll_pool(recall).schedule_task(get_monotonic_s() + kRestageDelayS,
                                           [this, &recall, path] { stage_files(recall, std::span(&path, 1), false); });
}

void ReadFlow::send_get(const Operation& get) {
  const Result<ReadOutcome> outcome = read_file(get, get.paths.front());
  if (!outcome) return run_.fail_items(get, outcome.error());
  if (outcome == ReadOutcome::not_on_disk) testbed_.recorder.add_count("gets_not_on_disk");
  run_.finish_item(get);
}

Result<ReadFlow::ReadOutcome> ReadFlow::read_file(const Operation& operation, const std::string& path) {
  const History& history = testbed_.history;
  std::vector<Content> candidates;
  for (const FileVersion& version : history.find_versions(path)) candidates.push_back(version.content);
  ContentMatcher matcher(std::move(candidates));
  bool has_wrong_bytes = false;  // In any attempt, even if the client would discard it.
  const auto sink = [&](int64_t offset, std::string_view data) -> Status {
    has_wrong_bytes = !matcher.compare_bytes(offset, data) && !data.empty();
    if (has_wrong_bytes) return make_error(ErrorCode::digest_mismatch, "wrong bytes after offset {}", offset);
    return {};
  };
  Interval attempt{.start_s = get_monotonic_s()};
  client::CallOptions options = run_.make_call_options(operation, OperationKind::get);
  options.on_attempt_error = [&](const Error& error, int) {
    if (!error.is_retryable() || error.code == ErrorCode::not_on_disk) return false;
    attempt.start_s = get_monotonic_s();
    return true;
  };
  const Result<client::FileDigest> digest = testbed_.client.get_file({.path = path, .sink = sink}, options);
  attempt.end_s = get_monotonic_s();
  if (digest || has_wrong_bytes) {
    history.check_read(path, attempt,
                       has_wrong_bytes ? std::vector<int64_t>() : matcher.get_matching_seeds(digest->size));
    testbed_.recorder.add_count("compared_files");
    return ReadOutcome::read;
  }
  const Error& error = digest.error();
  if (error.code == ErrorCode::not_on_disk) {
    history.check_presence(path, attempt, "a read");
    return ReadOutcome::not_on_disk;
  }
  if (error.code == ErrorCode::not_found || error.code == ErrorCode::is_a_directory) {
    history.check_absence(path, attempt, "a read");
    return ReadOutcome::absent;
  }
  if (!error.is_retryable() && error.code != ErrorCode::cancelled) {
    testbed_.recorder.add_violation({"read_failed", path, fmt::format("{}: {}", get_name(error.code), error.message)});
  }
  return tl::unexpected(error);
}

}  // namespace fta::bench
