#include "buffer/transfer_check.h"

#include <fcntl.h>

#include "common/clock.h"
#include "common/parallel.h"

namespace fta::buffer {
namespace {

constexpr int kStreamCount = 4;
constexpr int64_t kStreamBytes = 16 * kBlockBytes;
constexpr double kTimeoutS = 1.5;

// Returns the duration of the slower direction.
Result<double> run_test_stream(const http::Client& client, const std::string& node_url, const std::stop_token& stop) {
  std::string block(kBlockBytes, '\xff');
  const double started_at_s = get_monotonic_s();
  const auto stream = FTA_TRY(
      client.open_upload({.method = "PUT", .url = node_url + kTransferTestPath, .stop = stop}, kStreamBytes, false));
  for (int64_t offset = 0; offset < kStreamBytes; offset += kBlockBytes) FTA_TRY(stream->write(block));
  FTA_TRY(stream->finish_request());
  FTA_TRY(stream->read_head());
  if (!stream->get_head().is_success()) return tl::unexpected(http::parse_problem_response(stream->get_head()));
  const double synced_at_s = get_monotonic_s();
  for (int64_t offset = 0; offset < kStreamBytes; offset += kBlockBytes) FTA_TRY(stream->read(block));
  return std::max(synced_at_s - started_at_s, get_monotonic_s() - synced_at_s);
}

}  // namespace

double run_transfer_test(const http::Client& client, const std::string& node_url) {
  std::stop_source timeout;
  const std::jthread timer([&](const std::stop_token& stop) {
    if (sleep_for(kTimeoutS, stop)) timeout.request_stop();
  });
  std::array<double, kStreamCount> durations_s{};
  const Status status = run_in_parallel(kStreamCount, kStreamCount, [&](size_t index) -> Status {
    durations_s[index] = FTA_TRY(run_test_stream(client, node_url, timeout.get_token()));
    return {};
  });
  return kStreamCount * kStreamBytes / (status ? std::ranges::max(durations_s) : kTimeoutS);
}

Status serve_transfer_test(const ReplicaStore& store, http::Exchange& exchange) {
  if (exchange.get_request().content_length != kStreamBytes) {
    return make_error(ErrorCode::invalid_argument, "Content-Length of a transfer test must be {}", kStreamBytes);
  }
  const File file = FTA_TRY(store.create_unnamed_file());
  std::string block(kBlockBytes, '\0');
  for (int64_t offset = 0; offset < kStreamBytes;) {
    const size_t byte_count = FTA_TRY(exchange.read_batch(block));
    FTA_TRY(file.write_at(offset, {block.data(), byte_count}));
    offset += static_cast<int64_t>(byte_count);
  }
  FTA_TRY(file.sync());
  ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  FTA_TRY(exchange.begin_response(200, {}, kStreamBytes));
  for (int64_t offset = 0; offset < kStreamBytes; offset += kBlockBytes) {
    FTA_TRY(file.read_at(offset, block));
    FTA_TRY(exchange.write(block));
  }
  return {};
}

}  // namespace fta::buffer
