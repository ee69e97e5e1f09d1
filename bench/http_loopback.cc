// Measures the HTTP layer alone: a client and a server in one process, on loopback, with data in memory.
// Usage: http-loopback [CERTIFICATE_FILE KEY_FILE], with a self-signed certificate for 127.0.0.1 to measure TLS.
#include <atomic>
#include <vector>

#include "common/clock.h"
#include "http/client.h"
#include "http/server.h"

namespace fta::http {
namespace {

constexpr double kDurationS = 1;
constexpr int64_t kBlockBytes = 1 << 20;
constexpr int64_t kLargeBodyBytes = 64 * kBlockBytes;

Status serve_body(Exchange& exchange) {
  static const std::string block(kBlockBytes, 'x');
  if (exchange.get_request().path == "/small") return exchange.send_response({.body = "ok"});
  FTA_TRY(exchange.begin_response(200, {}, kLargeBodyBytes));
  for (int64_t offset = 0; offset < kLargeBodyBytes; offset += kBlockBytes) FTA_TRY(exchange.write(block));
  return {};
}

// Returns requests per second.
double measure_request_rate(const ClientOptions& options, const std::string& url, int connection_count) {
  std::atomic<int64_t> request_count = 0;
  const double start_s = get_monotonic_s();
  std::vector<std::jthread> threads(connection_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const Client client(options);
      std::vector<char> buffer;
      for (; get_monotonic_s() < start_s + kDurationS; ++request_count) {
        const auto stream = client.open_download({.url = url}).value();
        FTA_CHECK(stream->get_head().is_success());
        buffer.resize(std::min(kBlockBytes, stream->get_content_length().value()));
        while (stream->read_some(buffer).value() > 0) continue;
      }
    });
  }
  threads.clear();
  return static_cast<double>(request_count) / (get_monotonic_s() - start_s);
}

}  // namespace
}  // namespace fta::http

int main(int argc, char** argv) {
  using namespace fta::http;
  const bool is_tls = argc == 3;
  const ClientOptions options{.tls_ca_file = is_tls ? argv[1] : ""};
  const auto server =
      Server::start({.tls_certificate_file = options.tls_ca_file, .tls_key_file = is_tls ? argv[2] : ""}, serve_body)
          .value();
  const std::string url = fmt::format("{}://127.0.0.1:{}", is_tls ? "https" : "http", server->get_port());
  for (const int count : {1, 16, 1000}) {
    fmt::print("{} connections: {:.0f} requests/s\n", count, measure_request_rate(options, url + "/small", count));
  }
  for (const int count : {1, 8}) {
    const double bytes_per_s = measure_request_rate(options, url + "/large", count) * kLargeBodyBytes;
    fmt::print("{} connections: {:.2f} GB/s\n", count, bytes_per_s / 1e9);
  }
}
