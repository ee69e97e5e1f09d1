#include <fcntl.h>
#include <sys/resource.h>

#include <cstdlib>
#include <filesystem>
#include <future>

#include "common/random.h"
#include "http/testing.h"

namespace fta::http {
namespace {

using ClientTest = LoopbackTest;

TEST_F(ClientTest, ReusesOneConnection) {
  for (const size_t size : {0, 1, 65'536, 65'537, 5'000'000}) {
    const std::string body = generate_bytes(size);
    EXPECT_TRUE(client.send({.method = "POST", .url = get_url("/echo"), .body = body}).value().body == body) << size;
  }
  EXPECT_EQ(server->get_connection_count(), 1);
}

TEST_F(ClientTest, SendsJsonAndReceivesErrors) {
  const std::vector<int> numbers = {1, 2};
  EXPECT_EQ(client.send_json<std::vector<int>>({.method = "POST", .url = get_url("/echo")}, numbers), numbers);
  EXPECT_EQ(get_error_code(client.send_json({.method = "POST", .url = get_url("/refuse")}, numbers)),
            ErrorCode::buffer_full);
}

TEST_F(ClientTest, OneThreadFeedsTwoUploads) {
  const std::string block = generate_bytes(100'000);
  const ClientRequest request{.method = "PUT", .url = get_url("/echo")};
  const std::array streams = {client.open_upload(request, 200'000).value(), client.open_upload(request, {}).value()};
  for (const auto& stream : streams) EXPECT_EQ(stream->await_continue(), true);
  for (int index = 0; index < 2; ++index) {
    for (const auto& stream : streams) ASSERT_TRUE(stream->write(block));
  }
  for (const auto& stream : streams) ASSERT_TRUE(stream->finish_request());
  for (const auto& stream : streams) EXPECT_TRUE(stream->read_response().value().body == block + block);
}

TEST_F(ClientTest, RefusalReplacesContinue) {
  const auto stream = client.open_upload({.method = "PUT", .url = get_url("/refuse")}, 10).value();
  EXPECT_EQ(stream->await_continue(), false);
  EXPECT_EQ(parse_problem_response(stream->read_response().value()).code, ErrorCode::buffer_full);
}

TEST_F(ClientTest, DoesNotReuseAConnectionWithAnIncompleteBody) {
  auto upload = client.open_upload({.method = "PUT", .url = get_url("/echo")}, 10, false).value();
  ASSERT_TRUE(upload->write("abc"));
  EXPECT_FALSE(upload->finish_request());
  upload.reset();
  ASSERT_TRUE(client.open_download({.method = "POST", .url = get_url("/echo"), .body = generate_bytes(1 << 20)}));
  EXPECT_EQ(client.send({.method = "POST", .url = get_url("/echo"), .body = "next"}).value().body, "next");
}

TEST_F(ClientTest, DiscardsConnectionsThatTheServerClosed) {
  ASSERT_TRUE(client.send({.url = get_url("/echo")}));
  restart_server({.port = server->get_port()});
  EXPECT_EQ(client.send({.method = "POST", .url = get_url("/echo"), .body = "a"}).value().body, "a");
  const std::string url = get_url("/echo");
  server.reset();
  EXPECT_EQ(get_error_code(client.send({.url = url})), ErrorCode::unavailable);
}

TEST_F(ClientTest, RejectsLineBreaksInRequests) {
  for (const ClientRequest& request :
       {ClientRequest{.method = "GET /\r\n", .url = get_url("/echo")}, ClientRequest{.url = get_url("/echo\r\n")},
        ClientRequest{.url = get_url("/echo"), .headers = {{"A", "b\nC: d"}}}}) {
    EXPECT_EQ(get_error_code(client.send(request)), ErrorCode::invalid_argument);
  }
}

// The test plays the server's part on raw sockets.
class ScriptedServerTest : public testing::Test {
 protected:
  ScriptedServerTest() { listener->set_timeout(10); }

  std::future<Result<Response>> start_request(ClientRequest request) {
    request.url = fmt::format("http://127.0.0.1:{}/", listener->get_local_port());
    return std::async(std::launch::async, [this, request] { return client.send(request); });
  }

  std::unique_ptr<Socket> accept_request() const {
    auto socket = listener->accept().value();
    socket->set_timeout(10);
    read_text(*socket, "\r\n\r\n");
    return socket;
  }

  // Closes a pooled connection after `request` has arrived on it.
  std::future<Result<Response>> drop_pooled_request(const ClientRequest& request) {
    auto first_response = start_request({});
    const auto socket = accept_request();
    EXPECT_TRUE(write_text(*socket, "HTTP/1.1 204 No Content\r\n\r\n"));
    first_response.get().value();
    auto response = start_request(request);
    read_text(*socket, "\r\n\r\n");
    return response;
  }

  std::unique_ptr<Socket> listener = Socket::listen("127.0.0.1", 0).value();
  Client client;
};

TEST_F(ScriptedServerTest, ResendsAnIdempotentRequest) {
  auto response = drop_pooled_request({});
  ASSERT_TRUE(write_text(*accept_request(), "HTTP/1.0 200 OK\r\n\r\nuntil close"));
  EXPECT_EQ(response.get().value().body, "until close");
}

TEST_F(ScriptedServerTest, DoesNotResendAPost) {
  EXPECT_EQ(get_error_code(drop_pooled_request({.method = "POST"}).get()), ErrorCode::unavailable);
  EXPECT_FALSE(listener->is_readable());
}

TEST_F(ScriptedServerTest, TimesOut) {
  EXPECT_EQ(get_error_code(start_request({.io_timeout_s = 0.05}).get()), ErrorCode::timeout);
}

TEST_F(ScriptedServerTest, StopTokenCancelsAWait) {
  std::stop_source stop;
  auto response = start_request({.stop = stop.get_token()});
  const auto socket = accept_request();
  stop.request_stop();
  EXPECT_EQ(get_error_code(response.get()), ErrorCode::cancelled);
}

TEST_F(ScriptedServerTest, RejectsAMalformedResponse) {
  auto response = start_request({});
  ASSERT_TRUE(write_text(*accept_request(), "not HTTP at all\r\n\r\n"));
  EXPECT_EQ(get_error_code(response.get()), ErrorCode::unavailable);
}

TEST_F(LoopbackTest, ClosesAnIdleConnectionThatTheServerHasClosed) {
  const auto count_descriptors = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); };
  const auto initial_count = count_descriptors();
  ASSERT_TRUE(client.send({.url = get_url("/echo")}));
  EXPECT_EQ(count_descriptors(), initial_count + 2);
  restart_server({});
  EXPECT_TRUE(wait_until([&] { return count_descriptors() == initial_count; }));
}

TEST_F(ClientTest, IdleConnectionsLeaveMostDescriptorsFree) {
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit low_limit{64, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const Client limited_client;
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::vector<std::unique_ptr<Stream>> streams(40);
  for (auto& stream : streams) stream = limited_client.open_download({.url = get_url("/echo")}).value();
  EXPECT_EQ(server->get_connection_count(), 40);
  streams.clear();
  EXPECT_TRUE(wait_until([&] { return server->get_connection_count() == 16; }));
}

class TlsTest : public LoopbackTest {
 protected:
  ~TlsTest() override { std::filesystem::remove_all(directory); }

  // Restarts the server with a self-signed certificate for `alternative_name`.
  void start_tls_server(std::string_view alternative_name) {
    std::filesystem::create_directories(directory);
    const std::string command = fmt::format(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext "
        "subjectAltName={0} -keyout '{1}/key.pem' -out '{1}/certificate.pem' 2>/dev/null",
        alternative_name, directory);
    ASSERT_EQ(std::system(command.c_str()), 0);
    restart_server({.tls_certificate_file = certificate_file, .tls_key_file = directory + "/key.pem"});
  }

  static bool has_certificate_error(const Result<Response>& response) {
    return get_error_code(response) == ErrorCode::unavailable && is_certificate_error(response.error());
  }

  std::string get_tls_url(std::string_view host) const {
    return fmt::format("https://{}:{}/echo", host, server->get_port());
  }

  const std::string directory = testing::TempDir() + generate_random_id();
  const std::string certificate_file = directory + "/certificate.pem";
  const Client trusting_client{{.tls_ca_file = certificate_file}};
};

TEST_F(TlsTest, TransfersLargeBodies) {
  start_tls_server("IP:127.0.0.1");
  const std::string bytes = generate_bytes(8'000'000);
  for (const std::optional<int64_t> length : {std::optional<int64_t>(8'000'001), std::optional<int64_t>()}) {
    const auto stream = trusting_client.open_upload({.method = "PUT", .url = get_tls_url("127.0.0.1")}, length).value();
    ASSERT_EQ(stream->await_continue(), true);
    ASSERT_TRUE(stream->write("x") && stream->write(bytes) && stream->finish_request());
    EXPECT_TRUE(stream->read_response().value().body == "x" + bytes);
  }
  EXPECT_EQ(server->get_connection_count(), 1);
}

TEST_F(TlsTest, VerifiesAuthorityAndHost) {
  start_tls_server("DNS:localhost");
  EXPECT_TRUE(trusting_client.send({.url = get_tls_url("localhost")}));
  EXPECT_TRUE(has_certificate_error(trusting_client.send({.url = get_tls_url("127.0.0.1")})));
  EXPECT_TRUE(has_certificate_error(client.send({.url = get_tls_url("localhost")})));
  EXPECT_EQ(get_error_code(client.send({.url = get_url("/echo")})), ErrorCode::unavailable);
}

TEST_F(TlsTest, RejectsACertificateForAnotherName) {
  start_tls_server("DNS:other.invalid");
  EXPECT_TRUE(has_certificate_error(trusting_client.send({.url = get_tls_url("localhost")})));
}

TEST_F(TlsTest, ReportsAMissingCertificateFile) {
  const auto result = Server::start({.tls_certificate_file = certificate_file}, router);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("No such file"));
}

}  // namespace
}  // namespace fta::http
