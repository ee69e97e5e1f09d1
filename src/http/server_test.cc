#include <fcntl.h>
#include <sys/resource.h>

#include <atomic>

#include "common/random.h"
#include "http/testing.h"

namespace fta::http {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;
using ServerTest = LoopbackTest;

TEST_F(ServerTest, RejectsMalformedRequests) {
  for (const char* request : {
           "garbage\r\n\r\n",
           "GET /echo HTTP/2.0\r\n\r\n",
           "GET /%zz HTTP/1.1\r\n\r\n",
           "GET /echo?a=% HTTP/1.1\r\n\r\n",
           "GET /echo#fragment HTTP/1.1\r\n\r\n",
           "GET echo HTTP/1.1\r\n\r\n",
           "GET /echo HTTP/1.1\r\nName : value\r\n\r\n",
           "PUT /echo HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
           "PUT /echo HTTP/1.1\r\nContent-Length: 9223372036854775808\r\n\r\n",
           "PUT /echo HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
           "PUT /echo HTTP/1.1\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
           "PUT /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\nContent-Length: 5\r\n\r\n0\r\n\r\n",
           "PUT /echo HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n",
           "PUT /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n",
       }) {
    EXPECT_THAT(send_raw_request(request), StartsWith("HTTP/1.1 400 ")) << request;
  }
}

TEST_F(ServerTest, RejectsOversizedHeads) {
  std::string many_fields;
  for (int index = 0; index < 20'000; ++index) many_fields += "Name: value\r\n";
  for (const std::string& fields : {many_fields, "Name: " + std::string(70'000, 'x') + "\r\n"}) {
    EXPECT_THAT(send_raw_request("GET /echo HTTP/1.1\r\n" + fields + "\r\n"), StartsWith("HTTP/1.1 431 "));
  }
}

TEST_F(ServerTest, LimitsBodySize) {
  router.add_route("PUT", "/limited", [](Exchange& exchange) -> Status {
    return exchange.send_response({.body = FTA_TRY(exchange.read_body(3))});
  });
  const std::string start = "PUT /limited HTTP/1.1\r\n";
  EXPECT_THAT(send_raw_request(start + "Content-Length: 4\r\nExpect: 100-continue\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
  const std::string chunked = start + "Transfer-Encoding: chunked\r\n\r\n";
  EXPECT_THAT(send_raw_request(chunked + "4\r\nabcd\r\n0\r\n\r\n"), StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(send_raw_request(chunked + "3\r\nabc\r\n0\r\n\r\n"), EndsWith("\r\n\r\nabc"));
}

TEST_F(ServerTest, LimitsTheTotalOfBufferedBodies) {
  std::atomic<bool> is_holding = false;
  router.add_route("PUT", "/hold", [&](Exchange& exchange) -> Status {
    const std::string body = FTA_TRY(exchange.read_body());
    is_holding = true;
    wait_until([&] { return !is_holding; });
    return exchange.send_response({});
  });
  restart_server({.max_buffered_body_bytes = 1'000'000});
  const auto send_body = [&](const char* target, size_t size) {
    return send_raw_request(fmt::format("{} HTTP/1.1\r\nContent-Length: {}\r\n\r\n", target, size) +
                            std::string(size, 'x'))
        .substr(0, 12);
  };
  std::jthread holder([&] { EXPECT_EQ(send_body("PUT /hold", 1'000'000), "HTTP/1.1 200"); });
  ASSERT_TRUE(wait_until([&] { return is_holding.load(); }));
  EXPECT_EQ(send_body("POST /echo", 200'000), "HTTP/1.1 503");
  EXPECT_EQ(send_body("POST /echo", 1000), "HTTP/1.1 200");
  is_holding = false;
  holder.join();
  EXPECT_TRUE(wait_until([&] { return send_body("POST /echo", 1'000'000) == "HTTP/1.1 200"; }));
  server.reset();
}

TEST_F(ServerTest, LimitsTheMemoryOfParsedBodies) {
  router.add_route("POST", "/parse", [](Exchange& exchange) -> Status {
    FTA_TRY(exchange.read_json());
    return exchange.send_response({});
  });
  restart_server({.max_parsed_body_bytes = 1'000'000});
  const auto send_array = [&](size_t size) {
    return client.send({.method = "POST", .url = get_url("/parse"), .body = format_json(std::vector<int>(size))})
        .value()
        .status;
  };
  EXPECT_EQ(send_array(30'000), 413);
  EXPECT_EQ(send_array(5000), 200);
}

TEST_F(ServerTest, ReportsTruncatedBodies) {
  for (const std::string rest : {"Content-Length: 5\r\n\r\nab", "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n"}) {
    EXPECT_THAT(send_raw_request("PUT /echo HTTP/1.1\r\n" + rest), StartsWith("HTTP/1.1 504 "));
  }
}

TEST_F(ServerTest, ParsesAnEmptyChunkedBodyThatArrivesByteByByte) {
  const auto socket = connect_socket();
  ASSERT_TRUE(write_text(*socket, "PUT /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"));
  for (const char byte : std::string_view("0\r\n\r\n")) {
    sleep_for(0.05);
    ASSERT_TRUE(write_text(*socket, {&byte, 1}));
  }
  EXPECT_THAT(read_text(*socket), StartsWith("HTTP/1.1 200"));
}

TEST_F(ServerTest, ParsesPipelinedRequestsSplitAtEveryOffset) {
  const std::string requests =
      "PUT /refuse HTTP/1.1\r\nContent-Length: 3\r\n\r\nGET"
      "PUT /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;x=y\r\nab\r\n1\r\nc\r\n0\r\nTrailer: t\r\n\r\n"
      "PUT /echo HTTP/1.1\r\nContent-Length: 2\r\nConnection: close\r\n\r\nde";
  for (size_t offset = 1; offset < requests.size(); ++offset) {
    const auto socket = connect_socket();
    ASSERT_TRUE(write_text(*socket, requests.substr(0, offset)));
    sleep_for(0.002);
    ASSERT_TRUE(write_text(*socket, requests.substr(offset)));
    ASSERT_THAT(read_text(*socket),
                AllOf(StartsWith("HTTP/1.1 507"), HasSubstr("\r\n\r\nabcHTTP"), EndsWith("\r\n\r\nde")))
        << offset;
  }
}

TEST_F(ServerTest, SendsContinueOnlyWhenTheHandlerReads) {
  const std::string fields = " HTTP/1.1\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n";
  EXPECT_THAT(send_raw_request("PUT /refuse" + fields),
              AllOf(StartsWith("HTTP/1.1 507"), HasSubstr("Connection: close")));
  const auto socket = connect_socket();
  ASSERT_TRUE(write_text(*socket, "PUT /echo" + fields));
  EXPECT_EQ(read_text(*socket, "\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  ASSERT_TRUE(write_text(*socket, "ab"));
  EXPECT_THAT(read_text(*socket, "\r\n\r\nab"), StartsWith("HTTP/1.1 200"));
}

TEST_F(ServerTest, ClientThatSendsItsWholeBodySeesTheRefusal) {
  EXPECT_THAT(send_raw_request("PUT /refuse HTTP/1.1\r\nContent-Length: 33554432\r\n\r\n" + std::string(32 << 20, 'x')),
              StartsWith("HTTP/1.1 507"));
}

TEST_F(ServerTest, ClosesIdleAndSlowConnections) {
  restart_server({.idle_timeout_s = 0.2, .head_timeout_s = 0.2, .io_timeout_s = 0.2});
  EXPECT_EQ(read_text(*connect_socket()), "");

  auto socket = connect_socket();
  ASSERT_TRUE(write_text(*socket, "GET /echo HTTP/1.1\r\nName: "));
  EXPECT_TRUE(wait_until([&] { return socket->is_readable() || !write_text(*socket, "x"); }));
  EXPECT_THAT(read_text(*socket), StartsWith("HTTP/1.1 408"));

  socket = connect_socket();
  ASSERT_TRUE(write_text(*socket, "POST /echo HTTP/1.1\r\nContent-Length: 2\r\n\r\na"));
  EXPECT_THAT(read_text(*socket), StartsWith("HTTP/1.1 504"));
}

TEST_F(ServerTest, RefusesConnectionsBeyondTheLimit) {
  restart_server({.max_connections = 1});
  auto socket = connect_socket();
  EXPECT_THAT(send_raw_request("GET /echo HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(send_raw_request("PUT /echo HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 504"));
  socket.reset();
  ASSERT_TRUE(wait_until([&] { return server->get_connection_count() == 0; }));
  EXPECT_THAT(send_raw_request("GET /echo HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(ServerTest, ServesAndStopsWith1200Connections) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::vector<std::unique_ptr<Socket>> sockets(1200);
  for (auto& socket : sockets) socket = connect_socket();
  for (auto& socket : sockets) ASSERT_TRUE(write_text(*socket, "GET /echo HTTP/1.1\r\n\r\n"));
  for (auto& socket : sockets) ASSERT_THAT(read_text(*socket, "\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(server->get_connection_count(), sockets.size());
  server.reset();
  for (auto& socket : sockets) ASSERT_EQ(read_text(*socket), "");
}

TEST_F(ServerTest, ClientDetectsAbortedResponses) {
  router.add_route("GET", "/abort", [](Exchange& exchange) -> Status {
    const std::string_view mode = exchange.get_request().get_parameter("mode");
    FTA_TRY(exchange.begin_response(200, {}, mode == "chunked" ? std::nullopt : std::optional<int64_t>(4)));
    FTA_TRY(exchange.write("ab"));
    if (mode == "long") return exchange.write("cde");
    return mode == "short" ? Status() : make_error(ErrorCode::corrupt, "wrong checksum");
  });
  for (const std::string mode : {"chunked", "length", "short", "long"}) {
    EXPECT_EQ(get_error_code(client.send({.url = get_url("/abort?mode=" + mode)})), ErrorCode::unavailable) << mode;
  }
}

TEST_F(ServerTest, StreamsParts) {
  const std::string bytes = generate_bytes(8 << 20);
  const int64_t range_bytes = std::ssize(bytes) - 1;
  router.add_route("*", "/file", [&](Exchange& exchange) -> Status {
    const bool is_chunked = exchange.get_request().query.contains("chunked");
    FTA_TRY(exchange.begin_response(200, {}, is_chunked ? std::nullopt : std::optional(2 * range_bytes + 2)));
    FTA_TRY(exchange.write(bytes.substr(1)));
    return exchange.write(std::array<std::string_view, 3>{"<", "", bytes});
  });
  for (const char* target : {"/file", "/file?chunked"}) {
    EXPECT_EQ(client.send({.method = "HEAD", .url = get_url(target)}).value().body, "");
    EXPECT_TRUE(client.send({.url = get_url(target)}).value().body == bytes.substr(1) + "<" + bytes);
  }
  EXPECT_EQ(server->get_connection_count(), 1);
  server.reset();
}

TEST_F(ServerTest, HandlerDefectsBecomeErrorResponses) {
  router.add_route("GET", "/throw", [](Exchange&) -> Status { throw std::runtime_error("defect"); });
  router.add_route("GET", "/silent", [](Exchange&) { return Status(); });
  router.add_route("GET", "/header", [](Exchange& exchange) {
    return exchange.send_response({200, {{"A", "b\r\nC: d"}}});
  });
  EXPECT_EQ(client.send({.url = get_url("/throw")}).value().status, 500);
  EXPECT_EQ(client.send({.url = get_url("/silent")}).value().status, 500);
  EXPECT_THAT(send_raw_request("GET /header HTTP/1.1\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 400"), Not(HasSubstr("C: d"))));
}

TEST_F(ServerTest, HandlerDetectsAClosedPeer) {
  std::atomic<int> observed_state_count = 0;
  router.add_route("GET", "/wait", [&](Exchange& exchange) {
    if (!exchange.is_peer_closed()) ++observed_state_count;
    if (wait_until([&] { return exchange.is_peer_closed(); })) ++observed_state_count;
    return exchange.send_response({});
  });
  auto socket = connect_socket();
  ASSERT_TRUE(write_text(*socket, "GET /wait HTTP/1.1\r\n\r\n"));
  EXPECT_TRUE(wait_until([&] { return observed_state_count == 1; }));
  socket.reset();
  EXPECT_TRUE(wait_until([&] { return observed_state_count == 2; }));
  server.reset();
}

TEST_F(ServerTest, RoutesByLongestPathAndMethod) {
  const auto create_handler = [](const char* name) {
    return [name](Exchange& exchange) { return exchange.send_response({.body = name}); };
  };
  const auto get_body = [&](const char* method, const char* path) {
    return client.send({.method = method, .url = get_url(path)}).value().body;
  };
  router.add_route("*", "/a/", create_handler("any"));
  router.add_route("GET", "/a/", create_handler("get"));
  router.add_route("GET", "/a/b", create_handler("exact"));
  router.add_route("POST", "/c", create_handler("post"));
  EXPECT_THAT(get_body("GET", "/ab"), HasSubstr("urn:fta:problem:unavailable"));
  router.set_fallback(create_handler("fallback"));
  EXPECT_EQ(get_body("GET", "/ab"), "fallback");
  EXPECT_EQ(get_body("GET", "/a/b"), "exact");
  EXPECT_EQ(get_body("GET", "/a/b/c"), "get");
  EXPECT_EQ(get_body("PUT", "/a/b"), "any");
  EXPECT_EQ(client.send({.url = get_url("/c")}).value().headers.get("Allow"), "POST");
}

TEST_F(ServerTest, RefusesPlaintextBeyondLoopback) {
  const auto result = Server::start({.listen_address = "0.0.0.0"}, router);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("allow_plaintext"));
}

}  // namespace
}  // namespace fta::http
