#include "buffer/parallel_reader.h"

#include "http/testing.h"

namespace fta::buffer {
namespace {

constexpr int64_t kRangeCount = 40;

enum class Behavior { normal, hanging, failing };

struct FakeNode {
  double weight = 1;
  std::atomic<Behavior> behavior = Behavior::normal;
  std::atomic<int> range_count = 0;
};

// Returns a range in two parts.
struct FakeReader final : ReplicaReader {
  FakeReader(const FakeNode& source, std::string_view range, AbandonCheck check)
      : node(source), unread(range), should_abandon(std::move(check)) {}

  Result<std::string_view> read() override {
    do {
      sleep_for(0.005);
      if (should_abandon()) return make_error(ErrorCode::cancelled, "abandoned");
    } while (node.behavior == Behavior::hanging);
    if (node.behavior == Behavior::failing) return make_error(ErrorCode::corrupt, "bad block");
    const std::string_view part = unread.substr(0, ParallelReader::kRangeBytes / 2);
    unread.remove_prefix(part.size());
    return part;
  }

  const FakeNode& node;
  std::string_view unread;
  const AbandonCheck should_abandon;
};

class ParallelReaderTest : public testing::Test {
 protected:
  ParallelReader open_reader() {
    const auto open_range = [this](NodeId id, const ReadRequest& range, const AbandonCheck& should_abandon) {
      ++nodes[id.value].range_count;
      return std::make_unique<FakeReader>(nodes[id.value], std::string_view(content).substr(range.offset, range.length),
                                          should_abandon);
    };
    return {{.file = {FileId{1}, std::ssize(content)},
             .replicas = {{ReplicaId{1}, NodeId{0}}, {ReplicaId{2}, NodeId{1}}},
             .get_weight = [this](NodeId id) { return nodes[id.value].weight; },
             .open_range = open_range},
            budget};
  }

  // Node 0 takes on `behavior` after the first range.
  Result<std::string> read_content(Behavior behavior) {
    ParallelReader reader = open_reader();
    std::string result;
    FTA_TRY(read_all(reader, [&](std::string_view part) {
      result += part;
      nodes[0].behavior = behavior;
      return Status();
    }));
    return result;
  }

  const std::string content = http::generate_bytes(kRangeCount * ParallelReader::kRangeBytes - 7);
  std::array<FakeNode, 2> nodes;
  std::counting_semaphore<> budget{3};
};

TEST_F(ParallelReaderTest, ReadsFromBothReplicasAndReturnsItsBudget) {
  EXPECT_TRUE(read_content(Behavior::normal) == content);
  EXPECT_GT(std::min(nodes[0].range_count.load(), nodes[1].range_count.load()), 0);
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(budget.try_acquire());
  EXPECT_FALSE(budget.try_acquire());
}

TEST_F(ParallelReaderTest, LeavesAReplicaThatHangs) { EXPECT_TRUE(read_content(Behavior::hanging) == content); }

TEST_F(ParallelReaderTest, UsesALastResortOnlyAfterAFailure) {
  nodes[1].weight = INFINITY;
  EXPECT_TRUE(read_content(Behavior::normal) == content);
  EXPECT_EQ(nodes[1].range_count, 0);
  EXPECT_TRUE(read_content(Behavior::failing) == content);
}

TEST_F(ParallelReaderTest, FailsIfAllReplicasDo) {
  nodes[1].behavior = Behavior::failing;
  EXPECT_EQ(http::get_error_code(read_content(Behavior::failing)), ErrorCode::corrupt);
}

TEST_F(ParallelReaderTest, ReadsAtMostSixRangesPerStreamAhead) {
  nodes[1].weight = INFINITY;  // No range is opened twice.
  ParallelReader reader = open_reader();
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(reader.read());
  sleep_for(0.3);
  EXPECT_LE(nodes[0].range_count, 10 + 6 * 4);
}

}  // namespace
}  // namespace fta::buffer
