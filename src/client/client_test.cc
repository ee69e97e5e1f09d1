// The client against scripted servers, for the failures that a real cluster does not produce on demand.
#include "client/client.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/in.h>

#include <filesystem>
#include <mutex>

#include "common/clock.h"
#include "http/server.h"

namespace fta::client {
namespace {

using testing::ElementsAre;

std::string format_digest(std::string_view content) { return fmt::format("adler32={:08x}", compute_adler32(content)); }

http::Handler answer_with_error(ErrorCode code) {
  return [code](http::Exchange&) -> Status { return make_error(code, "scripted"); };
}

// Serves the requested range of `content`, and closes the connection after `max_bytes`.
http::Handler serve_content(const std::string& content, const std::string& etag, size_t max_bytes = SIZE_MAX) {
  return [=](http::Exchange& exchange) -> Status {
    const std::string range(exchange.get_request().headers.get("Range"));
    const size_t offset = range.empty() ? 0 : std::stoul(range.substr(strlen("bytes=")));
    const http::Headers headers{{"ETag", etag}, {"Digest", format_digest(content)}};
    FTA_TRY(exchange.begin_response(offset == 0 ? 200 : 206, headers, content.size() - offset));
    return exchange.write(std::string_view(content).substr(offset, max_bytes));
  };
}

http::Handler store_content(const std::string& suffix = "") {
  return [=](http::Exchange& exchange) -> Status {
    return exchange.send_response({201, {{"Digest", format_digest(FTA_TRY(exchange.read_body()) + suffix)}}});
  };
}

// Makes this process's sockets on `port` drop every packet, like a machine without power.
void drop_packets(int port) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &instruction};
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_in address{};
    socklen_t size = sizeof address;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) != 0) continue;
    if (address.sin_family != AF_INET || ntohs(address.sin_port) != port) continue;
    ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  }
}

class ClientTest : public testing::Test {
 protected:
  // Request N is answered by script_[N], whichever of the two servers receives it.
  ClientTest() {
    ClientOptions options{.token = "secret", .silence_timeout_s = 1};
    for (auto& server : servers_) {
      server = http::Server::start({}, [this](http::Exchange& exchange) {
                 return take_handler(exchange.get_request())(exchange);
               }).value();
      options.endpoints.push_back(fmt::format("http://127.0.0.1:{}", server->get_port()));
    }
    endpoint_ = options.endpoints.front();
    client_ = std::make_unique<Client>(options);
  }

  http::Handler take_handler(const http::Request& request) {
    const std::lock_guard lock(mutex_);
    requests_.push_back(request);
    return script_[std::min(requests_.size(), script_.size()) - 1];
  }

  std::vector<std::string> get_header_values(std::string_view name) {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> values;
    for (const http::Request& request : requests_) values.emplace_back(request.headers.get(name));
    return values;
  }

  Result<FileDigest> upload_text(const CallOptions& options = {}) {
    const auto source = [this](int64_t offset, std::span<char> buffer) -> Status {
      content_.copy(buffer.data(), buffer.size(), offset);
      return {};
    };
    return client_->put_file({"/file", std::ssize(content_), source}, options);
  }

  Result<std::string> download_text(const std::string& prefix = "") {
    std::string received = prefix;
    const auto sink = [&](int64_t offset, std::string_view data) -> Status {
      received.resize(offset);
      received += data;
      return {};
    };
    FTA_TRY(client_->get_file({"/file", sink, std::ssize(prefix), compute_adler32(prefix), "1"}));
    return received;
  }

  static constexpr size_t kHalf = 1 << 20;
  const std::string content_ = std::string(kHalf, 'a') + std::string(kHalf, 'b');
  std::vector<http::Handler> script_;
  std::mutex mutex_;
  std::vector<http::Request> requests_;
  std::array<std::unique_ptr<http::Server>, 2> servers_;
  std::string endpoint_;
  std::unique_ptr<Client> client_;
};

TEST_F(ClientTest, UploadRetriesOnAnotherNodeUnderOneKey) {
  script_ = {answer_with_error(ErrorCode::buffer_full), answer_with_error(ErrorCode::timeout), store_content()};
  std::vector<ErrorCode> codes;
  const auto record_error = [&](const Error& error, int) { return codes.emplace_back(error.code), true; };
  EXPECT_EQ(upload_text({.on_attempt_error = record_error}).value().adler32, compute_adler32(content_));
  EXPECT_THAT(codes, ElementsAre(ErrorCode::buffer_full, ErrorCode::timeout));
  const auto keys = get_header_values("Idempotency-Key");
  EXPECT_THAT(keys, testing::AllOf(testing::SizeIs(3), testing::Each(keys[0]), testing::Each(testing::SizeIs(32))));
  EXPECT_NE(get_header_values("Host")[0], get_header_values("Host")[1]);
}

class SilentServerTest : public ClientTest {
 protected:
  static constexpr double kStallS = 6;

  // Runs `before_stall`, and `after_stall` once kStallS have passed or the test has ended.
  http::Handler stall_between(const http::Handler& before_stall, const http::Handler& after_stall) {
    return [=, stop = stop_.get_token()](http::Exchange& exchange) -> Status {
      FTA_TRY(before_stall(exchange));
      sleep_for(kStallS, stop);
      return after_stall(exchange);
    };
  }

  // The first attempt's machine loses power after `handler`. The second attempt must not wait for it.
  void expect_early_retry(const http::Handler& handler) {
    const auto lose_power = [&](http::Exchange& exchange) -> Status {
      FTA_TRY(handler(exchange));
      const std::string host(exchange.get_request().headers.get("Host"));
      drop_packets(std::stoi(host.substr(host.find(':') + 1)));
      return {};
    };
    script_ = {stall_between(lose_power, answer_with_error(ErrorCode::unavailable)), store_content()};
    const double start_s = get_monotonic_s();
    EXPECT_TRUE(upload_text());
    EXPECT_LT(get_monotonic_s() - start_s, kStallS);
  }

  void TearDown() override { stop_.request_stop(); }

  std::stop_source stop_;
};

Status read_one_byte(http::Exchange& exchange) {
  std::array<char, 1> byte{};
  FTA_TRY(exchange.read_some(byte));
  return {};
}

TEST_F(SilentServerTest, UploadLeavesAMachineThatLosesPowerDuringTheBody) { expect_early_retry(read_one_byte); }

TEST_F(SilentServerTest, UploadLeavesAMachineThatLosesPowerBeforeItsResponse) {
  expect_early_retry([](http::Exchange& exchange) -> Status {
    FTA_TRY(exchange.read_body());
    sleep_for(0.1);  // Lets the kernel acknowledge the last bytes.
    return {};
  });
}

TEST_F(SilentServerTest, UploadWaitsForAProcessThatDoesNotRead) {
  script_ = {stall_between(read_one_byte, answer_with_error(ErrorCode::permission_denied))};
  EXPECT_EQ(upload_text().error().code, ErrorCode::permission_denied);
  EXPECT_EQ(get_header_values("Host").size(), 1);
}

TEST_F(ClientTest, UploadStopsSendingWhenTheServerRefusesInMidBody) {
  script_ = {[](http::Exchange& exchange) -> Status {
    FTA_TRY(read_one_byte(exchange));
    return make_error(ErrorCode::permission_denied, "scripted");
  }};
  constexpr int64_t kSize = int64_t{4} << 30;
  int64_t last_offset = 0;
  const auto source = [&](int64_t offset, std::span<char> buffer) -> Status {
    std::ranges::fill(buffer, 'a');
    last_offset = offset;
    return {};
  };
  EXPECT_EQ(client_->put_file({"/file", kSize, source}).error().code, ErrorCode::permission_denied);
  EXPECT_LT(last_offset, kSize / 2);
}

TEST_F(ClientTest, UploadDetectsAnotherStoredChecksum) {
  script_ = {store_content("extra")};
  EXPECT_EQ(upload_text().error().code, ErrorCode::digest_mismatch);
}

TEST_F(ClientTest, CallsShareAnEndpointUntilItFails) {
  script_ = {store_content(), store_content(), answer_with_error(ErrorCode::buffer_full), store_content()};
  for (int index = 0; index < 4; ++index) ASSERT_TRUE(upload_text({.shares_endpoint = true}));
  const std::vector<std::string> hosts = get_header_values("Host");
  EXPECT_THAT(hosts, ElementsAre(hosts[0], hosts[0], hosts[0], testing::Ne(hosts[0]), hosts[3]));
}

TEST_F(ClientTest, PermanentErrorIsNotRetried) {
  script_ = {answer_with_error(ErrorCode::permission_denied), store_content()};
  EXPECT_EQ(upload_text().error().code, ErrorCode::permission_denied);
}

TEST_F(ClientTest, TimeoutReturnsTheLastError) {
  script_ = {answer_with_error(ErrorCode::buffer_full)};
  EXPECT_EQ(upload_text({.timeout_s = 0}).error().code, ErrorCode::buffer_full);
  EXPECT_EQ(get_header_values("Host").size(), 1);
  EXPECT_EQ(upload_text({.timeout_s = 0.1}).error().code, ErrorCode::buffer_full);
}

TEST_F(ClientTest, TimeoutReportsAnEarlierAnswerIfTheLastEndpointIsDown) {
  script_ = {answer_with_error(ErrorCode::unavailable)};
  servers_[1].reset();
  for (int index = 0; index < 4; ++index) {  // The calls start at alternating endpoints.
    EXPECT_THAT(upload_text({.timeout_s = 1e-9}).error().message, testing::HasSubstr("scripted"));
  }
}

TEST_F(ClientTest, DownloadResumesAfterATruncatedResponse) {
  script_ = {serve_content(content_, "1", kHalf), serve_content(content_, "1")};
  EXPECT_TRUE(download_text() == content_);
  EXPECT_THAT(get_header_values("Range"), ElementsAre("", "bytes=1048576-"));
}

TEST_F(ClientTest, DownloadRestartsIfTheFileWasReplaced) {
  const std::string replacement(2 * kHalf, 'c');
  script_ = {serve_content(content_, "1", kHalf), serve_content(replacement, "2")};
  EXPECT_TRUE(download_text() == replacement);
}

TEST_F(ClientTest, DownloadRestartsIfTheResumedPrefixIsWrong) {
  script_ = {serve_content(content_, "1")};
  EXPECT_TRUE(download_text("wrong") == content_);
  EXPECT_THAT(get_header_values("Range"), ElementsAre("bytes=5-", ""));
}

TEST_F(ClientTest, DownloadRestartsIfTheResumedPrefixIsAnotherFiles) {
  ASSERT_EQ(compute_adler32("131"), compute_adler32("212"));
  script_ = {serve_content("212 new", "2")};
  EXPECT_EQ(download_text("131"), "212 new");
}

TEST_F(ClientTest, RedirectDoesNotReceiveTheToken) {
  const http::Response redirect{307, {{"Location", endpoint_ + "/file?signature=1"}}};
  script_ = {[=](http::Exchange& exchange) { return exchange.send_response(redirect); }, serve_content(content_, "1")};
  EXPECT_TRUE(download_text() == content_);
  EXPECT_THAT(get_header_values("Authorization"), ElementsAre("Bearer secret", ""));
}

TEST_F(ClientTest, DownloadIsRepeatedIfItsSignedUrlIsRefused) {
  const http::Response redirect{307, {{"Location", endpoint_ + "/file?signature=1"}}};
  script_ = {[=](http::Exchange& exchange) { return exchange.send_response(redirect); },
             [](http::Exchange& exchange) { return exchange.send_response({401}); }, serve_content(content_, "1")};
  EXPECT_TRUE(download_text() == content_);
}

TEST_F(ClientTest, ListingReturnsEachUnchangedEntryOnceWhileOthersChange) {
  constexpr int kNameCount = 60'001;
  std::atomic<int> request_count = 0;
  // Each request sees the even names, and another fraction of the odd names.
  script_ = {[&](http::Exchange& exchange) -> Status {
    const auto request = FTA_TRY(exchange.read_json<catalog::ListDirectory>());
    const int odd_name_period = std::array{999, 1001, 1, 997, kNameCount}[request_count++ % 5];
    std::vector<catalog::Entry> page;
    int index = request.after_name.empty() ? 0 : std::stoi(request.after_name) + 1;
    for (int skip_count = request.skip_count; index < kNameCount && std::ssize(page) < request.limit; ++index) {
      if (index % 2 == 1 && index % odd_name_period != 0) continue;
      if (skip_count-- <= 0) page.push_back({.name = fmt::format("{:05}", index)});
    }
    return exchange.respond_json(page);
  }};
  std::vector<int> indexes;
  ASSERT_TRUE(client_->list_directory("/", [&](const catalog::Entry& entry) -> Status {
    indexes.push_back(std::stoi(entry.name));
    return {};
  }));
  EXPECT_EQ(std::ranges::adjacent_find(indexes, std::greater_equal()), indexes.end());
  EXPECT_EQ(std::ranges::count(indexes, 0, [](int index) { return index % 2; }), kNameCount / 2 + 1);
}

TEST(SplitPaths, RespectsTheLimitsOnCountAndBytes) {
  EXPECT_THAT(split_paths({}), testing::IsEmpty());
  const std::vector<std::string> short_paths(kMaxBulkPaths + 1, "/a");
  EXPECT_THAT(split_paths(short_paths), ElementsAre(testing::SizeIs(kMaxBulkPaths), testing::SizeIs(1)));
  const std::vector<std::string> long_paths(5000, std::string(4096, 'a'));
  EXPECT_THAT(split_paths(long_paths), ElementsAre(testing::SizeIs(4096), testing::SizeIs(904)));
}

}  // namespace
}  // namespace fta::client
