#include "gateway/get_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "catalog/read_operations.h"
#include "catalog/stage_operations.h"
#include "common/fault_point.h"
#include "common/random.h"
#include "gateway/transfer_record.h"

namespace fta::gateway {
namespace {

constexpr const char* kContentType = "application/octet-stream";
constexpr double kSignedUrlLifetimeS = 300;

int64_t get_end(const ByteRange& range) { return range.offset + range.length; }

int64_t sum_lengths(std::span<const ByteRange> ranges) {
  return std::transform_reduce(ranges.begin(), ranges.end(), int64_t{0}, std::plus(), std::mem_fn(&ByteRange::length));
}

// Returns the end of the ascending run of nearby ranges that starts `ranges`. Reading through a small gap costs less
// than opening another reader.
int64_t find_run_end(std::span<const ByteRange> ranges) {
  constexpr int64_t kMaxGapBytes = 256 << 10;
  const auto last = std::ranges::adjacent_find(ranges, [](const ByteRange& previous, const ByteRange& next) {
    return next.offset < get_end(previous) || next.offset > get_end(previous) + kMaxGapBytes;
  });
  return get_end(last == ranges.end() ? ranges.back() : *last);
}

http::Headers make_entity_headers(const catalog::Entry& entry) {
  return {{"Content-Type", kContentType},
          {"X-Content-Type-Options", "nosniff"},
          {"Accept-Ranges", "bytes"},
          {"ETag", http::format_etag(entry.file_id)},
          {"Last-Modified", http::format_http_date(entry.created_at_s)},
          {"Digest", http::format_digest(entry.adler32)}};
}

// Evaluates If-Match and If-None-Match. Returns true if the answer is 304.
Result<bool> check_preconditions(const Call& call, const catalog::Entry& entry) {
  const std::string etag = http::format_etag(entry.file_id);
  const std::string if_match = call.get_header_list("If-Match");
  if (!if_match.empty() && !matches_etag(if_match, etag, /*accepts_weak=*/false)) {
    return make_error(ErrorCode::precondition_failed, "the ETag of {} is {}, which If-Match lacks", call.path, etag);
  }
  return matches_etag(call.get_header_list("If-None-Match"), etag, /*accepts_weak=*/true);
}

// Returns the signed URL of `entry` on another node, unless this node should send the `byte_count` bytes itself.
std::optional<std::string> choose_redirect(const Call& call, const catalog::Entry& entry, int64_t byte_count) {
  const node::NodeContext& context = call.gateway.context;
  const bool may_redirect = byte_count >= call.gateway.get_settings().redirect_threshold_bytes &&
                            !call.exchange.get_request().query.contains(kSignatureParameter) &&
                            call.get_header_list("Prefer").find("no-redirect") == std::string_view::npos;
  const NodeId node_id = call.gateway.buffer.route_read(entry, byte_count, may_redirect);
  if (node_id == context.membership.get_node_id()) return std::nullopt;
  const Result<std::string> node_url = context.membership.look_up_url(node_id);
  if (!node_url) return std::nullopt;  // This node may still be able to read the other replica.
  // The signature covers the path, not the file id, so that a replacement in between does not turn into a 404.
  const std::string signature = context.tokens.sign_url(call.principal, "GET", call.path, kSignedUrlLifetimeS);
  return *node_url + http::encode_path(call.path) + http::format_query({{kSignatureParameter, signature}});
}

std::string format_content_range(const ByteRange& range, int64_t file_size) {
  return fmt::format("bytes {}-{}/{}", range.offset, get_end(range) - 1, file_size);
}

catalog::RequestedRange describe_range(const Call& call, const catalog::Entry& entry, const ByteRange& range) {
  return {call.principal.subject, call.path, entry.file_id, range.offset, get_end(range)};
}

// Refuses a Range that would complete a cut response for another file, or that derives from the size of another.
Status check_resume(const Call& call, const catalog::Entry& entry) {
  if (!call.get_header("If-Range").empty() || !call.get_header_list("If-Match").empty()) return {};
  // As requested, because the present file can be shorter.
  const auto ranges = FTA_TRY(parse_byte_ranges(call.get_header("Range"), std::numeric_limits<int64_t>::max()));
  if (!ranges || ranges->size() != 1) return {};
  catalog::Catalog& catalog = call.gateway.get_catalog();
  const catalog::RequestedRange range = describe_range(call, entry, ranges->front());
  if (range.start_offset > 0) {
    const auto outcome = catalog.call(catalog::CheckResumedRead{range});
    if (!outcome && outcome.error().code == ErrorCode::precondition_failed && call.repeats_cut_ranges()) {
      FTA_TRY(catalog.call(catalog::RecordCutRead{range, range.start_offset}));
    }
    if (!outcome) return tl::unexpected(outcome.error());
  }
  if (call.repeats_cut_ranges()) FTA_TRY(catalog.call(catalog::CheckResumedRead{range, /*refuses_repeat=*/true}));
  if (call.trusts_listed_size()) {
    FTA_TRY(catalog.call(catalog::CheckListedVersion{call.describe_version(entry.file_id, entry.created_at_s)}));
  }
  return {};
}

// The response begins with the first verified bytes, so that an earlier error still gets its own status.
Status send_ranges(const Call& call, const catalog::Entry& entry, const std::vector<ByteRange>& ranges, int status) {
  http::Headers headers = make_entity_headers(entry);
  int64_t content_length = sum_lengths(ranges);
  std::vector<std::string> part_heads(ranges.size());
  std::string closing_delimiter;
  if (ranges.size() > 1) {
    const std::string boundary = generate_random_id();
    headers.set("Content-Type", "multipart/byteranges; boundary=" + boundary);
    for (size_t index = 0; index < ranges.size(); ++index) {
      part_heads[index] = fmt::format("\r\n--{}\r\nContent-Type: {}\r\nContent-Range: {}\r\n\r\n", boundary,
                                      kContentType, format_content_range(ranges[index], entry.size));
      content_length += part_heads[index].size();
    }
    closing_delimiter = fmt::format("\r\n--{}--\r\n", boundary);
    content_length += closing_delimiter.size();
  } else if (status == 206) {
    headers.set("Content-Range", format_content_range(ranges[0], entry.size));
  }
  http::Exchange& exchange = call.exchange;
  int64_t sent_bytes = 0;
  std::optional<TransferRecord> record;
  if (ranges.size() == 1 && call.resumes_unconditionally()) {
    record.emplace(call.gateway, catalog::OpenTransfer{describe_range(call, entry, ranges[0]), generate_random_id()});
  }
  Status sent = read_ranges(call.gateway, entry, ranges, [&](size_t range_index, std::string_view data) -> Status {
    if (record) FTA_TRY(record->open_or_renew());
    if (!exchange.has_begun_response()) FTA_TRY(exchange.begin_response(status, headers, content_length));
    const std::string part_head = std::exchange(part_heads[range_index], {});
    sent_bytes += std::ssize(data);
    return exchange.write(std::array<std::string_view, 2>{part_head, data});
  });
  if (!sent && sent_bytes > 0 && ranges.size() == 1) {
    if (record) record->skip_close();
    call.gateway.record_or_retry(
        catalog::RecordCutRead{describe_range(call, entry, ranges[0]), ranges[0].offset + sent_bytes});
  }
  if (!sent) return sent;
  // The last bytes can still be lost in socket and proxy buffers. Only rclone resumes a range that ends before the
  // file.
  if (record && (get_end(ranges[0]) == entry.size || call.repeats_cut_ranges())) record->close_as_cut_read();
  return closing_delimiter.empty() ? Status() : exchange.write(closing_delimiter);
}

Status send_file(const Call& call, const catalog::Entry& entry) {
  if (entry.is_directory) {
    return make_error(ErrorCode::is_a_directory, "{} is a directory; PROPFIND lists it", call.path);
  }
  if (FTA_TRY(check_preconditions(call, entry))) return call.exchange.send_response({304, make_entity_headers(entry)});
  FTA_TRY(check_resume(call, entry));
  // A date in If-Range never matches: a file can be replaced within one second.
  const std::string_view if_range = call.get_header("If-Range");
  const bool is_range_current = if_range.empty() || if_range == http::format_etag(entry.file_id);
  const auto requested = FTA_TRY(parse_byte_ranges(is_range_current ? call.get_header("Range") : "", entry.size));
  if (requested && requested->empty()) {
    http::Response response = http::make_problem_response(
        {ErrorCode::invalid_argument, fmt::format("Range selects none of the {} bytes of the file", entry.size)}, 416);
    response.headers.set("Content-Range", fmt::format("bytes */{}", entry.size));
    return call.exchange.send_response(response);
  }
  if (entry.size == 0) return call.exchange.send_response({200, make_entity_headers(entry)});
  FTA_TRY(require_disk_copy(call, entry));
  const std::vector<ByteRange> ranges = requested.value_or(std::vector<ByteRange>{{0, entry.size}});
  if (const auto url = choose_redirect(call, entry, sum_lengths(ranges))) {
    return call.exchange.send_response({307,
                                        {{"Location", *url}, {"Content-Type", "text/plain"}},
                                        "The file is on another node: follow Location (curl -L).\n"});
  }
  return send_ranges(call, entry, ranges, requested ? 206 : 200);
}

// Sleeps until the next attempt to read a file whose recall is queued. Returns false if the read should fail now.
// 202 would make these clients poll, but they report success with an empty file after their last attempt.
bool wait_for_recall(const Call& call, double started_at_s) {
  constexpr double kMinDelayS = 0.2;
  constexpr double kMaxDelayS = 5;
  constexpr double kMaxWaitS = 3600;
  const double elapsed_s = get_monotonic_s() - started_at_s;
  return call.ignores_failed_reads() && elapsed_s < kMaxWaitS &&
         sleep_for(std::clamp(elapsed_s / 4, kMinDelayS, kMaxDelayS), call.exchange.get_stop_token()) &&
         !call.exchange.is_peer_closed();
}

}  // namespace

Status read_ranges(Gateway& gateway, const catalog::Entry& entry, std::span<const ByteRange> ranges,
                   const RangeSink& sink) {
  // Each run has a reader of its own, and no reader has a reference between two of them (P4).
  const std::jthread hold = ranges.size() > 1 ? gateway.buffer.hold_file(entry) : std::jthread();
  std::unique_ptr<buffer::ReplicaReader> reader;
  std::string_view block;  // The bytes from `position` on that `reader` has returned.
  int64_t position = 0;
  int64_t run_end = 0;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const ByteRange& range = ranges[index];
    if (position == run_end) {
      position = range.offset;
      run_end = find_run_end(ranges.subspan(index));
      FTA_FAULT_POINT("read.before_open");
      reader = FTA_TRY(gateway.buffer.open_reader(entry, position, run_end - position));
    }
    while (position < get_end(range)) {
      if (block.empty()) block = FTA_TRY(reader->read());
      if (block.empty()) return make_error(ErrorCode::io_error, "file {} ended at offset {}", entry.file_id, position);
      const bool is_gap = position < range.offset;
      const std::string_view data = block.substr(0, (is_gap ? range.offset : get_end(range)) - position);
      block.remove_prefix(data.size());
      position += data.size();
      if (is_gap) continue;
      if (index + 1 == ranges.size() && position == get_end(range)) {
        FTA_FAULT_POINT("read.before_confirm");
        FTA_TRY(gateway.get_catalog().call(catalog::LookUpEntry{.file_id = entry.file_id}));
      }
      FTA_TRY(sink(index, data));
      gateway.metrics.sent_bytes.Increment(data.size());
    }
  }
  return {};
}

Status require_disk_copy(const Call& call, const catalog::Entry& entry) {
  if (entry.size == 0 || !entry.replicas.empty()) return {};
  call.gateway.metrics.offline_reads.Increment();
  const auto code = ErrorCode::not_on_disk;
  if (entry.locality == catalog::Locality::lost) return make_error(code, "{} has no healthy copy", call.path);
  if (!call.principal.has_permission(auth::Permission::stage, call.path)) {
    // The node returns, or the repair sweep recalls the file, without a request of the caller's.
    const catalog::LookUpEntry lookup{.file_id = entry.file_id, .include_details = true};
    const catalog::Entry details = FTA_TRY(call.gateway.get_catalog().call(lookup));
    if (details.tape_copies.empty()) {
      return make_error(ErrorCode::unavailable, "{} has no tape copy yet, and its disk copies are offline", call.path);
    }
    if (details.is_pinned) {
      return make_error(ErrorCode::unavailable, "{} is pinned, but its disk copy is lost or offline", call.path);
    }
    return make_error(code, "{} is not on disk, and recalling it needs storage.stage", call.path);
  }
  FTA_TRY(call.gateway.get_catalog().call(catalog::StageFiles{
      .request_id = derive_request_id(call.principal.subject, fmt::format("read {}", entry.file_id)),
      .user = call.principal.subject,
      .files = {{.path = call.path, .pin_lifetime_s = call.gateway.get_settings().read_pin_lifetime_s}},
      .request_file_count = 1,
      .restarts_finished = true,
      .identity = {call.principal.subject, generate_random_id()}}));
  return make_error(code, "{} is not on disk; its recall is queued", call.path);
}

Status handle_get(const Call& call) {
  constexpr int kMaxAttemptCount = 4;
  FTA_TRY(call.principal.require_permission(auth::Permission::read, call.path));
  const double started_at_s = get_monotonic_s();
  for (int stale_count = 0;;) {
    const catalog::Entry entry = FTA_TRY(call.gateway.get_catalog().call(catalog::LookUpEntry{.path = call.path}));
    Status status = send_file(call, entry);
    if (status) return status;
    Error& error = status.error();
    if (call.exchange.has_begun_response()) {
      call.gateway.metrics.truncated_reads.Increment();
      spdlog::info("closing a read early: file_id={}: {}", entry.file_id, error.message);
      return status;
    }
    // Since the lookup, the file was evicted, quarantined, deleted or replaced. Only a new lookup tells which.
    const bool is_stale =
        !entry.replicas.empty() && (error.code == ErrorCode::not_on_disk || error.code == ErrorCode::corrupt ||
                                    error.code == ErrorCode::not_found);
    if (is_stale && ++stale_count < kMaxAttemptCount) continue;
    const bool is_recall_queued = error.code == ErrorCode::not_on_disk && entry.locality != catalog::Locality::lost &&
                                  call.principal.has_permission(auth::Permission::stage, call.path);
    if (is_recall_queued && wait_for_recall(call, started_at_s)) {
      FTA_TRY(call.exchange.check_credential());
      continue;
    }
    if (error.code == ErrorCode::not_found) error = {ErrorCode::unavailable, "the file was replaced during the read"};
    return call.respond_with_error(error, error.is_retryable() ? std::optional(503) : std::nullopt);
  }
}

Status handle_head(const Call& call) {
  const catalog::Entry entry = FTA_TRY(call.look_up_visible_entry());
  if (entry.is_directory) return call.exchange.send_response({200, {{"Content-Type", "httpd/unix-directory"}}});
  FTA_TRY(call.record_listing(entry.file_id, entry.created_at_s));
  const int status = FTA_TRY(check_preconditions(call, entry)) ? 304 : 200;
  return call.exchange.begin_response(status, make_entity_headers(entry), entry.size);
}

}  // namespace fta::gateway
