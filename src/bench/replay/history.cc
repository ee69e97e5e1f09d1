#include "bench/replay/history.h"

#include <algorithm>

namespace fta::bench {
namespace {

std::string describe_version(const FileVersion& version) {
  return fmt::format("the file of line {}", version.content.seed);
}

}  // namespace

History::History(const Trace& trace, Recorder& recorder)
    : trace_(trace), recorder_(recorder), intervals_(trace.operations.size()) {
  for (const Preload& preload : trace.preloads) {
    versions_.push_back({preload.path, {preload.line_number, preload.size}});
  }
  for (const Operation& operation : trace.operations) {
    if (operation.kind != OperationKind::put) continue;
    versions_.push_back({operation.paths.front(), {operation.line_number, operation.size}, &operation});
  }
  std::ranges::stable_sort(versions_, {}, &FileVersion::path);
  for (const Operation& operation : trace.operations) {
    if (operation.kind != OperationKind::delete_paths && operation.kind != OperationKind::delete_prefix) continue;
    const auto cover = [&](std::span<const FileVersion> covered) {
      for (const FileVersion& version : covered) versions_[&version - versions_.data()].deletes.push_back(&operation);
    };
    for (const std::string& path : operation.paths) cover(find_versions(path));
    if (operation.kind == OperationKind::delete_prefix) cover(find_versions_below(operation.paths.front()));
  }
}

std::span<const FileVersion> History::find_versions(std::string_view path) const {
  const auto first = std::ranges::lower_bound(versions_, path, {}, &FileVersion::path);
  return {first, std::find_if(first, versions_.end(), [&](const FileVersion& next) { return next.path != path; })};
}

std::span<const FileVersion> History::find_versions_below(std::string_view directory) const {
  const std::string prefix = directory == "/" ? "/" : fmt::format("{}/", directory);
  const auto first = std::ranges::lower_bound(versions_, std::string_view(prefix), {}, &FileVersion::path);
  const auto is_below = [&](const FileVersion& version) { return version.path.starts_with(prefix); };
  return {first, std::partition_point(first, versions_.end(), is_below)};
}

const FileVersion& History::get_version(const Operation& put) const {
  const std::span<const FileVersion> versions = find_versions(put.paths.front());
  return *std::ranges::find(versions, &put, &FileVersion::put);
}

Interval History::get_interval(const Operation* operation) const {
  if (operation == nullptr) return {-kNever, -kNever};
  const std::lock_guard lock(mutex_);
  return intervals_.at(operation - trace_.operations.data());
}

void History::record_start(const Operation& operation, double time_s) {
  const std::lock_guard lock(mutex_);
  intervals_.at(&operation - trace_.operations.data()).start_s = time_s;
}

void History::record_refusal(const Operation& put) { record_start(put, kNever); }

void History::record_acknowledgement(const Operation& operation, double time_s) {
  if (operation.kind == OperationKind::put) {
    const std::string& path = operation.paths.front();
    if (const FileVersion* live = find_live_version(path, {get_interval(&operation).start_s, time_s})) {
      recorder_.add_violation({"put_replaced_live_file", path,
                               fmt::format("line {} replaced {}", operation.line_number, describe_version(*live))});
    }
  }
  const std::lock_guard lock(mutex_);
  intervals_.at(&operation - trace_.operations.data()).end_s = time_s;
}

bool History::is_superseded(const Operation& put) const {
  return std::ranges::any_of(get_version(put).deletes, [&](const Operation* deletion) {
    return deletion > &put && get_interval(deletion).start_s != kNever;
  });
}

bool History::has_pending_earlier_delete(const Operation& put, double time_s) const {
  return std::ranges::any_of(get_version(put).deletes, [&](const Operation* deletion) {
    return deletion < &put && get_interval(deletion).end_s >= time_s;
  });
}

bool History::may_exist(const Operation& put, Interval interval) const { return may_exist(get_version(put), interval); }

bool History::may_exist(const FileVersion& version, Interval interval) const {
  const Interval creation = get_interval(version.put);
  if (creation.start_s > interval.end_s) return false;
  const auto is_between = [&](const Operation* operation) {
    const Interval other = get_interval(operation);
    return creation.end_s < other.start_s && other.end_s < interval.start_s;
  };
  // A put never replaces a file, so a later put's success also shows that this version is gone.
  return std::ranges::none_of(version.deletes, is_between) &&
         std::ranges::none_of(find_versions(version.path), is_between, &FileVersion::put);
}

const FileVersion* History::find_live_version(std::string_view path, Interval interval,
                                              const Operation* ignored_delete) const {
  for (const FileVersion& version : find_versions(path)) {
    const Interval creation = get_interval(version.put);
    const auto may_have_deleted = [&](const Operation* operation) {
      const Interval deletion = get_interval(operation);
      return operation != ignored_delete && deletion.start_s <= interval.end_s && deletion.end_s >= creation.start_s;
    };
    if (creation.end_s < interval.start_s && std::ranges::none_of(version.deletes, may_have_deleted)) return &version;
  }
  return nullptr;
}

void History::check_read(std::string_view path, Interval interval, std::span<const int64_t> seeds) const {
  if (seeds.empty()) {
    recorder_.add_violation({"wrong_bytes", std::string(path), "a read differs from every file written to this path"});
    return;
  }
  for (const FileVersion& version : find_versions(path)) {
    if (std::ranges::count(seeds, version.content.seed) > 0 && may_exist(version, interval)) return;
  }
  recorder_.add_violation({"read_after_delete", std::string(path),
                           fmt::format("a read returned the file of line {}, which was deleted or refused", seeds[0])});
}

void History::check_presence(std::string_view path, Interval interval, std::string_view source,
                             const Operation* ignored_put) const {
  for (const FileVersion& version : find_versions(path)) {
    if ((ignored_put == nullptr || version.put != ignored_put) && may_exist(version, interval)) return;
  }
  recorder_.add_violation({"deleted_file_present", std::string(path),
                           fmt::format("{} found a file, but each one was deleted or refused", source)});
}

void History::check_absence(std::string_view path, Interval interval, std::string_view source,
                            const Operation* ignored_delete) const {
  if (const FileVersion* live = find_live_version(path, interval, ignored_delete)) {
    recorder_.add_violation(
        {"file_missing", std::string(path),
         fmt::format("{} did not find {}, which no delete covered", source, describe_version(*live))});
  }
}

void History::check_directory_absence(const Operation& delete_prefix, Interval interval) const {
  for (const FileVersion& version : find_versions_below(delete_prefix.paths.front())) {
    check_absence(version.path, interval, "the delete of its directory", &delete_prefix);
  }
}

}  // namespace fta::bench
