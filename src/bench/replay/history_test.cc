#include "bench/replay/history.h"

#include <gmock/gmock.h>

#include <sstream>

namespace fta::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int64_t kPreloadSeed = 2;

Trace make_trace() {
  std::istringstream input(R"({"version":1,"cluster":{}}
      {"op":"preload","path":"/d/old","size":5,"tape":0}
      {"op":"preload","path":"/d2/old","size":5,"tape":0}
      {"t":1,"op":"put","user":"u","path":"/d/f","size":5}
      {"t":2,"op":"delete","user":"u","paths":["/d/f"]}
      {"t":3,"op":"put","user":"u","path":"/d/f","size":5}
      {"t":4,"op":"delete_prefix","user":"u","path":"/d/"})");
  return parse_trace(input).value();
}

struct HistoryTest : testing::Test {
  void run_operation(const Operation& operation, double start_s, double end_s) {
    history.record_start(operation, start_s);
    history.record_acknowledgement(operation, end_s);
  }

  void check_read(const Operation& put, Interval interval) {
    history.check_read("/d/f", interval, std::span(&put.line_number, 1));
  }

  // Returns the kinds of the violations since the previous call.
  std::vector<std::string> take_violations() {
    const std::vector<Violation> violations = recorder.get_report().violations;
    std::vector<std::string> kinds;
    while (taken_count < violations.size()) kinds.push_back(violations[taken_count++].kind);
    return kinds;
  }

  const Trace trace = make_trace();
  const Operation& first_put = trace.operations[0];
  const Operation& delete_file = trace.operations[1];
  const Operation& second_put = trace.operations[2];
  const Operation& delete_directory = trace.operations[3];
  Recorder recorder;
  History history{trace, recorder};
  size_t taken_count = 0;
};

TEST_F(HistoryTest, ReadMayOverlapADeleteButNotFollowIt) {
  run_operation(first_put, 10, 11);
  run_operation(delete_file, 20, 22);
  check_read(first_put, {21, 30});
  history.check_presence("/d/f", {21, 30}, "test");
  EXPECT_THAT(take_violations(), IsEmpty());
  check_read(first_put, {23, 30});
  history.check_presence("/d/f", {23, 30}, "test");
  EXPECT_THAT(take_violations(), ElementsAre("read_after_delete", "deleted_file_present"));
}

TEST_F(HistoryTest, AbsenceNeedsADeleteOrAnUnfinishedPut) {
  run_operation(first_put, 10, 11);
  run_operation(delete_file, 20, 22);
  history.check_absence("/d/f", {10.5, 12}, "test");
  history.check_absence("/d/f", {19, 21}, "test");
  history.check_absence("/never/written", {19, 21}, "test");
  EXPECT_THAT(take_violations(), IsEmpty());
  history.check_absence("/d/f", {12, 19}, "test");
  history.check_absence("/d/f", {20, 22}, "the delete itself", &delete_file);
  EXPECT_THAT(take_violations(), ElementsAre("file_missing", "file_missing"));
}

TEST_F(HistoryTest, PutThatOverlapsADeleteMayGoEitherWay) {
  run_operation(delete_file, 10, 12);
  run_operation(first_put, 9, 13);
  check_read(first_put, {20, 21});
  history.check_absence("/d/f", {22, 23}, "test");
  EXPECT_THAT(take_violations(), IsEmpty());
}

TEST_F(HistoryTest, RecreatedPathMustReturnTheNewFile) {
  run_operation(first_put, 10, 11);
  history.record_start(delete_file, 20);
  run_operation(second_put, 21, 22);
  check_read(second_put, {23, 24});
  EXPECT_THAT(take_violations(), IsEmpty());
  check_read(first_put, {23, 24});
  EXPECT_THAT(take_violations(), ElementsAre("read_after_delete"));
}

TEST_F(HistoryTest, EarlierDeleteDoesNotExplainAbsence) {
  run_operation(delete_file, 10, 11);
  run_operation(second_put, 12, 13);
  history.check_absence("/d/f", {14, 15}, "test");
  EXPECT_THAT(take_violations(), ElementsAre("file_missing"));
}

TEST_F(HistoryTest, DirectoryDeleteCoversWholeComponentsOnly) {
  run_operation(delete_directory, 10, 11);
  history.check_absence("/d/old", {12, 13}, "test");
  EXPECT_THAT(take_violations(), IsEmpty());
  history.check_read("/d/old", {12, 13}, std::span(&kPreloadSeed, 1));
  history.check_absence("/d2/old", {12, 13}, "test");
  history.check_directory_absence(delete_directory, {10, 11});
  EXPECT_THAT(take_violations(), ElementsAre("read_after_delete", "file_missing", "file_missing"));
}

TEST_F(HistoryTest, UnknownOutcomeAllowsBothAnswersAndRefusalOnlyAbsence) {
  history.record_start(first_put, 10);
  run_operation(delete_file, 20, 21);
  check_read(first_put, {30, 31});
  history.check_absence("/d/f", {30, 31}, "test");
  EXPECT_THAT(take_violations(), IsEmpty());
  history.record_refusal(first_put);
  check_read(first_put, {32, 33});
  EXPECT_THAT(take_violations(), ElementsAre("read_after_delete"));
}

TEST_F(HistoryTest, FlagsWrongBytesAndReplacement) {
  run_operation(first_put, 10, 11);
  history.check_read("/d/f", {12, 13}, {});
  run_operation(second_put, 14, 15);
  EXPECT_THAT(take_violations(), ElementsAre("wrong_bytes", "put_replaced_live_file"));
}

TEST_F(HistoryTest, PutYieldsToLaterDeletesAndWaitsForEarlierOnes) {
  EXPECT_FALSE(history.is_superseded(first_put));
  run_operation(delete_file, 10, 12);
  EXPECT_TRUE(history.is_superseded(first_put));
  EXPECT_FALSE(history.is_superseded(second_put));
  EXPECT_TRUE(history.has_pending_earlier_delete(second_put, 11));
  EXPECT_FALSE(history.has_pending_earlier_delete(second_put, 13));
}

}  // namespace
}  // namespace fta::bench
