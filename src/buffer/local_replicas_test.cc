// The store, the readers and the sinks on a real directory, locally and through HTTP.
#include "buffer/local_replicas.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "buffer/failover_reader.h"
#include "buffer/following_reader.h"
#include "buffer/peers.h"
#include "buffer/replica_routes.h"
#include "common/random.h"
#include "http/testing.h"

namespace fta::buffer {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kCapacity = 10'000'000;
constexpr FileId kFileId{7};

std::string make_content(size_t size) {
  std::minstd_rand random(size);
  std::string content(size, 0);
  for (char& byte : content) byte = static_cast<char>(random() >> 8);
  return content;
}

FileRecord make_record(std::string_view content) { return {kFileId, std::ssize(content), compute_adler32(content)}; }

Result<std::string> read_content(ReplicaReader& reader) {
  std::string content;
  for (std::string_view part; !(part = FTA_TRY(reader.read())).empty();) content += part;
  return content;
}

class LocalReplicasTest : public testing::Test {
 protected:
  LocalReplicasTest() { FTA_CHECK(local.store.initialize_directory().has_value()); }
  ~LocalReplicasTest() override { fs::remove_all(directory); }

  static Settings make_settings() {
    Settings settings;
    settings.buffer_capacity_bytes = kCapacity;
    return settings;
  }

  Result<FileRecord> store_replica(int64_t id, std::string_view content, std::optional<uint32_t> adler32 = {}) {
    const auto sink = FTA_TRY(local.open_sink({{ReplicaId{id}, kFileId}, {}, std::ssize(content), adler32}));
    for (size_t offset = 0; offset < content.size(); offset += 100'000) {
      FTA_TRY(sink->write(content.substr(offset, 100'000)));
    }
    return sink->finish();
  }

  Result<std::string> read_replica(int64_t id, std::string_view content) {
    return read_content(*FTA_TRY(local.open_reader({ReplicaId{id}, make_record(content), 0, std::ssize(content)})));
  }

  void flip_bit(int64_t id, int64_t offset) {
    const File file = *File::open(local.store.get_path({ReplicaId{id}, kFileId}), O_RDWR);
    char byte = 0;
    ASSERT_TRUE(file.read_at(offset, {&byte, 1}));
    ASSERT_TRUE(file.write_at(offset, std::string(1, static_cast<char>(byte ^ 1))));
  }

  // Reads replica 1, then replica 2.
  Result<std::string> read_with_failover(const FileRecord& file) {
    FailoverReader reader({.file = file, .length = file.size}, {{ReplicaId{1}}, {ReplicaId{2}}},
                          [&](NodeId, const ReadRequest& request) { return local.open_reader(request); });
    return read_content(reader);
  }

  const fs::path directory = fs::temp_directory_path() / ("fta-buffer-test-" + generate_random_id());
  std::vector<ReplicaId> published_ids;
  LocalReplicas local{directory, generate_random_id(), make_settings(), [this](ReplicaId id, const FileRecord&) {
                        published_ids.push_back(id);
                        return Status();
                      }};
};

TEST_F(LocalReplicasTest, ReadsBackAnyRange) {
  int64_t id = 0;
  for (const int64_t size : {int64_t{1}, int64_t{16}, kBlockPayloadBytes - 1, kBlockPayloadBytes,
                             kBlockPayloadBytes + 1, 3 * kBlockPayloadBytes}) {
    const std::string content = make_content(size);
    ASSERT_EQ(store_replica(++id, content)->adler32, compute_adler32(content));
    EXPECT_EQ(get_payload_size(fs::file_size(local.store.get_path({ReplicaId{id}, kFileId}))), size);
    EXPECT_EQ(*read_replica(id, content), content);
    EXPECT_TRUE(rc::check([&] {
      const int64_t offset = *rc::gen::resize(100, rc::gen::inRange<int64_t>(0, size));
      const int64_t length = *rc::gen::resize(100, rc::gen::inRange<int64_t>(0, size - offset + 1));
      const auto reader = local.open_reader({ReplicaId{id}, make_record(content), offset, length});
      RC_ASSERT(*read_content(**reader) == content.substr(offset, length));
    }));
  }
}

TEST_F(LocalReplicasTest, VerifiesLongRangesWithAndWithoutThePageCache) {
  const std::string content = make_content(kCapacity - 1);
  ASSERT_TRUE(store_replica(1, content));
  for (const bool is_corrupt : {false, true}) {
    if (is_corrupt) flip_bit(1, 20 * kBlockBytes + 1);
    for (const bool is_reused : {false, true}) {
      for (const int64_t offset : {int64_t{0}, kBlockPayloadBytes, kBlockPayloadBytes + 9}) {
        ReplicaFileReader reader = local.open_file(ReplicaId{1}, make_record(content)).value();
        const int64_t length = std::ssize(content) - 2 * offset;
        ASSERT_TRUE(reader.set_range(offset, length, is_reused));
        const Result<std::string> result = read_content(reader);
        EXPECT_TRUE(is_corrupt ? !result && result.error().code == ErrorCode::corrupt
                               : result == content.substr(offset, length));
      }
    }
  }
}

TEST_F(LocalReplicasTest, DetectsAFlippedBitAtEveryOffset) {
  const std::string content = make_content(16);
  ASSERT_TRUE(store_replica(1, content));
  for (int64_t offset = 0; offset < get_stored_length(16); ++offset) {
    flip_bit(1, offset);
    const Result<std::string> result = read_replica(1, content);
    ASSERT_FALSE(result) << offset;
    EXPECT_EQ(result.error().code, ErrorCode::corrupt);
    EXPECT_TRUE(local.take_suspect());
    flip_bit(1, offset);
  }
  EXPECT_EQ(*read_replica(1, content), content);
}

TEST_F(LocalReplicasTest, AnUnfinishedSinkLeavesNothing) {
  auto sink = *local.open_sink({.key = {ReplicaId{1}, kFileId}});
  ASSERT_TRUE(sink->write(make_content(1'000'000)));
  EXPECT_EQ(local.table.get_report().ingest_bytes, 1'000'000);
  sink.reset();
  EXPECT_EQ(local.table.get_report().ingest_bytes, 0);
  EXPECT_EQ(local.table.get_report().used_bytes, 0);
  EXPECT_TRUE(fs::is_empty(local.store.get_path({ReplicaId{1}, kFileId}).parent_path()));
}

TEST_F(LocalReplicasTest, PublishesOnlyTheExpectedBytes) {
  EXPECT_EQ(store_replica(1, "wrong", compute_adler32("right")).error().code, ErrorCode::digest_mismatch);
  EXPECT_EQ(local.table.find(ReplicaId{1})->state, ReplicaState::removed);
  EXPECT_TRUE(store_replica(2, "right", compute_adler32("right")));
  EXPECT_EQ(published_ids, std::vector{ReplicaId{2}});
}

TEST_F(LocalReplicasTest, RefusesTheStoreOfAnotherCluster) {
  EXPECT_EQ(ReplicaStore(directory, generate_random_id()).initialize_directory().error().code, ErrorCode::halted);
}

TEST_F(LocalReplicasTest, TrimsTheQuarantineToItsNewestFile) {
  for (const int64_t id : {1, 2, 3}) {
    ASSERT_TRUE(store_replica(id, "content"));
    ASSERT_TRUE(local.store.quarantine_file({ReplicaId{id}, kFileId}));
  }
  ASSERT_TRUE(local.store.trim_quarantine(0, 3600));
  EXPECT_EQ(std::distance(fs::directory_iterator(directory / "quarantine"), {}), 1);
}

TEST_F(LocalReplicasTest, KeepsQuarantineAgesOverARestart) {
  ASSERT_TRUE(store_replica(1, "content"));
  ASSERT_TRUE(local.store.quarantine_file({ReplicaId{1}, kFileId}));
  ASSERT_TRUE(local.store.trim_quarantine(kCapacity, 0.01));
  sleep_for(0.02);
  ASSERT_TRUE(local.store.trim_quarantine(kCapacity, 3600));
  EXPECT_FALSE(fs::is_empty(directory / "quarantine"));
  ASSERT_TRUE(ReplicaStore(directory, "").trim_quarantine(kCapacity, 0.01));
  EXPECT_TRUE(fs::is_empty(directory / "quarantine"));
}

TEST_F(LocalReplicasTest, FailsOverInMidStream) {
  const std::string content = make_content(4 * kBlockPayloadBytes);
  ASSERT_TRUE(store_replica(1, content));
  ASSERT_TRUE(store_replica(2, content));
  flip_bit(1, kBlockBytes);
  flip_bit(2, 2 * kBlockBytes);
  EXPECT_EQ(*read_with_failover(make_record(content)), content);
  flip_bit(2, kBlockBytes);
  EXPECT_EQ(read_with_failover(make_record(content)).error().code, ErrorCode::corrupt);
}

TEST_F(LocalReplicasTest, ReportsNotOnDiskOnlyIfNoReplicaExists) {
  EXPECT_EQ(read_with_failover(make_record("content")).error().code, ErrorCode::not_on_disk);
  ASSERT_TRUE(store_replica(1, "content"));
  flip_bit(1, 0);
  EXPECT_EQ(read_with_failover(make_record("content")).error().code, ErrorCode::corrupt);
}

TEST_F(LocalReplicasTest, FollowsAReplicaThatIsBeingWritten) {
  const std::string content = make_content(2 * kDirectBufferBytes + 100'000);
  const auto sink = *local.open_sink({.key = {ReplicaId{1}, kFileId}});
  ASSERT_TRUE(sink->write(content));
  std::promise<Result<FileRecord>> outcome;
  FollowingReader reader({ReplicaId{1}, {kFileId}, 5, kCapacity}, outcome.get_future(),
                         [&](const ReadRequest& range) { return local.open_reader(range); });
  const std::string first_part(reader.read().value());
  EXPECT_FALSE(first_part.empty());
  outcome.set_value(sink->finish());
  EXPECT_TRUE(first_part + read_content(reader).value() == content.substr(5));
}

TEST_F(LocalReplicasTest, AssemblesRangesThatArriveOutOfOrder) {
  const std::string content = make_content(3 * kSinkRangeBytes - 1);
  RangeAssembler assembler(local.open_sink({.key = {ReplicaId{1}, kFileId}, .size = content.size()}).value());
  EXPECT_FALSE(assembler.add_range(kSinkWindowBytes, "beyond the window"));
  for (const int64_t offset : {2 * kSinkRangeBytes, int64_t{0}, kSinkRangeBytes}) {
    ASSERT_TRUE(assembler.add_range(offset, content.substr(offset, kSinkRangeBytes)));
  }
  ASSERT_TRUE(assembler.finish());
  EXPECT_TRUE(read_replica(1, content) == content);
}

class PeersTest : public LocalReplicasTest {
 protected:
  Status handle_request(http::Exchange& exchange) {
    while (is_paused && sleep_for(0.01, exchange.get_stop_token())) {
    }
    if (exchange.get_request().path == kReplicaRangePath) return receive_range(assemblers, exchange);
    if (exchange.get_request().path == kReplicaHoldPath) return hold_replica(local, exchange);
    if (exchange.get_request().path != kReplicaPath) return exchange.send_response({});
    return exchange.get_request().method == "PUT" ? receive_replica(local, assemblers, exchange)
                                                  : send_replica(local, exchange);
  }

  std::atomic<bool> is_paused = false;
  RangeAssemblers assemblers;
  const std::unique_ptr<http::Server> server =
      *http::Server::start({}, std::bind_front(&PeersTest::handle_request, this));
  const NodeId node_id{1};
  const std::string url = fmt::format("http://127.0.0.1:{}", server->get_port());
  const http::Client client;
  std::atomic<bool> is_member = true;
  Prober prober{client, {1, [this](const std::string&) { return is_member.load(); }}};
  Peers peers{client, prober};
};

TEST_F(PeersTest, StoresAndReadsAReplicaOfUnknownSize) {
  const std::string content = make_content(1'000'000);
  const auto sink = *peers.open_sink(node_id, url, {.key = {ReplicaId{1}, kFileId}});
  ASSERT_TRUE(sink->write(content));
  EXPECT_EQ(sink->finish()->adler32, compute_adler32(content));
  const auto reader = *peers.open_reader(node_id, url, {ReplicaId{1}, make_record(content), 5, 700'000});
  EXPECT_EQ(*read_content(*reader), content.substr(5, 700'000));
}

TEST_F(PeersTest, ReadsRangesThatStartAndEndAroundBlockBoundaries) {
  const std::string content = make_content(2 * kBlockPayloadBytes + 1);
  ASSERT_TRUE(store_replica(1, content));
  const std::array<int64_t, 7> offsets = {0,
                                          1,
                                          kBlockPayloadBytes - 1,
                                          kBlockPayloadBytes,
                                          kBlockPayloadBytes + 1,
                                          2 * kBlockPayloadBytes,
                                          std::ssize(content)};
  for (const int64_t offset : offsets) {
    for (const int64_t end_offset : offsets) {
      if (end_offset < offset) continue;
      const ReadRequest request{ReplicaId{1}, make_record(content), offset, end_offset - offset};
      EXPECT_TRUE(read_content(*peers.open_reader(node_id, url, request).value()).value() ==
                  content.substr(offset, request.length));
    }
  }
}

TEST_F(PeersTest, RefusesAReaderThatDoesNotAcceptFrames) {
  ASSERT_TRUE(store_replica(1, "content"));
  const ReadRequest request{ReplicaId{1}, make_record("content"), 0, 1};
  EXPECT_EQ(client.send({.url = url + kReplicaPath, .headers = {{kRequestHeader, format_json(request)}}})->status, 400);
}

TEST_F(PeersTest, StoresAReplicaOfAnySizeAsRanges) {
  int64_t id = 0;
  for (const int64_t size : {int64_t{1}, kSinkRangeBytes, kSinkRangeBytes + 1, 5 * kSinkRangeBytes - 1}) {
    const std::string content = make_content(size);
    const auto sink =
        peers.open_sink(node_id, url, {.key = {ReplicaId{++id}, kFileId}, .size = size, .has_ranges = true}).value();
    for (int64_t offset = 0; offset < size; offset += 100'000)
      ASSERT_TRUE(sink->write(content.substr(offset, 100'000)));
    ASSERT_TRUE(sink->finish());
    EXPECT_TRUE(read_replica(id, content) == content);
  }
}

TEST_F(PeersTest, AnAbandonedParallelSinkReleasesItsReservation) {
  std::atomic<bool> should_abandon = false;
  const auto sink =
      peers
          .open_sink(node_id, url, {.key = {ReplicaId{1}, kFileId}, .size = kCapacity, .has_ranges = true},
                     [&] { return should_abandon.load(); })
          .value();
  ASSERT_TRUE(sink->write(make_content(kSinkRangeBytes)));
  should_abandon = true;
  EXPECT_TRUE(http::wait_until([&] { return local.table.get_report().ingest_bytes == 0; }));
  EXPECT_TRUE(prober.is_reachable(url));
  EXPECT_EQ(sink->write(make_content(kSinkRangeBytes)).error().code, ErrorCode::cancelled);
}

TEST_F(PeersTest, AHoldPreventsEviction) {
  ASSERT_TRUE(store_replica(1, "content"));
  local.table.set_state(ReplicaId{1}, ReplicaState::eviction_requested);
  ReplicaHold hold = peers.hold_replica(node_id, url, {ReplicaId{1}, make_record("content")}).value();
  ASSERT_TRUE(hold());
  EXPECT_TRUE(local.table.claim_evictions(0, 1).empty());
  hold = nullptr;
  EXPECT_TRUE(http::wait_until([&] { return local.table.find(ReplicaId{1})->reference_count == 0; }));
}

TEST_F(PeersTest, PassesOnTheNodesRefusal) {
  const auto sink = *peers.open_sink(node_id, url, {.key = {ReplicaId{1}, kFileId}, .size = kCapacity});
  EXPECT_EQ(peers.open_sink(node_id, url, {.key = {ReplicaId{2}, kFileId}, .size = 1}).error().code,
            ErrorCode::buffer_full);
  EXPECT_EQ(peers.open_reader(node_id, url, {ReplicaId{1}, {kFileId}}).error().code, ErrorCode::not_on_disk);
  EXPECT_TRUE(prober.is_reachable(url));
}

TEST_F(PeersTest, AvoidsAnUnresponsiveNodeUntilItAnswers) {
  is_paused = true;
  EXPECT_EQ(peers.open_sink(node_id, url, {.key = {ReplicaId{1}, kFileId}}).error().code, ErrorCode::unavailable);
  EXPECT_FALSE(prober.is_reachable(url));
  is_paused = false;
  for (int attempt = 0; attempt < 3000 && !prober.is_reachable(url); ++attempt) sleep_for(0.01);
  EXPECT_TRUE(prober.is_reachable(url));
}

TEST_F(PeersTest, ForgetsAnUnresponsiveNodeThatWasRemoved) {
  is_paused = true;
  EXPECT_FALSE(peers.open_sink(node_id, url, {.key = {ReplicaId{1}, kFileId}}));
  EXPECT_FALSE(prober.is_reachable(url));
  is_member = false;
  EXPECT_TRUE(http::wait_until([&] { return prober.is_reachable(url); }));
  is_paused = false;
}

}  // namespace
}  // namespace fta::buffer
