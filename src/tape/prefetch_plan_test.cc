#include "tape/prefetch_plan.h"

#include <gmock/gmock.h>

#include <numeric>

namespace fta::tape {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// The tape has 100 files. Each takes 1 s to read and 0.1 s to pass, and a mount cycle takes 18 s.
constexpr int64_t kFileBytes = 1000;
constexpr TapeSettings kTimings{
    .drive_rate_bytes_per_s = kFileBytes, .mount_s = 3, .unmount_s = 5, .full_locate_s = 10};

catalog::Segment make_segment(int64_t index) {
  return {.file_id = FileId{index}, .position = index * kFileBytes, .length = kFileBytes};
}

class PrefetchPlanTest : public testing::Test {
 protected:
  PrefetchPlan make_plan(const std::vector<int>& indexes) {
    catalog::PrefetchOffer offer{.horizon_s = 600, .has_spare_drives = has_spare_drives, .datasets = {dataset}};
    for (const int index : indexes) offer.datasets[0].segments.push_back(make_segment(index));
    return {kTimings, 100 * kFileBytes, offer};
  }

  static std::vector<int64_t> list_indexes(const PrefetchPlan& plan, int head_index,
                                           const std::deque<catalog::RecallJob>& jobs = {}) {
    std::vector<int64_t> indexes;
    for (const catalog::Segment& segment : plan.list_next_files(head_index * kFileBytes, jobs)) {
      indexes.push_back(segment.file_id.value);
    }
    return indexes;
  }

  catalog::PopularDataset dataset{.request_count = 6, .observed_s = 200, .file_count = 30};
  bool has_spare_drives = false;
};

TEST_F(PrefetchPlanTest, NeedsEnoughRequestsPerFile) {
  EXPECT_THAT(list_indexes(make_plan({11, 12}), 11), ElementsAre(11, 12));
  dataset.file_count = 600;
  EXPECT_THAT(list_indexes(make_plan({11, 12}), 11), IsEmpty());
}

TEST_F(PrefetchPlanTest, SkipsAFileThatIsNotWorthItsLocate) {
  EXPECT_THAT(list_indexes(make_plan({11, 13, 99}), 11), ElementsAre(11, 13));
}

TEST_F(PrefetchPlanTest, ReadsAheadBeforeItMovesBack) {
  PrefetchPlan plan = make_plan({1, 2, 50});
  EXPECT_THAT(list_indexes(plan, 50), ElementsAre(50));
  plan.remove_file(FileId{50});
  EXPECT_THAT(list_indexes(plan, 51), ElementsAre(1, 2));
}

TEST_F(PrefetchPlanTest, DelaysAJobOnlyIfItIsRecentAndNoDriveIsSpare) {
  EXPECT_THAT(list_indexes(make_plan({1, 2, 6}), 0, {{make_segment(5)}}), ElementsAre(1, 2));
  EXPECT_THAT(list_indexes(make_plan({1, 2, 6}), 0, {{.segment = make_segment(5), .age_s = 45}}), IsEmpty());
  has_spare_drives = true;
  EXPECT_THAT(list_indexes(make_plan({1, 2, 6}), 0, {{make_segment(5)}}), IsEmpty());
}

TEST_F(PrefetchPlanTest, ReadsForAtMostFourCycles) {
  std::vector<int> indexes(100);
  std::iota(indexes.begin(), indexes.end(), 0);
  EXPECT_THAT(list_indexes(make_plan(indexes), 0), SizeIs(4 * 18));
}

}  // namespace
}  // namespace fta::tape
