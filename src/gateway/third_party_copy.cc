#include "gateway/third_party_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/url.hpp>

#include "common/clock.h"
#include "gateway/get_file.h"
#include "gateway/put_file.h"

namespace fta::gateway {
namespace {

// Returns the TransferHeaderX fields of a request as X.
Result<http::Headers> get_transfer_headers(const http::Request& request) {
  constexpr std::string_view kPrefix = "TransferHeader";
  http::Headers headers;
  for (const auto& [name, value] : request.headers) {
    if (name.size() > kPrefix.size() && boost::istarts_with(name, kPrefix))
      headers.add(name.substr(kPrefix.size()), value);
  }
  for (const char* name : {"Host", "Content-Length", "Transfer-Encoding", "Connection", "Expect", "Range"}) {
    if (headers.find(name)) return make_error(ErrorCode::invalid_argument, "{}{} is not allowed", kPrefix, name);
  }
  return headers;
}

// One COPY. Messages name the remote host only, since its URL can hold a credential.
class Transfer {
 public:
  Transfer(const Call& call, std::string_view url, http::Headers headers)
      : call_(call),
        remote_{.url = std::string(url), .headers = std::move(headers), .stop = call.exchange.get_stop_token()},
        requires_checksum_(boost::iequals(call.get_header("RequireChecksumVerification"), "true")) {}

  Status pull_file() {
    FTA_TRY(call_.principal.require_permission(auth::Permission::create, call_.path));
    FTA_TRY(check_url(remote_.url));
    const bool is_exclusive = FTA_TRY(call_.forbids_overwrite());
    auto request = open_source();
    if (!request) {
      // As a status, the source's error would seem to describe the destination.
      FTA_TRY(report_progress(0));
      return tl::unexpected(request.error());
    }
    request->is_exclusive = is_exclusive;
    FTA_TRY(store_file(call_, *request));
    return {};
  }

  Status push_file() {
    FTA_TRY(call_.principal.require_permission(auth::Permission::read, call_.path));
    FTA_TRY(check_url(remote_.url));
    const catalog::Entry entry = FTA_TRY(call_.gateway.get_catalog().call(catalog::LookUpEntry{.path = call_.path}));
    if (entry.is_directory) return make_error(ErrorCode::is_a_directory, "{} is a directory", call_.path);
    const bool is_exclusive = FTA_TRY(call_.forbids_overwrite());
    FTA_TRY(require_disk_copy(call_, entry));
    FTA_TRY(report_progress(0));
    FTA_TRY(send_file(entry, is_exclusive));
    const std::optional<uint32_t> remote_adler32 = FTA_TRY(fetch_remote_adler32());
    if (remote_adler32.value_or(entry.adler32) == entry.adler32) return {};
    return make_error(ErrorCode::digest_mismatch, "the file has {}, but the destination reports {}",
                      http::format_digest(entry.adler32), http::format_digest(*remote_adler32));
  }

  // Adds to the progress, and sends a performance marker if one is due. The first marker begins the 202 response.
  Status report_progress(int64_t byte_count, bool is_final = false) {
    constexpr double kMarkerIntervalS = 5;
    transferred_bytes_ += byte_count;
    http::Exchange& exchange = call_.exchange;
    if (exchange.is_peer_closed()) return make_error(ErrorCode::cancelled, "the client closed the connection");
    if (!is_final && get_monotonic_s() < next_marker_time_s_) return {};
    next_marker_time_s_ = get_monotonic_s() + kMarkerIntervalS;
    if (!exchange.has_begun_response()) FTA_TRY(exchange.begin_response(202, {{"Content-Type", "text/plain"}}, {}));
    return exchange.write(
        fmt::format("Perf Marker\nTimestamp: {:.0f}\nStripe Index: 0\nStripe Bytes Transferred: {}\n"
                    "Total Stripe Count: 1\nEnd\n",
                    get_unix_time_s(), transferred_bytes_));
  }

 private:
  using StreamPointer = std::unique_ptr<http::Stream>;

  Status check_url(const std::string& text) const {
    const auto url = http::parse_url(text);
    if (!url) return make_error(ErrorCode::invalid_argument, "the remote URL is not a valid http or https URL");
    if (is_host_allowed(*url, call_.gateway.get_settings().third_party_copy_hosts)) return {};
    return make_error(ErrorCode::permission_denied, "third_party_copy_hosts does not list host {} port {}", url->host,
                      url->port);
  }

  // Returns the URL of a redirect from `url`, if that is allowed.
  Result<std::string> resolve_redirect(const std::string& url, std::string_view location) const {
    const auto base = boost::urls::parse_uri(url);
    const auto reference = boost::urls::parse_uri_reference(location);
    boost::urls::url target;
    if (!base || !reference || !boost::urls::resolve(*base, *reference, target)) {
      return make_error(ErrorCode::invalid_argument, "the remote server sent a malformed Location");
    }
    if (base->scheme_id() == boost::urls::scheme::https && target.scheme_id() != base->scheme_id()) {
      return make_error(ErrorCode::permission_denied, "the remote server redirected from https to http");
    }
    FTA_TRY(check_url(target.buffer()));
    return std::string(target.buffer());
  }

  // Calls `send`, which must read the response head, until the response is not a redirect. It must then be a success.
  Result<StreamPointer> follow_redirects(
      http::ClientRequest request, const std::function<Result<StreamPointer>(const http::ClientRequest&)>& send) const {
    constexpr int kMaxRedirectCount = 5;
    for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
      StreamPointer stream = FTA_TRY(send(request));
      const http::Response& head = stream->get_head();
      if (head.status == 200 || (request.method == "PUT" && (head.status == 201 || head.status == 204))) return stream;
      if (head.status / 100 != 3 || !head.headers.find("Location")) {
        return make_error(ErrorCode::unavailable, "the remote server answered {} with status {}", request.method,
                          head.status);
      }
      request.url = FTA_TRY(resolve_redirect(request.url, head.headers.get("Location")));
    }
    return make_error(ErrorCode::unavailable, "the remote server redirected more than {} times", kMaxRedirectCount);
  }

  Result<StreamPointer> open_download(const http::ClientRequest& request) const {
    return follow_redirects(request,
                            [&](const auto& next) { return call_.gateway.external_client.open_download(next); });
  }

  // Asks with HEAD, because a server without checksums may fail any request that has Want-Digest.
  Result<std::optional<uint32_t>> fetch_remote_adler32() const {
    http::ClientRequest request = remote_;
    request.method = "HEAD";
    request.headers.set("Want-Digest", "adler32");
    const auto stream = open_download(request);
    const auto adler32 =
        http::parse_digest(stream ? (*stream)->get_head().headers.get("Digest") : "").value_or(std::nullopt);
    if (adler32 || !requires_checksum_) return adler32;
    return make_error(ErrorCode::digest_mismatch, "RequireChecksumVerification is true, but {}",
                      stream ? "the remote server reports no Adler-32" : stream.error().message);
  }

  Result<StoreRequest> open_source() {
    const std::optional<uint32_t> adler32 = FTA_TRY(fetch_remote_adler32());
    const std::shared_ptr<http::Stream> stream = FTA_TRY(open_download(remote_));
    if (!adler32 && !stream->get_content_length()) {
      return make_error(ErrorCode::unavailable,
                        "the source has neither Content-Length nor Digest to detect truncation");
    }
    const auto read_source = [this, stream](std::span<char> buffer) -> Result<size_t> {
      FTA_TRY(report_progress(0));
      const size_t length = FTA_TRY(stream->read(buffer));
      transferred_bytes_ += length;
      return length;
    };
    return StoreRequest{.size = stream->get_content_length(), .adler32 = adler32, .source = read_source};
  }

  Status send_file(const catalog::Entry& entry, bool is_exclusive) {
    http::ClientRequest request = remote_;
    request.method = "PUT";
    request.headers.set("Digest", http::format_digest(entry.adler32));
    if (is_exclusive) request.headers.set("If-None-Match", "*");
    const std::vector<ByteRange> ranges(entry.size > 0 ? 1 : 0, {0, entry.size});
    FTA_TRY(follow_redirects(request, [&](const http::ClientRequest& next) -> Result<StreamPointer> {
      StreamPointer stream = FTA_TRY(call_.gateway.external_client.open_upload(next, entry.size, entry.size > 0));
      if (FTA_TRY(stream->await_continue())) {
        FTA_TRY(read_ranges(call_.gateway, entry, ranges, [&](size_t, std::string_view data) -> Status {
          FTA_TRY(stream->write(data));
          return report_progress(data.size());
        }));
        FTA_TRY(stream->finish_request());
      }
      FTA_TRY(stream->read_head());
      return stream;
    }));
    return {};
  }

  const Call& call_;
  http::ClientRequest remote_;
  const bool requires_checksum_;
  int64_t transferred_bytes_ = 0;
  double next_marker_time_s_ = 0;
};

}  // namespace

bool is_host_allowed(const http::Url& url, std::string_view allowed_hosts) {
  const std::string host = url.host.find(':') == std::string::npos ? url.host : "[" + url.host + "]";
  std::vector<std::string> entries;
  boost::split(entries, allowed_hosts, [](char character) { return character == ',' || character == ' '; });
  return !host.empty() && std::ranges::any_of(entries, [&](const std::string& entry) {
    return boost::iequals(entry, host) || boost::iequals(entry, fmt::format("{}:{}", host, url.port));
  });
}

Status handle_copy(const Call& call) {
  if (call.gateway.get_settings().third_party_copy_hosts.empty()) {
    // On 501, unlike 403, gfal2 copies the bytes itself.
    return call.respond_with_error(
        {ErrorCode::permission_denied, "third-party copy is disabled: third_party_copy_hosts is empty"}, 501);
  }
  const std::string_view source = call.get_header("Source");
  const std::string_view destination = call.get_header("Destination");
  if (source.empty() == destination.empty()) {
    return make_error(ErrorCode::invalid_argument, "COPY needs exactly one of the headers Source and Destination");
  }
  if (const auto credential = call.get_header("Credential"); !credential.empty() && credential != "none") {
    return make_error(ErrorCode::invalid_argument, "Credential must be none; send TransferHeaderAuthorization");
  }
  Transfer transfer(call, source.empty() ? destination : source,
                    FTA_TRY(get_transfer_headers(call.exchange.get_request())));
  const Status status = source.empty() ? transfer.push_file() : transfer.pull_file();
  if (!status && !call.exchange.has_begun_response()) {
    return call.respond_with_error(status.error(), get_upload_status(status.error()));
  }
  FTA_TRY(transfer.report_progress(0, /*is_final=*/true));
  if (status) return call.exchange.write("success: Created\n");
  spdlog::info("third-party copy of {} failed: {}", call.path, status.error().message);
  return call.exchange.write(fmt::format("failure: {}\n", boost::replace_all_copy(status.error().message, "\n", " ")));
}

}  // namespace fta::gateway
