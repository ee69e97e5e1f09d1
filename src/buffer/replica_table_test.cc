#include "buffer/replica_table.h"

#include <gmock/gmock.h>

#include <future>

namespace fta::buffer {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

ReplicaKey make_key(int64_t id) { return {ReplicaId{id}, FileId{id + 1000}}; }

class ReplicaTableTest : public testing::Test {
 protected:
  std::vector<int64_t> claim_evictions(int64_t extra_bytes) {
    std::vector<int64_t> ids;
    for (const ReplicaKey& key : table.claim_evictions(extra_bytes, 100)) ids.push_back(key.replica_id.value);
    return ids;
  }

  std::vector<ReplicaInfo> claim_removed() {
    std::stop_source stop;
    stop.request_stop();
    return table.claim_removed(100, stop.get_token());
  }

  ReplicaTable table{SpaceLedger(1000, {600, 70, 30})};
};

TEST_F(ReplicaTableTest, ReportsNoMoreSpaceThanTheFileSystemCanProvide) {
  table.insert(make_key(1), 100, ReplicaState::ingest);
  table.insert(make_key(2), 20, ReplicaState::cached);
  const int64_t ledger_bytes = table.get_report().ingest_available_bytes;
  table.set_file_system_free_bytes(50);
  const catalog::BufferReport report = table.get_report();
  EXPECT_EQ(report.ingest_available_bytes, 70);
  EXPECT_THAT(
      (std::array{report.recall_available_bytes, report.repack_available_bytes, report.max_recall_file_bytes,
                  report.max_repack_file_bytes, report.max_oversize_recall_bytes, report.max_oversize_repack_bytes}),
      testing::Each(70));
  ASSERT_TRUE(table.reserve_replica(make_key(3), SpaceClass::ingest, 60));
  EXPECT_EQ(table.get_report().ingest_available_bytes, 10);
  ASSERT_TRUE(table.extend_reservation(ReplicaId{3}, 90));
  EXPECT_EQ(table.get_report().ingest_available_bytes, 0);
  table.set_file_system_free_bytes(std::nullopt);
  EXPECT_EQ(table.get_report().ingest_available_bytes, ledger_bytes - 90);
}

TEST_F(ReplicaTableTest, EvictsRequestedThenSpareThenLeastRecentlyUsed) {
  table.insert(make_key(1), 100, ReplicaState::cached);
  table.insert(make_key(2), 100, ReplicaState::cached);
  table.insert(make_key(3), 100, ReplicaState::spare);
  table.insert(make_key(4), 100, ReplicaState::eviction_requested);
  table.insert(make_key(5), 100, ReplicaState::ingest);
  table.insert(make_key(6), 100, ReplicaState::recall);
  ASSERT_TRUE(table.acquire_reference(ReplicaId{1}, 0));
  table.release_reference(ReplicaId{1});
  EXPECT_THAT(claim_evictions(0), ElementsAre(4));
  EXPECT_THAT(claim_evictions(1000), ElementsAre(3, 2, 1));
}

TEST_F(ReplicaTableTest, EvictsFromTheSegmentThatMostExceedsItsShare) {
  table.insert(make_key(1), 100, ReplicaState::popular);
  table.insert(make_key(2), 100, ReplicaState::cached);
  table.insert(make_key(3), 100, ReplicaState::recall);
  table.set_state(ReplicaId{3}, ReplicaState::cached);
  table.insert(make_key(4), 1, ReplicaState::cached);
  EXPECT_THAT(claim_evictions(1000), ElementsAre(2, 3, 1, 4));
}

TEST_F(ReplicaTableTest, ArchivedFileBecomesTheRepackHeadroom) {
  table.insert(make_key(1), 50, ReplicaState::ingest);
  table.insert(make_key(2), 200, ReplicaState::ingest);
  table.insert(make_key(3), 300, ReplicaState::ingest);
  table.set_state(ReplicaId{2}, ReplicaState::cached);
  table.set_state(ReplicaId{3}, ReplicaState::removed);
  table.set_repack_reserve(0, 0, false);
  EXPECT_EQ(table.get_report().ingest_available_bytes, 680);
}

TEST_F(ReplicaTableTest, ReplicasInDoubtAreKeptAndResolvedInTurn) {
  table.insert(make_key(1), 100, ReplicaState::unexplained);
  table.insert(make_key(2), 100, ReplicaState::disputed);
  EXPECT_THAT(claim_evictions(1000), IsEmpty());
  EXPECT_THAT(claim_removed(), IsEmpty());
  EXPECT_THAT(table.take_replicas_in_doubt(1000, 1), IsEmpty());
  for (const int64_t id : {1, 2, 1}) EXPECT_EQ(table.take_replicas_in_doubt(-1, 1).at(0).replica_id, ReplicaId{id});
  table.set_state(ReplicaId{2}, ReplicaState::cached);
  EXPECT_EQ(table.count_replicas_in_doubt(), 1);
  EXPECT_THAT(claim_evictions(1000), ElementsAre(2));
}

TEST_F(ReplicaTableTest, AReferenceBlocksEvictionAndUnlink) {
  table.insert(make_key(1), 100, ReplicaState::cached);
  ASSERT_TRUE(table.acquire_reference(ReplicaId{1}, 0));
  EXPECT_THAT(claim_evictions(1000), IsEmpty());
  EXPECT_EQ(table.get_report().recall_bytes, 100);
  table.set_state(ReplicaId{1}, ReplicaState::removed);
  table.set_state(ReplicaId{1}, ReplicaState::cached);
  EXPECT_EQ(table.acquire_reference(ReplicaId{1}, 0).error().code, ErrorCode::not_on_disk);
  EXPECT_THAT(claim_removed(), IsEmpty());
  table.release_reference(ReplicaId{1});
  EXPECT_EQ(claim_removed().size(), 1);
}

TEST_F(ReplicaTableTest, AReaderWaitsForTheOutcomeOfAnEviction) {
  table.insert(make_key(1), 100, ReplicaState::cached);
  ASSERT_THAT(claim_evictions(1), ElementsAre(1));
  EXPECT_EQ(table.acquire_reference(ReplicaId{1}, 0).error().code, ErrorCode::timeout);
  auto reader = std::async(std::launch::async, [&] { return table.acquire_reference(ReplicaId{1}, 60); });
  table.set_state(ReplicaId{1}, ReplicaState::recall);
  table.cancel_claim(ReplicaId{1});
  EXPECT_TRUE(reader.get());
}

TEST_F(ReplicaTableTest, EvictableBytesAreReservableAndWritableOnceUnlinked) {
  table.insert(make_key(1), 900, ReplicaState::cached);
  ASSERT_TRUE(table.reserve_replica(make_key(2), SpaceClass::ingest, 500));
  EXPECT_EQ(table.allocate_bytes(ReplicaId{2}, 500, 0).error().code, ErrorCode::timeout);
  ASSERT_THAT(claim_evictions(0), ElementsAre(1));
  table.set_state(ReplicaId{1}, ReplicaState::removed);
  table.cancel_claim(ReplicaId{1});
  ASSERT_EQ(claim_removed().size(), 1);
  EXPECT_EQ(table.get_report().used_bytes, 900);
  table.erase(ReplicaId{1});
  EXPECT_TRUE(table.allocate_bytes(ReplicaId{2}, 500, 0));
  EXPECT_EQ(table.get_report().used_bytes, 500);
}

TEST_F(ReplicaTableTest, RepackHoldsCachedReplicasOnlyWithinItsLimit) {
  for (int64_t id = 1; id <= 9; ++id) table.insert(make_key(id), 100, ReplicaState::cached);
  for (int64_t id : {1, 2, 3, 4, 5, 6, 7, 8, 9, 1}) table.set_state(ReplicaId{id}, ReplicaState::repack_queued);
  EXPECT_EQ(table.get_report().repack_bytes, 300);
  EXPECT_TRUE(table.reserve_replica(make_key(10), SpaceClass::ingest, 600));
  EXPECT_THAT(claim_evictions(1000), ElementsAre(4, 5, 6, 7, 8, 9));
}

TEST_F(ReplicaTableTest, AnUploadIsStaleOnlyWhenCompleteAndIdle) {
  ASSERT_TRUE(table.reserve_replica(make_key(1), SpaceClass::ingest, 10));
  ASSERT_TRUE(table.allocate_bytes(ReplicaId{1}, 10, 0));
  table.mark_complete(ReplicaId{1});
  EXPECT_THAT(table.list_stale_uploads(0, 10), IsEmpty());
  table.release_reference(ReplicaId{1});
  EXPECT_THAT(table.list_stale_uploads(3600, 10), IsEmpty());
  EXPECT_EQ(table.list_stale_uploads(0, 10).size(), 1);
}

TEST_F(ReplicaTableTest, ALaterNoticeCancelsACopyRequest) {
  table.insert(make_key(1), 10, ReplicaState::ingest);
  table.insert(make_key(2), 10, ReplicaState::ingest);
  table.set_state(ReplicaId{1}, ReplicaState::ingest, true);
  table.set_state(ReplicaId{2}, ReplicaState::ingest, true);
  table.set_state(ReplicaId{1}, ReplicaState::cached, false);
  EXPECT_EQ(table.take_copy_request({}), ReplicaId{2});
}

}  // namespace
}  // namespace fta::buffer
