#include "bench/control_plane/file_sets.h"

#include "bench/replay/preload.h"
#include "common/clock.h"

namespace fta::control_bench {
namespace {

constexpr int64_t kHotGroupCount = 10;
constexpr int64_t kMaxDefaultBulkFileCount = 5'000'000;
constexpr size_t kLoadStepFileCount = 1'000'000;
constexpr int64_t kBatchFileCount = 50'000;

// Appends the files of one tape group. The sets alternate, so that a recall of one set skips the other's files.
void append_group(const FileSets& sets, int64_t group, bench::Trace& trace) {
  std::multimap<double, std::string> paths;  // By relative position on the tape.
  for (const FileSet& set : {sets.campaign, sets.hot, sets.rest}) {
    if (group < set.first_group || group >= set.first_group + set.group_count) continue;
    for (int64_t index = 0; index < set.group_file_count; ++index) {
      paths.emplace(static_cast<double>(index) / static_cast<double>(set.group_file_count),
                    set.get_path((group - set.first_group) * set.group_file_count + index));
    }
  }
  for (const auto& entry : paths) {
    trace.preloads.push_back({get_content_seed(entry.second), entry.second, kFileBytes, group});
  }
  trace.preload_capacity_bytes = std::ssize(paths) * kFileBytes;
}

}  // namespace

std::string FileSet::get_path(int64_t index) const {
  return fmt::format("{}/run-{:05}/events-{:07}.root", directory, first_group + index / group_file_count,
                     index % group_file_count);
}

FileSet FileSet::get_prefix(double fraction) const {
  return {directory, first_group, std::llround(std::ceil(fraction * static_cast<double>(group_count))),
          group_file_count};
}

Result<FileSets> plan_file_sets(const Options& options, int tape_copies) {
  const int64_t bulk_count = options.bulk_file_count > 0 ? options.bulk_file_count
                                                         : std::min(options.file_count / 2, kMaxDefaultBulkFileCount);
  const int64_t group_count = options.tape_count / tape_copies;
  if (group_count < 1 || bulk_count < 2 * std::max(group_count, kHotGroupCount) ||
      options.file_count < 2 * bulk_count) {
    return make_error(ErrorCode::invalid_argument,
                      "--bulk-files ({}) must be at most half of --files ({}), and at least 20 and two for each of the "
                      "{} tapes of a copy",
                      bulk_count, options.file_count, group_count);
  }
  return FileSets{{"/campaign", 0, group_count, bulk_count / group_count},
                  {"/hot", group_count, kHotGroupCount, bulk_count / 2 / kHotGroupCount},
                  {"/rest", 0, group_count, (options.file_count - bulk_count * 3 / 2) / group_count}};
}

Status load_file_sets(const Run& run, const FileSets& sets) {
  const double start_s = get_monotonic_s();
  const int64_t group_count = sets.hot.first_group + sets.hot.group_count;
  bench::Trace trace;
  for (int64_t group = 0; group < group_count; ++group) {
    append_group(sets, group, trace);
    // The groups of one step have the same capacity.
    if (trace.preloads.size() >= kLoadStepFileCount || group + 1 == sets.hot.first_group || group + 1 == group_count) {
      FTA_TRY(bench::preload_tapes(run, std::exchange(trace, {})));
    }
  }
  print_figure("load_s", get_monotonic_s() - start_s);
  return check_count(
      "live tape bytes", FTA_TRY(run.client.get_status()).tape.live_bytes,
      count_files(std::array{sets.campaign, sets.hot, sets.rest}) * kFileBytes * run.config.settings.tape_copies);
}

std::vector<std::string> Batch::list_paths() const {
  std::vector<std::string> paths;
  for (int64_t index = begin; index < end; ++index) paths.push_back(set.get_path(index));
  return paths;
}

std::vector<Batch> split_into_batches(std::span<const FileSet> sets) {
  std::vector<Batch> batches;
  for (const FileSet& set : sets) {
    for (int64_t begin = 0; begin < set.get_file_count(); begin += kBatchFileCount) {
      batches.push_back({set, begin, std::min(begin + kBatchFileCount, set.get_file_count())});
    }
  }
  return batches;
}

int64_t count_files(std::span<const FileSet> sets) {
  int64_t file_count = 0;
  for (const FileSet& set : sets) file_count += set.get_file_count();
  return file_count;
}

}  // namespace fta::control_bench
