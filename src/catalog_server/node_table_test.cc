#include "catalog_server/node_table.h"

#include <gtest/gtest.h>

#include <set>

#include "catalog/node_list.h"

namespace fta::catalog_server {
namespace {

using Ids = std::set<int64_t>;
constexpr int64_t kNodeCount = 100;
constexpr int64_t kLeaderId = 1;  // The other nodes are buffer nodes.
constexpr int kStepsPerS = 10;
constexpr int kStepsPerHeartbeat = 5;

NodeRow make_row(int64_t id, int64_t list_version = 1) {
  return {list_version,
          {.node_id = {id},
           .role = id == kLeaderId ? Role::scheduler : Role::buffer,
           .incarnation = {id},
           .is_alive = true}};
}

class NodeTableTest : public testing::Test {
 protected:
  NodeTableTest() { start_term("first"); }

  void start_term(const std::string& server_id) {
    table.emplace(Settings{}, server_id, get_now_s());
    std::vector<NodeRow> rows;
    for (int64_t id = 1; id <= kNodeCount; ++id) rows.push_back(make_row(id));
    apply_rows(rows);
  }

  void apply_rows(const std::vector<NodeRow>& rows) {
    table->apply_membership({rows.back().list_version, rows, catalog::Term{1}, Incarnation{kLeaderId}}, get_now_s());
  }

  double get_now_s() const { return static_cast<double>(step) / kStepsPerS; }

  Result<catalog::HeartbeatAnswer> send_heartbeat(int64_t id, const catalog::NodeReport& report = {}) {
    return table->record_heartbeat({{{id}, {id}}, report, list.cursor}, get_now_s());
  }

  // Returns every node whose liveness was due to change at some time. Node N is silent while is_silent(N).
  Ids run_for(double duration_s, const std::function<bool(int64_t)>& is_silent) {
    Ids changed_ids;
    for (const int64_t end_step = step + std::lround(duration_s * kStepsPerS); step < end_step;) {
      ++step;
      for (int64_t id = 1; id <= kNodeCount; ++id) {
        if ((id + step) % kStepsPerHeartbeat == 0 && !is_silent(id)) {
          EXPECT_TRUE(send_heartbeat(id));
        }
      }
      table->advance_time(get_now_s());
      for (const catalog::NodeInfo& node : table->list_liveness_changes()) changed_ids.insert(node.node_id.value);
    }
    return changed_ids;
  }

  Ids run_without(double duration_s, const Ids& silent_ids) {
    return run_for(duration_s, [&](int64_t id) { return silent_ids.contains(id); });
  }

  catalog::NodeChanges fetch_changes(Role role, bool is_list_valid = true) {
    const auto changes = parse_json<catalog::NodeChanges>(table->get_feed().format_changes({role, list.cursor}, {}));
    EXPECT_EQ(apply_node_changes(list, changes.value()), is_list_valid);
    return *changes;
  }

  // Returns the number of reports stored.
  size_t store_checkpoints(double delay_s) {
    step += std::lround(delay_s * kStepsPerS);
    const StoreReports checkpoints = table->collect_checkpoints(get_now_s());
    table->record_checkpoints(checkpoints, get_now_s());
    return checkpoints.reports.size();
  }

  int64_t step = 0;
  std::optional<NodeTable> table;
  catalog::NodeList list;
};

TEST_F(NodeTableTest, SilentNodeExpiresAfterTheTimeout) {
  EXPECT_EQ(run_without(2, {}), Ids{});
  EXPECT_EQ(run_without(2.4, {7}), Ids{});
  EXPECT_EQ(run_without(0.7, {7}), Ids{7});
}

TEST_F(NodeTableTest, FailedMachineWithAThirdOfTheNodesDoesNotSlowTheirExpiry) {
  run_without(2, {});
  EXPECT_EQ(run_for(3.1, [](int64_t id) { return id % 3 == 0; }).size(), 33);
}

TEST_F(NodeTableTest, OutageExpiresOnlyTheNodeThatStaysSilent) {
  run_without(2, {});
  EXPECT_EQ(run_for(60, [](int64_t) { return true; }), Ids{});
  EXPECT_EQ(run_without(4, {7}), Ids{7});
}

TEST_F(NodeTableTest, NodesThatReturnOneRetransmissionAfterAnOutageDoNotExpire) {
  run_without(2, {});
  EXPECT_EQ(run_for(3.5, [](int64_t) { return true; }), Ids{});
  EXPECT_EQ(run_without(3.2, {7, 8}), Ids{});
  EXPECT_EQ(run_without(5, {}), Ids{});
}

TEST_F(NodeTableTest, RepeatedOutagesDoNotKeepTheLeaseOfADeadNode) {
  run_without(2, {});
  EXPECT_EQ(run_for(30, [&](int64_t id) { return id == 7 || step % 30 < 15; }), Ids{7});
}

TEST_F(NodeTableTest, PauseOfTheServerExpiresNoNode) {
  run_without(2, {});
  step += int64_t{60} * kStepsPerS;
  EXPECT_EQ(run_without(5, {}), Ids{});
}

TEST_F(NodeTableTest, NodesThatReconnectOverTenSecondsDoNotExpire) {
  EXPECT_EQ(run_for(15, [&](int64_t id) { return id > step; }), Ids{});
}

TEST_F(NodeTableTest, LastingOverloadExpiresOnlyTheDeadNode) {
  // A third of the nodes get one heartbeat through every 5 s.
  const auto is_silent = [&](int64_t id) { return id == 7 || (id % 3 == 0 && (id + step) % 50 != 0); };
  run_without(2, {});
  EXPECT_EQ(run_for(15, is_silent), Ids{7});
}

TEST_F(NodeTableTest, LeaderIsLostBeforeItExpires) {
  run_without(2, {});
  run_without(0.9, {kLeaderId});
  EXPECT_FALSE(fetch_changes(Role::scheduler).reports.leader.is_lost);
  EXPECT_EQ(run_without(0.7, {kLeaderId}), Ids{});
  EXPECT_TRUE(fetch_changes(Role::scheduler).reports.leader.is_lost);
}

TEST_F(NodeTableTest, HeartbeatRevivesAnExpiredNode) {
  NodeRow row = make_row(7, 2);
  row.node.is_alive = false;
  run_without(1, {});
  apply_rows({row});
  EXPECT_EQ(run_without(5, {7}), Ids{});
  EXPECT_EQ(run_without(1, {}), Ids{7});
}

TEST_F(NodeTableTest, SupersededAndRemovedNodesAreFenced) {
  std::vector rows = {make_row(7, 2), make_row(8, 2)};
  rows[0].node.incarnation = {1000};
  rows[1].node.is_removed = true;
  apply_rows(rows);
  for (const int64_t id : {7, 8}) {
    const auto answer = send_heartbeat(id);
    ASSERT_FALSE(answer);
    EXPECT_EQ(answer.error().code, ErrorCode::fenced);
  }
}

TEST_F(NodeTableTest, OnlyChangedRowsAreSentAlsoAfterAFailover) {
  EXPECT_EQ(fetch_changes(Role::buffer).nodes.size(), kNodeCount);
  EXPECT_FALSE(send_heartbeat(2).value().has_node_changes);
  start_term("second");
  apply_rows({make_row(kNodeCount + 1, 2)});
  EXPECT_TRUE(send_heartbeat(2).value().has_node_changes);
  EXPECT_EQ(fetch_changes(Role::buffer).nodes.size(), 1);
  EXPECT_EQ(list.nodes.size(), kNodeCount + 1);
}

TEST_F(NodeTableTest, VersionThatARestoreHasUndoneAndReusedIsDetected) {
  NodeRow row = make_row(7, 2);
  row.node.is_alive = false;
  apply_rows({row});
  fetch_changes(Role::tape);
  start_term("restored");
  apply_rows({make_row(8, 2)});
  fetch_changes(Role::tape, false);
  list = {};
  fetch_changes(Role::tape);
  EXPECT_TRUE(find_node(list, NodeId{7})->is_alive);
}

TEST_F(NodeTableTest, ReplacedOrMissingLeaderIsLostAtOnce) {
  EXPECT_FALSE(fetch_changes(Role::scheduler).reports.leader.is_lost);
  NodeRow row = make_row(kLeaderId, 2);
  row.node.incarnation = {1000};
  apply_rows({row});
  EXPECT_TRUE(fetch_changes(Role::scheduler).reports.leader.is_lost);
  table->apply_membership({.list_version = 2}, get_now_s());
  EXPECT_TRUE(fetch_changes(Role::scheduler).reports.leader.is_lost);
}

TEST_F(NodeTableTest, BoundedAnswersReachEveryReportWhileAllKeepChanging) {
  fetch_changes(Role::tape);
  for (int64_t round = 1; round <= 4; ++round) {
    for (int64_t id = 2; id <= kNodeCount; ++id) {
      ASSERT_TRUE(send_heartbeat(id, {.buffer = {.ingest_available_bytes = round, .active_stream_count = id}}));
    }
    EXPECT_LE(fetch_changes(Role::tape).reports.buffers.size(), NodeFeed::kMaxBufferReportCount);
  }
  ASSERT_EQ(list.nodes.size(), kNodeCount - 1);
  for (const catalog::NodeInfo& node : list.nodes) EXPECT_EQ(node.buffer.active_stream_count, node.node_id.value);
  for (int round = 0; round < 4; ++round) fetch_changes(Role::tape);
  for (const catalog::NodeInfo& node : list.nodes) EXPECT_EQ(node.buffer.ingest_available_bytes, 4);
  EXPECT_FALSE(table->get_feed().has_changes(Role::tape, list.cursor));
}

TEST_F(NodeTableTest, ChangeOfSlownessDoesNotWaitForTheSweep) {
  fetch_changes(Role::tape);
  for (int64_t id = 2; id <= kNodeCount; ++id) {
    ASSERT_TRUE(send_heartbeat(id, {.buffer = {.active_stream_count = 1, .slowness = id / kNodeCount}}));
  }
  fetch_changes(Role::tape);
  EXPECT_EQ(list.nodes.back().buffer.slowness, 1);
}

TEST_F(NodeTableTest, NewPrimaryAsksForAnOmittedReport) {
  const catalog::SendHeartbeat heartbeat{.sender = {{7}, {7}}};
  ASSERT_TRUE(send_heartbeat(7));
  EXPECT_FALSE(table->record_heartbeat(heartbeat, 0).value().needs_report);
  start_term("second");
  EXPECT_TRUE(table->record_heartbeat(heartbeat, 0).value().needs_report);
}

TEST_F(NodeTableTest, CountersSinceTheLastCheckpointSurviveARestart) {
  ASSERT_TRUE(send_heartbeat(7, {.counters = {{"mount_count", 5}}}));
  NodeRow row = make_row(7, 2);
  row.node.incarnation = {1000};
  row.stored.past_counters = {{"mount_count", 3}};
  apply_rows({row});
  ASSERT_TRUE(table->record_heartbeat({{{7}, {1000}}, catalog::NodeReport{.counters = {{"mount_count", 1}}}}, 0));
  EXPECT_EQ(table->sum_reports().at("counters").at("mount_count"), 6.0);
  EXPECT_EQ(table->collect_checkpoints(0).reports.at(0).past_counters.at("mount_count"), 5);
}

TEST_F(NodeTableTest, CheckpointDelayDependsOnWhatHasChanged) {
  catalog::NodeReport report{.counters = {{"drive_s.idle", 0}, {"mount_count", 0}}, .alarms = {"alarm"}};
  ASSERT_TRUE(send_heartbeat(7, report));
  EXPECT_EQ(store_checkpoints(0), 1);
  report.counters["mount_count"] = 1;
  ASSERT_TRUE(send_heartbeat(7, report));
  EXPECT_EQ(store_checkpoints(1), 0);
  EXPECT_EQ(store_checkpoints(1), 1);
  report.counters["drive_s.idle"] = 1;
  ASSERT_TRUE(send_heartbeat(7, report));
  EXPECT_EQ(store_checkpoints(119), 0);
  EXPECT_EQ(store_checkpoints(1), 1);
  EXPECT_EQ(store_checkpoints(1000), 0);
}

TEST_F(NodeTableTest, AvailableBytesNeedTwoFailureDomainsOfReadyNodes) {
  const auto report_bytes = [&](int64_t id, const char* domain, int64_t byte_count, bool is_ready = true) {
    NodeRow row = make_row(id, id);
    row.node.failure_domain = domain;
    row.node.is_ready = is_ready;
    apply_rows({row});
    EXPECT_TRUE(send_heartbeat(id, {.buffer = {.ingest_available_bytes = byte_count}}));
    return table->sum_reports().at("buffer").at("ingest_available_bytes").to_number<int64_t>();
  };
  EXPECT_EQ(report_bytes(2, "a", 100), 0);
  EXPECT_EQ(report_bytes(3, "a", 100), 0);
  EXPECT_EQ(report_bytes(4, "b", 30), 60);
  EXPECT_EQ(report_bytes(5, "c", 180, false), 60);
  EXPECT_EQ(report_bytes(6, "c", 180), 410);
}

}  // namespace
}  // namespace fta::catalog_server
