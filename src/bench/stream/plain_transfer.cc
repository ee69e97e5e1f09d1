#include "bench/stream/plain_transfer.h"

namespace fta::bench {
namespace {

constexpr int64_t kBlockBytes = 512 << 10;  // As in the client library.

Status check_success(const http::Response& response) {
  return response.is_success() ? Status() : tl::unexpected(http::parse_problem_response(response));
}

}  // namespace

Status put_plain_file(const http::Client& client, const std::string& endpoint, const client::Upload& upload,
                      bool requests_digest) {
  const std::string url = endpoint + http::encode_path(upload.path);
  uint32_t adler32 = kInitialAdler32;
  const auto stream = FTA_TRY(client.open_upload({.method = "PUT", .url = url}, upload.size, false));
  std::string block;
  for (int64_t offset = 0; offset < upload.size; offset += kBlockBytes) {
    block.resize(std::min(kBlockBytes, upload.size - offset));
    FTA_TRY(upload.source(offset, block));
    adler32 = compute_adler32(block, adler32);
    FTA_TRY(stream->write(block));
  }
  FTA_TRY(stream->finish_request());
  FTA_TRY(check_success(FTA_TRY(stream->read_response())));
  if (!requests_digest) return {};
  const auto response = FTA_TRY(client.send({.method = "HEAD", .url = url, .headers = {{"Want-Digest", "adler32"}}}));
  if (response.headers.get("Digest") == http::format_digest(adler32)) return {};
  return make_error(ErrorCode::digest_mismatch, "Digest is \"{}\", expected adler32={:08x}",
                    response.headers.get("Digest"), adler32);
}

Result<int64_t> get_plain_file(const http::Client& client, const std::string& endpoint,
                               const client::Download& download) {
  const auto stream = FTA_TRY(client.open_download({.url = endpoint + http::encode_path(download.path)}));
  FTA_TRY(check_success(stream->get_head()));
  std::string block(kBlockBytes, '\0');
  int64_t offset = 0;
  while (const size_t byte_count = FTA_TRY(stream->read(block))) {
    FTA_TRY(download.sink(offset, {block.data(), byte_count}));
    offset += static_cast<int64_t>(byte_count);
  }
  return offset;
}

}  // namespace fta::bench
