#include "gateway/third_party_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/url.hpp>

#include "common/checksum.h"
#include "common/clock.h"
#include "common/host_patterns.h"
#include "gateway/get_file.h"
#include "gateway/paths.h"
#include "gateway/push_attempt.h"
#include "gateway/put_file.h"

namespace fta::gateway {
namespace {

using http::IntegrityClaims;
using http::MessageKind;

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
  headers.set("Accept-Encoding", "identity");
  return headers;
}

// gfal2 never sends "true": it asks for verification by omitting the field.
Result<bool> is_checksum_required(const Call& call) {
  const std::string_view value = call.get_header("RequireChecksumVerification");
  if (value.empty() || boost::iequals(value, "true")) return true;
  if (boost::iequals(value, "false")) return false;
  return make_error(ErrorCode::invalid_argument, "RequireChecksumVerification must be true or false");
}

// True for the COPY of RFC 4918, whose client takes any 2xx for success and does not read the body. rclone then deletes
// a destination that differs from the source.
bool is_plain_webdav_copy(const http::Headers& headers) {
  return headers.find("Destination") && headers.find("Overwrite") &&
         std::ranges::none_of(std::array{"Credential", "RequireChecksumVerification", "TransferHeaderAuthorization"},
                              [&](const char* name) { return headers.find(name).has_value(); });
}

// True if `url` has the host and port at which the client reached this node.
bool is_own_url(const Call& call, std::string_view url) {
  return boost::istarts_with(url, get_public_url(call.gateway, call.exchange.get_request()) + "/");
}

// True if `status` means that a PUT has stored nothing. After 500, 502 and 504 that is unknown.
bool is_put_refused(int status) {
  return (status >= 300 && status < 500 && status != 303) || status == 501 || status == 503 || status == 507;
}

// One COPY. Messages name the remote host only, since its URL can hold a credential.
class Transfer {
 public:
  Transfer(const Call& call, std::string_view url, http::Headers headers, bool requires_checksum)
      : call_(call),
        remote_{.url = std::string(url), .headers = std::move(headers), .stop = call.exchange.get_stop_token()},
        requires_checksum_(requires_checksum),
        sends_markers_(!is_plain_webdav_copy(call.exchange.get_request().headers)) {}

  Status pull_file() {
    FTA_TRY(call_.principal.require_permission(auth::Permission::create, call_.path));
    FTA_TRY(check_new_path(call_.path));
    FTA_TRY(check_url(remote_.url));
    const bool is_exclusive = FTA_TRY(call_.forbids_overwrite());
    const IntegrityClaims claims = FTA_TRY(parse_caller_claims());
    const std::string source_digest = compute_source_digest(claims);
    // A repeat does not depend on the source, which may be gone by now.
    const StoreRequest repeat{.is_exclusive = is_exclusive, .source_digest = source_digest};
    if (FTA_TRY(is_already_stored(call_, repeat))) return {};
    auto request = open_source(claims);
    if (!request) {
      FTA_TRY(check_destination_is_replaceable(is_exclusive));
      // As a status, the source's error would seem to describe the destination.
      FTA_TRY(report_progress(0));
      return tl::unexpected(request.error());
    }
    request->is_exclusive = is_exclusive;
    request->source_digest = source_digest;
    FTA_TRY(store_file(call_, *request));
    return {};
  }

  Status push_file() {
    FTA_TRY(call_.principal.require_permission(auth::Permission::read, call_.path));
    FTA_TRY(check_url(remote_.url));
    const bool is_exclusive = FTA_TRY(call_.forbids_overwrite());
    const IntegrityClaims claims = FTA_TRY(parse_caller_claims());
    PushAttempt attempt(call_, FTA_TRY(call_.get_identity()),
                        fmt::format("{} {}", compute_source_digest(claims), is_exclusive));
    const catalog::PushRecord previous = FTA_TRY(attempt.look_up_record());
    if (previous.state == catalog::PushState::verified) return {};
    if (previous.state == catalog::PushState::sent) return attempt.record_outcome(confirm_delivery(previous.file_id));
    const catalog::Entry entry = FTA_TRY(call_.gateway.get_catalog().call(catalog::LookUpEntry{.path = call_.path}));
    if (entry.is_directory) return make_error(ErrorCode::is_a_directory, "{} is a directory", call_.path);
    FTA_TRY(require_disk_copy(call_, entry));
    // Checksums and redirects read the file again, and no reader has a reference between two passes (P4).
    const std::jthread hold = entry.size > 0 ? call_.gateway.buffer.hold_file(entry) : std::jthread();
    FTA_TRY(verify_stored_file(entry, claims));
    FTA_TRY(report_progress(0));
    if (is_exclusive && fetch_remote_head().status == 200) {  // XRootD ignores If-None-Match.
      return make_error(ErrorCode::precondition_failed, "the destination already exists, and Overwrite is F");
    }
    return attempt.record_outcome(send_file(entry, is_exclusive, attempt).and_then([&](PutAnswer answer) {
      return verify_destination(entry, answer);
    }));
  }

  // Adds to the progress, and sends a performance marker if one is due. The first marker begins the 202 response.
  Status report_progress(int64_t byte_count, bool is_final = false) {
    constexpr double kMarkerIntervalS = 5;
    transferred_bytes_ += byte_count;
    http::Exchange& exchange = call_.exchange;
    FTA_TRY(check_cancellation());
    if (!is_final && (!sends_markers_ || get_monotonic_s() < next_marker_time_s_)) return {};
    next_marker_time_s_ = get_monotonic_s() + kMarkerIntervalS;
    if (!exchange.has_begun_response()) FTA_TRY(exchange.begin_response(202, {{"Content-Type", "text/plain"}}, {}));
    return exchange.write(
        fmt::format("Perf Marker\nTimestamp: {:.0f}\nStripe Index: 0\nStripe Bytes Transferred: {}\n"
                    "Total Stripe Count: 1\nEnd\n",
                    get_unix_time_s(), transferred_bytes_));
  }

  // The response's own status and length say nothing about the copy.
  void record_outcome(bool is_push, const Status& outcome) const {
    http::ExchangeRecord& record = call_.exchange.get_record();
    if (const auto url = http::parse_url(remote_.url)) (is_push ? record.destination : record.source) = url->host;
    record.copied_bytes = transferred_bytes_;
    if (!outcome) record.error = outcome.error().code;
  }

 private:
  using StreamPointer = std::unique_ptr<http::Stream>;

  // How a destination answered PUT with a success status.
  enum class PutAnswer {
    before_body,  // It has not received the file.
    unknown,      // An earlier attempt sent it.
    ambiguous,    // 200 after a redirect, which a login page answers too.
    stored
  };

  Status check_cancellation() const { return call_.exchange.check_client_is_waiting(); }

  // A digest, because the URL can hold a credential.
  std::string compute_source_digest(const IntegrityClaims& claims) const {
    std::string description = remote_.url;
    for (const http::ExpectedDigest& digest : claims.digests) description += "\n" + digest.hex_value;
    return derive_request_id(call_.principal.subject, description);
  }

  // Integrity fields of the COPY itself, and those to be forwarded, describe the file.
  Result<IntegrityClaims> parse_caller_claims() const {
    auto claims = FTA_TRY(http::parse_integrity_claims(call_.exchange.get_request().headers, MessageKind::request));
    claims.merge(FTA_TRY(http::parse_integrity_claims(remote_.headers, MessageKind::request)));
    if (!claims.trailer_names.empty()) return make_error(ErrorCode::invalid_argument, "COPY does not support Trailer");
    return claims;
  }

  // A refusal must take precedence over a failure of the source, after which gfal2 deletes the destination.
  Status check_destination_is_replaceable(bool is_exclusive) const {
    if (!is_exclusive && call_.principal.has_permission(auth::Permission::modify, call_.path)) return {};
    if (!call_.gateway.get_catalog().call(catalog::LookUpEntry{.path = call_.path})) return {};
    return make_overwrite_error(call_.path, is_exclusive);
  }

  Status check_url(const std::string& text) const {
    const auto url = http::parse_url(text);
    if (!url) return make_error(ErrorCode::invalid_argument, "the remote URL is not a valid http or https URL");
    if (matches_host_patterns(call_.gateway.get_settings().third_party_copy_hosts, url->host, url->port)) return {};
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

  // Calls `send`, which must read the response head, until the response is not a redirect.
  Result<StreamPointer> follow_redirects(
      http::ClientRequest request, const std::function<Result<StreamPointer>(const http::ClientRequest&)>& send) const {
    constexpr int kMaxRedirectCount = 5;
    for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
      StreamPointer stream = FTA_TRY(send(request));
      const http::Response& head = stream->get_head();
      // After PUT, the target of 303 is a page about the outcome, not another location of the file.
      const bool is_redirect = head.status / 100 == 3 && (head.status != 303 || request.method != "PUT");
      if (!is_redirect || !head.headers.find("Location")) return stream;
      request.url = FTA_TRY(resolve_redirect(request.url, head.headers.get("Location")));
    }
    return make_error(ErrorCode::unavailable, "the remote server redirected more than {} times", kMaxRedirectCount);
  }

  static tl::unexpected<Error> make_status_error(std::string_view method, int status) {
    return make_error(ErrorCode::unavailable, "the remote server answered {} with status {}", method, status);
  }

  // Sends GET or HEAD. The response can have any status.
  Result<StreamPointer> open_remote_file(const char* method, bool requests_digest) const {
    http::ClientRequest request = remote_;
    request.method = method;
    if (requests_digest) request.headers.set("Want-Digest", "adler32");
    return follow_redirects(request,
                            [&](const auto& next) { return call_.gateway.external_client.open_download(next); });
  }

  // Returns an empty response with status 0 if the request fails.
  http::Response fetch_remote_head() const {
    const auto stream = open_remote_file("HEAD", /*requests_digest=*/true);
    return stream ? (*stream)->get_head() : http::Response{.status = 0};
  }

  static Result<IntegrityClaims> parse_head_claims(const http::Response& head) {
    if (head.status != 200) return IntegrityClaims();
    FTA_TRY(http::check_identity_encoding(head.headers));
    return http::parse_integrity_claims(head.headers, MessageKind::response_to_head);
  }

  Status check_checksum_requirement(bool has_checksum) const {
    if (has_checksum || !requires_checksum_) return {};
    return make_error(ErrorCode::digest_mismatch,
                      "the remote server reports no Adler-32 or other supported checksum, "
                      "and RequireChecksumVerification is not false");
  }

  Result<StoreRequest> open_source(IntegrityClaims claims) {
    claims.merge(FTA_TRY(parse_head_claims(fetch_remote_head())));
    auto download = open_remote_file("GET", /*requests_digest=*/claims.empty());
    // A server without checksums may fail any request that has Want-Digest.
    if (claims.empty() && (!download || (*download)->get_head().status != 200)) {
      download = open_remote_file("GET", /*requests_digest=*/false);
    }
    const std::shared_ptr<http::Stream> stream = FTA_TRY(std::move(download));
    const http::Response& head = stream->get_head();
    if (head.status != 200) return make_status_error("GET", head.status);
    FTA_TRY(http::check_identity_encoding(head.headers));
    claims.merge(FTA_TRY(http::parse_integrity_claims(head.headers, MessageKind::response)));
    const auto check_verifiable = [this, stream](bool has_checksum) -> Status {
      FTA_TRY(check_checksum_requirement(has_checksum));
      if (has_checksum || stream->get_content_length()) return {};
      return make_error(ErrorCode::unavailable,
                        "the source has neither Content-Length nor Digest to detect truncation");
    };
    FTA_TRY(check_verifiable(!claims.empty()));
    const auto read_source = [this, stream](std::span<char> buffer) -> Result<size_t> {
      FTA_TRY(report_progress(0));
      const size_t length = FTA_TRY(stream->read_batch(buffer));
      transferred_bytes_ += length;
      return length;
    };
    const auto parse_trailers = [claims, stream, check_verifiable]() -> Result<IntegrityClaims> {
      auto trailer_claims = FTA_TRY(http::parse_trailer_claims(claims, stream->get_trailers(), MessageKind::response));
      FTA_TRY(check_verifiable(!claims.digests.empty() || !trailer_claims.digests.empty()));
      return trailer_claims;
    };
    return StoreRequest{.size = stream->get_content_length(),
                        .source = read_source,
                        .claims = std::move(claims),
                        .parse_trailers = parse_trailers};
  }

  // Sends the body of a PUT and reads the response head. Returns false if that came before the end of the body.
  Result<bool> send_body(const catalog::Entry& entry, http::Stream& stream, PushAttempt& attempt) {
    constexpr double kContinueTimeoutS = 3;
    if (!FTA_TRY(stream.await_continue_for(kContinueTimeoutS))) return false;
    transferred_bytes_ = 0;
    Status write_status;
    const Status status = read_stored_file(entry, [&](size_t, std::string_view data) -> Status {
      FTA_TRY(check_cancellation());
      const bool is_last = transferred_bytes_ + std::ssize(data) == entry.size;
      if (is_last) FTA_TRY(attempt.claim_delivery(entry.file_id));
      const bool is_answered = is_last && FTA_TRY(stream.poll_response());
      if (is_last && !is_answered) attempt.set_possibly_stored(true);
      write_status =
          is_answered ? make_error(ErrorCode::unavailable, "the destination has answered") : stream.write(data);
      return write_status ? report_progress(data.size()) : write_status;
    });
    // A server that was only slow can still redirect or refuse, and then close the connection.
    if (!write_status && stream.read_head()) return false;
    FTA_TRY(status);
    FTA_TRY(stream.finish_request());
    FTA_TRY(stream.read_head());
    return true;
  }

  Result<PutAnswer> send_file(const catalog::Entry& entry, bool is_exclusive, PushAttempt& attempt) {
    http::ClientRequest request = remote_;
    request.method = "PUT";
    request.headers.set("Digest", http::format_digest(entry.adler32));
    if (is_exclusive) request.headers.set("If-None-Match", "*");
    bool is_sent = false;
    bool is_redirected = false;
    const auto send_request = [&](const http::ClientRequest& next) -> Result<StreamPointer> {
      FTA_TRY(check_cancellation());  // The head alone delivers an empty file.
      if (entry.size == 0) FTA_TRY(attempt.claim_delivery(entry.file_id));
      is_redirected = next.url != remote_.url;
      constexpr int kExpectationFailed = 417;
      for (bool expects_continue = entry.size > 0;; expects_continue = false) {
        FTA_TRY(attempt.check_not_delivered());
        StreamPointer stream = FTA_TRY(call_.gateway.external_client.open_upload(next, entry.size, expects_continue));
        if (entry.size == 0) attempt.set_possibly_stored(true);
        is_sent = FTA_TRY(send_body(entry, *stream, attempt));
        if (is_put_refused(stream->get_head().status)) attempt.set_possibly_stored(false);
        if (!expects_continue || stream->get_head().status != kExpectationFailed) return stream;
      }
    };
    const StreamPointer response = FTA_TRY(follow_redirects(request, send_request));
    const int status = response->get_head().status;
    if (status != 200 && status != 201 && status != 204) return make_status_error("PUT", status);
    if (!is_sent) return PutAnswer::before_body;
    has_put_checksum_ = FTA_TRY(verify_put_response(entry, *response));
    return status == 200 && is_redirected ? PutAnswer::ambiguous : PutAnswer::stored;
  }

  // Returns whether the response has a checksum of `entry`. Any other must be that of its body; if the body is empty,
  // only Content-* fields may describe it.
  Result<bool> verify_put_response(const catalog::Entry& entry, http::Stream& response) const {
    constexpr size_t kMaxBodyBytes = 1 << 20;
    const http::Headers headers = response.get_head().headers;
    std::optional<std::string> body;
    bool has_checksum = false;
    for (const bool is_content_field : {false, true}) {
      http::Headers fields;
      for (const auto& [name, value] : headers) {
        if (boost::istarts_with(name, "Content-") == is_content_field) fields.add(name, value);
      }
      const IntegrityClaims claims = FTA_TRY(http::parse_integrity_claims(fields, MessageKind::response_to_head));
      const Status status = verify_stored_file(entry, claims);
      if (status) {
        has_checksum |= !claims.empty();
        continue;
      }
      if (!body) body = response.read_response(kMaxBodyBytes).value_or(http::Response()).body;
      http::DigestVerifier verifier(claims);
      verifier.add_content(*body);
      if ((body->empty() && !is_content_field) || !verifier.verify_content(compute_adler32(*body)))
        return tl::unexpected(status.error());
    }
    return has_checksum;
  }

  // Compares all that HEAD reports with `entry`. A destination can refuse HEAD, as for a URL that is signed for PUT.
  Status verify_destination(const catalog::Entry& entry, PutAnswer answer) const {
    const http::Response head = fetch_remote_head();
    const IntegrityClaims claims = FTA_TRY(parse_head_claims(head));
    FTA_TRY(verify_stored_file(entry, claims));
    if (answer == PutAnswer::before_body) {
      return make_error(ErrorCode::unavailable, "the destination reported success before it received the file");
    }
    if (head.status == 404 || head.status == 410) return make_status_error("HEAD", head.status);
    const std::string_view size = head.status == 200 ? head.headers.get("Content-Length") : "";
    if (!size.empty() && size != std::to_string(entry.size)) {
      return make_error(ErrorCode::digest_mismatch, "the file has {} bytes, but the destination reports {}", entry.size,
                        size);
    }
    if (answer == PutAnswer::ambiguous && size.empty() && claims.empty()) {
      return make_error(ErrorCode::unavailable, "the destination redirected PUT, and HEAD does not confirm the file");
    }
    if (answer == PutAnswer::unknown && claims.empty()) {
      return make_error(ErrorCode::unavailable, "HEAD reports no checksum");
    }
    return check_checksum_requirement(has_put_checksum_ || !claims.empty());
  }

  // For a file that an earlier attempt has sent. Another PUT could replace a newer version, or undo a delete.
  Status confirm_delivery(FileId file_id) {
    FTA_TRY(report_progress(0));
    return call_.gateway.get_catalog()
        .call(catalog::LookUpEntry{.file_id = file_id})
        .and_then([&](const catalog::Entry& entry) { return verify_destination(entry, PutAnswer::unknown); })
        .map_error([](const Error& error) {
          return Error{error.code,
                       fmt::format("an earlier request with this Idempotency-Key has sent the file, but its "
                                   "delivery is unconfirmed ({}); use a new key to send it again",
                                   error.message)};
        });
  }

  Status verify_stored_file(const catalog::Entry& entry, const IntegrityClaims& claims) const {
    http::DigestVerifier verifier(claims);
    if (claims.needs_content()) {
      FTA_TRY(read_stored_file(entry, [&](size_t, std::string_view data) {
        verifier.add_content(data);
        return Status();
      }));
    }
    return verifier.verify_content(entry.adler32);
  }

  Status read_stored_file(const catalog::Entry& entry, const RangeSink& sink) const {
    return read_ranges(call_.gateway, entry, std::vector<ByteRange>(entry.size > 0 ? 1 : 0, {0, entry.size}), sink);
  }

  const Call& call_;
  http::ClientRequest remote_;
  const bool requires_checksum_;
  const bool sends_markers_;  // Otherwise the response begins after the copy, so that a failure has its own status.
  bool has_put_checksum_ = false;
  int64_t transferred_bytes_ = 0;
  double next_marker_time_s_ = 0;
};

}  // namespace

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
  if (is_own_url(call, destination) && call.get_header("TransferHeaderAuthorization").empty()) {
    return call.respond_with_error(
        {ErrorCode::invalid_argument, "COPY within the archive needs TransferHeaderAuthorization"}, 501);
  }
  Transfer transfer(call, source.empty() ? destination : source,
                    FTA_TRY(get_transfer_headers(call.exchange.get_request())), FTA_TRY(is_checksum_required(call)));
  const Status status = source.empty() ? transfer.push_file() : transfer.pull_file();
  transfer.record_outcome(source.empty(), status);
  if (!status && !call.exchange.has_begun_response()) {
    return call.respond_with_error(status.error(), get_upload_status(status.error()));
  }
  FTA_TRY(transfer.report_progress(0, /*is_final=*/true));
  if (status) return call.exchange.write("success: Created\n");
  spdlog::info("third-party copy of {} failed: {}", call.path, status.error().message);
  return call.exchange.write(fmt::format("failure: {}\n", boost::replace_all_copy(status.error().message, "\n", " ")));
}

}  // namespace fta::gateway
