#include "bench/control_plane/run.h"

#include <gtest/gtest.h>

#include <atomic>

#include "http/server.h"

namespace fta::control_bench {
namespace {

const std::string kPath = "/file";

std::string generate_file() {
  std::string content(kFileBytes, '\0');
  bench::generate_content(get_content_seed(kPath), 0, content);
  return content;
}

// The server sends `first_body` once and the file afterwards, always with the Adler-32 of `digested_content`.
Status read_from_server(const std::string& first_body, const std::string& digested_content) {
  const http::Headers headers{{"ETag", "\"1\""},
                              {"Digest", fmt::format("adler32={:08x}", compute_adler32(digested_content))}};
  std::atomic<int> request_count = 0;
  const auto send_file = [&](http::Exchange& exchange) {
    return exchange.send_response({200, headers, request_count++ == 0 ? first_body : generate_file()});
  };
  const auto server = http::Server::start({}, send_file).value();
  client::Client client({.endpoints = {fmt::format("http://127.0.0.1:{}", server->get_port())}, .token = "secret"});
  return read_and_compare(client, kPath, {});
}

TEST(ReadAndCompare, AcceptsTheFile) { EXPECT_TRUE(read_from_server(generate_file(), generate_file())); }

TEST(ReadAndCompare, ReportsWrongBytesThatARetryWouldReplace) {
  std::string damaged_content = generate_file();
  damaged_content[50] ^= 1;
  const Status status = read_from_server(damaged_content, generate_file());
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().message, "/file has the wrong content");
}

TEST(ReadAndCompare, ReportsAShortFile) {
  for (const std::string& prefix : {generate_file().substr(0, 50), std::string()}) {
    EXPECT_FALSE(read_from_server(prefix, prefix)) << prefix.size();
  }
}

}  // namespace
}  // namespace fta::control_bench
