#include "buffer/placement.h"

#include <gmock/gmock.h>

namespace fta::buffer {
namespace {

using catalog::NodeInfo;

NodeInfo make_node(int64_t id, const char* domain, int64_t available_bytes) {
  return {.node_id = NodeId{id},
          .failure_domain = domain,
          .is_alive = true,
          .is_ready = true,
          .buffer = {.capacity_bytes = 1000, .ingest_available_bytes = available_bytes}};
}

// Returns the ids of the chosen nodes. The nodes in `refusals` answer with that error.
Result<std::vector<int64_t>> place_upload(const std::vector<NodeInfo>& nodes, int64_t size,
                                          const std::map<int64_t, ErrorCode>& refusals = {}) {
  std::vector<int64_t> ids;
  FTA_TRY(place_replicas(nodes,
                         {.size = size, .replica_count = 2, .local_node_id = NodeId{1}, .local_available_bytes = 600},
                         [&](const NodeInfo& node) -> Status {
                           const int64_t id = node.node_id.value;
                           if (refusals.contains(id)) return make_error(refusals.at(id), "refused");
                           ids.push_back(id);
                           return {};
                         }));
  return ids;
}

TEST(Placement, PrefersTheLocalNodeAndSeparatesFailureDomains) {
  const std::vector nodes = {make_node(1, "a", 0), make_node(2, "a", 900), make_node(3, "b", 100)};
  EXPECT_THAT(*place_upload(nodes, 10), testing::ElementsAre(1, 3));
}

TEST(Placement, PrefersAColocatedNodeUnlessItIsMuchFuller) {
  std::vector nodes = {make_node(1, "a", 1000), make_node(2, "b", 500)};
  nodes[1].name = "colocated";
  std::mt19937_64 random(std::random_device{}());
  const auto count_first_ranks = [&] {
    int first_count = 0;
    for (int index = 0; index < 100; ++index) {
      if (rank_nodes(nodes, {.colocated_node_names = {"colocated"}}, random).front() == &nodes[1]) ++first_count;
    }
    return first_count;
  };
  EXPECT_EQ(count_first_ranks(), 100);
  nodes[1].buffer.ingest_available_bytes = 499;
  EXPECT_LT(count_first_ranks(), 70);
}

TEST(Placement, DrawsPeersWithSpaceFromOtherFailureDomains) {
  const std::vector nodes = {make_node(1, "a", 900), make_node(2, "b", 0), make_node(3, "c", 1), make_node(4, "c", 9)};
  std::mt19937_64 random(std::random_device{}());
  EXPECT_THAT(draw_peers(nodes, {"a"}, 2, random), testing::UnorderedElementsAre(NodeId{3}, NodeId{4}));
}

TEST(Placement, UsesASlowNodeOnlyAsTheLastResort) {
  std::vector nodes = {make_node(1, "a", 600), make_node(2, "b", 900), make_node(3, "c", 10)};
  nodes[0].buffer.slowness = nodes[1].buffer.slowness = static_cast<int64_t>(Slowness::network);
  EXPECT_THAT(*place_upload(nodes, 10), testing::ElementsAre(1, 3));
  EXPECT_THAT(*place_upload(nodes, 10, {{3, ErrorCode::buffer_full}}), testing::ElementsAre(1, 2));
  nodes[0].buffer.slowness = static_cast<int64_t>(Slowness::disk);
  EXPECT_EQ(place_upload(nodes, 10)->front(), 3);
  EXPECT_TRUE(has_fast_node(nodes, {.size = 10}));
  EXPECT_FALSE(has_fast_node(nodes, {.size = 11}));
  EXPECT_FALSE(has_fast_node(nodes, {.size = 10, .excluded_domains = {"c"}}));
}

TEST(Placement, AsksNodesWhoseReportIsOutOfDate) {
  EXPECT_TRUE(place_upload({make_node(1, "a", 0), make_node(2, "b", 0)}, 10));
}

TEST(Placement, ReadsMostlyFromTheNodeWithFewerStreams) {
  const NodeInfo idle_node = make_node(1, "a", 0);
  NodeInfo busy_node = make_node(2, "b", 0);
  busy_node.buffer.active_stream_count = 4;
  std::mt19937_64 random(std::random_device{}());
  int busy_count = 0;
  for (int index = 0; index < 9000; ++index) {
    if (draw_read_cost(busy_node, random) < draw_read_cost(idle_node, random)) ++busy_count;
  }
  EXPECT_NEAR(busy_count, 1000, 250);
}

TEST(Placement, NamesTheCauseOfARefusal) {
  std::vector nodes = {make_node(1, "a", 500), make_node(2, "b", 500)};
  EXPECT_EQ(place_upload(nodes, 1001).error().code, ErrorCode::too_large);
  EXPECT_EQ(place_upload(nodes, 10, {{2, ErrorCode::buffer_full}}).error().code, ErrorCode::buffer_full);
  EXPECT_EQ(place_upload(nodes, 10, {{2, ErrorCode::unavailable}}).error().code, ErrorCode::too_few_nodes);
  nodes[1].is_draining = true;
  EXPECT_EQ(place_upload(nodes, 10).error().code, ErrorCode::too_few_nodes);
}

TEST(Placement, SelectsTheLargestAcceptingNodeForTheHeadroom) {
  std::vector nodes = {make_node(2, "a", 500), make_node(1, "b", 0)};
  EXPECT_EQ(select_headroom_node(nodes), NodeId{1});
  nodes[0].buffer.capacity_bytes = 2000;
  EXPECT_EQ(select_headroom_node(nodes), NodeId{2});
  nodes[0].is_draining = true;
  EXPECT_EQ(select_headroom_node(nodes), NodeId{1});
  nodes[1].is_alive = false;
  EXPECT_EQ(select_headroom_node(nodes), NodeId{});
}

TEST(Placement, ChoosesInProportionToAvailableBytes) {
  const std::vector nodes = {make_node(1, "a", 900), make_node(2, "b", 100)};
  std::mt19937_64 random(1);
  int first_count = 0;
  for (int index = 0; index < 10'000; ++index) first_count += rank_nodes(nodes, {.size = 1}, random)[0] == &nodes[0];
  EXPECT_NEAR(first_count, 9000, 200);
}

}  // namespace
}  // namespace fta::buffer
