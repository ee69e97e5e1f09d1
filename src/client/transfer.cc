// Client::put_file and Client::get_file.
#include <boost/algorithm/string.hpp>

#include "client/client.h"
#include "client/transport.h"

namespace fta::client {
namespace {

// A block stays in the core's cache between the read, the checksum and the write. See journal/data-path.md.
constexpr int64_t kBlockBytes = 512 << 10;
constexpr size_t kMaxProblemBytes = 1 << 20;

class Block {
 public:
  explicit Block(int64_t size) : size_(size), bytes_(std::make_unique_for_overwrite<char[]>(size_)) {}

  std::span<char> get_prefix(int64_t max_bytes) {
    return {bytes_.get(), static_cast<size_t>(std::min(size_, max_bytes))};
  }

 private:
  int64_t size_;
  std::unique_ptr<char[]> bytes_;
};

Result<uint32_t> get_adler32(const http::Response& response) {
  const std::string_view digest = response.headers.get("Digest");
  if (const auto adler32 = http::parse_digest(digest).value_or(std::nullopt)) return *adler32;
  return make_error(ErrorCode::internal, "expected an adler32 Digest header from the server, got \"{}\"", digest);
}

// What the attempts of one upload have sent.
struct UploadState {
  uint32_t adler32 = kInitialAdler32;  // Set once the source has been read to its end.
  int64_t max_sent_bytes = 0;
};

Status send_content(http::Stream& stream, const Upload& upload, Attempt& attempt, UploadState& state) {
  Block block(std::min(upload.size, kBlockBytes));
  uint32_t running_adler32 = kInitialAdler32;
  for (int64_t offset = 0; offset < upload.size;) {
    if (offset > 0 && stream.has_server_closed())
      return make_error(ErrorCode::unavailable, "the server ended the upload");
    const std::span<char> buffer = block.get_prefix(upload.size - offset);
    Status status = upload.source(offset, buffer);
    attempt.is_final = !status;
    if (!status) return status;
    const std::string_view data(buffer.data(), buffer.size());
    if (!upload.adler32) running_adler32 = compute_adler32(data, running_adler32);
    FTA_TRY(stream.write(data));
    offset += data.size();
    attempt.has_progressed = offset > state.max_sent_bytes;
    state.max_sent_bytes = std::max(state.max_sent_bytes, offset);
  }
  state.adler32 = upload.adler32.value_or(running_adler32);
  return stream.finish_request();
}

Result<http::Response> exchange_upload(const http::Client& client, const Upload& upload, Attempt& attempt,
                                       UploadState& state) {
  // One block costs less to send and have refused than the round trip for 100 Continue.
  const auto stream = FTA_TRY(client.open_upload(attempt.request, upload.size, upload.size > kBlockBytes));
  Status sent;
  if (FTA_TRY(stream->await_continue())) sent = send_content(*stream, upload, attempt, state);
  if (!sent && (attempt.is_final || sent.error().code == ErrorCode::timeout)) return tl::unexpected(sent.error());
  return stream->read_response(kMaxProblemBytes);
}

// The bytes that the sink has received, across attempts.
struct DownloadState {
  FileDigest received;
  std::string etag;

  tl::unexpected<Error> restart_download(ErrorCode code, const std::string& reason) {
    *this = {.received = {0, kInitialAdler32}};
    return tl::unexpected(Error{code, reason});
  }
};

Result<std::unique_ptr<http::Stream>> open_content(const http::Client& client, Attempt& attempt, DownloadState& state) {
  if (state.received.size > 0) attempt.request.headers.set("Range", fmt::format("bytes={}-", state.received.size));
  if (state.received.size > 0 && !state.etag.empty()) attempt.request.headers.set("If-Range", state.etag);
  // The node that the previous attempt was redirected to may be the one that failed.
  if (attempt.index % 2 == 1) attempt.request.headers.set("Prefer", "no-redirect");
  while (true) {
    auto stream = FTA_TRY(client.open_download(attempt.request));
    if (stream->get_head().is_success()) return stream;
    const http::Response response = FTA_TRY(stream->read_response(kMaxProblemBytes));
    if (response.status == 416)
      return state.restart_download(ErrorCode::unavailable, "the file was replaced by a shorter one");
    // A signed URL can expire early, as after a step of the catalog's clock. The next attempt checks the token itself.
    if (response.status == 401 && attempt.redirect_count > 0) {
      return make_error(ErrorCode::unavailable, "the redirect failed: {}",
                        http::parse_problem_response(response).message);
    }
    if (!attempt.follow_redirect(response)) return tl::unexpected(http::parse_problem_response(response));
  }
}

Status receive_content(http::Stream& stream, const Download& download, Attempt& attempt, DownloadState& state) {
  const uint32_t expected_adler32 = FTA_TRY(get_adler32(stream.get_head()));
  const std::string etag(stream.get_head().headers.get("ETag"));
  if (stream.get_head().status != 206) {
    state.received = {0, kInitialAdler32};
  } else if (state.etag != etag) {
    return state.restart_download(ErrorCode::unavailable, "the file was replaced during the download");
  }
  state.etag = etag;
  if (!stream.get_content_length()) return make_error(ErrorCode::internal, "the server sent no Content-Length");
  const int64_t size = state.received.size + *stream.get_content_length();
  for (Block block(std::min(size, kBlockBytes)); state.received.size < size;) {
    const std::span<char> buffer = block.get_prefix(size - state.received.size);
    const std::string_view data(buffer.data(), FTA_TRY(stream.read(buffer)));
    Status status = download.sink(state.received.size, data);
    attempt.is_final = !status;
    if (!status) return status;
    state.received = {state.received.size + std::ssize(data), compute_adler32(data, state.received.adler32)};
    attempt.has_progressed = true;
  }
  if (state.received.adler32 == expected_adler32) return {};
  attempt.has_progressed = false;
  return state.restart_download(ErrorCode::corrupt, fmt::format("received data with Adler-32 {:08x}, expected {:08x}",
                                                                state.received.adler32, expected_adler32));
}

}  // namespace

Result<FileDigest> Client::put_file(const Upload& upload, const CallOptions& options) {
  http::ClientRequest request{.method = "PUT", .url = http::encode_path(upload.path)};
  if (!upload.may_replace) request.headers.set("If-None-Match", "*");
  if (upload.adler32) request.headers.set("Digest", http::format_digest(*upload.adler32));
  UploadState state;
  http::Response response;
  FTA_TRY(transport_->retry_request(request, CallKind::long_mutation, options, [&](Attempt& attempt) -> Status {
    if (attempt.has_other_endpoint) attempt.request.headers.set("Prefer", "fast-gateway");
    do {
      response = FTA_TRY(exchange_upload(transport_->get_http_client(), upload, attempt, state));
    } while (attempt.follow_redirect(response));
    if (response.status == 412) return make_error(ErrorCode::already_exists, "{} already exists", upload.path);
    if (!response.is_success()) return tl::unexpected(http::parse_problem_response(response));
    return {};
  }));
  const uint32_t stored_adler32 = FTA_TRY(get_adler32(response));
  if (stored_adler32 != state.adler32) {
    return make_error(ErrorCode::digest_mismatch, "{} was stored with Adler-32 {:08x}, but {:08x} was sent; replace it",
                      upload.path, stored_adler32, state.adler32);
  }
  const std::string etag = boost::trim_copy_if(std::string(response.headers.get("ETag")), boost::is_any_of("\""));
  return FileDigest{upload.size, stored_adler32, parse_json<FileId>(etag).value_or(FileId())};
}

Result<FileDigest> Client::get_file(const Download& download, const CallOptions& options) {
  const http::ClientRequest request{.url = http::encode_path(download.path), .headers = {{"Want-Digest", "adler32"}}};
  DownloadState state{.received = {download.offset, download.adler32}, .etag = download.etag};
  FTA_TRY(transport_->retry_request(request, CallKind::long_running, options, [&](Attempt& attempt) -> Status {
    const auto stream = open_content(transport_->get_http_client(), attempt, state);
    if (stream) return receive_content(**stream, download, attempt, state);
    attempt.is_final = stream.error().code == ErrorCode::not_on_disk && !download.waits_for_disk;
    return tl::unexpected(stream.error());
  }));
  return state.received;
}

}  // namespace fta::client
