// ModelCatalog's record of the requests for each dataset, as in popularity.sql.
#include <algorithm>

#include "bench/simulator/model_catalog.h"

namespace fta::simulator {
namespace {

constexpr size_t kSampledFileCount = 16;
constexpr size_t kRecordedRequestCount = 16;
constexpr double kBurstFraction = 0.001;
constexpr int kOfferedFileCount = 100;  // On each side of the position.

}  // namespace

void ModelCatalog::record_dataset_requests(const std::vector<size_t>& file_indexes) {
  std::set<size_t> dataset_indexes;
  for (size_t index = 0; index < std::min(kSampledFileCount, file_indexes.size()); ++index) {
    dataset_indexes.insert(files_[file_indexes[index]].dataset_index);
  }
  for (const size_t dataset_index : dataset_indexes) {
    std::vector<double>& times_s = datasets_[dataset_index].request_times_s;
    if (!times_s.empty() && now_s - times_s.back() < kBurstFraction * popularity_window_s_) continue;
    if (times_s.size() == kRecordedRequestCount) times_s.erase(times_s.begin());
    times_s.push_back(now_s);
  }
}

std::optional<catalog::PopularDataset> ModelCatalog::find_popular_dataset(size_t dataset_index) const {
  const ModelDataset& dataset = datasets_[dataset_index];
  const auto first = std::ranges::upper_bound(dataset.request_times_s, now_s - popularity_window_s_);
  const int request_count = dataset.request_times_s.end() - first;
  if (request_count < 2) return std::nullopt;
  return catalog::PopularDataset{request_count, now_s - *first, dataset.file_count};
}

catalog::PrefetchOffer ModelCatalog::get_prefetch_offer(const ModelTape& tape, int64_t position) {
  const catalog::LibraryCost& library = library_costs_[tape.info.library_id];
  auto begin = tape.segments.lower_bound(position);
  auto end = begin;
  for (int count = 0; count < kOfferedFileCount; ++count) {
    if (begin != tape.segments.begin()) --begin;
    if (end != tape.segments.end()) ++end;
  }
  std::map<size_t, std::vector<catalog::Segment>> dataset_segments;
  for (auto segment = begin; segment != end; ++segment) {
    const auto [file_position, file_index] = *segment;
    if (buffer.contains(file_index) || files_[file_index].recall_job) continue;
    dataset_segments[files_[file_index].dataset_index].push_back(describe_segment(file_index, file_position));
  }
  catalog::PrefetchOffer offer{library.prefetch_horizon_s, library.has_spare_drives};
  for (auto& [dataset_index, segments] : dataset_segments) {
    if (const auto dataset = find_popular_dataset(dataset_index))
      offer.datasets.emplace_back(*dataset).segments = std::move(segments);
  }
  return offer;
}

catalog::Segment ModelCatalog::describe_segment(size_t file_index, int64_t position) const {
  return {.file_id = FileId{static_cast<int64_t>(file_index)},
          .position = position,
          .length = files_[file_index].length,
          .size = files_[file_index].size};
}

}  // namespace fta::simulator
