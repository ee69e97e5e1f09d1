#include "gateway/put_file.h"

#include <spdlog/spdlog.h>

#include "buffer/placement.h"
#include "catalog/replacement_operations.h"
#include "common/checksum.h"
#include "common/fault_point.h"
#include "common/path.h"
#include "common/progress.h"
#include "gateway/header_fields.h"
#include "gateway/paths.h"
#include "gateway/transfer_record.h"
#include "gateway/upload_intents.h"
#include "tape/format.h"

namespace fta::gateway {
namespace {

constexpr int64_t kTransferBytes = 256 << 10;

tl::unexpected<Error> make_other_content_error() {
  return make_error(ErrorCode::digest_mismatch, "the first request with this Idempotency-Key stored other content");
}

// One attempt to store a file. `commit_` collects the commit's arguments as they become known.
class FileStorer {
 public:
  FileStorer(const Call& call, const StoreRequest& request, catalog::RequestIdentity identity)
      : gateway_(call.gateway), exchange_(call.exchange), request_(request), verifier_(request.claims) {
    const std::string_view metadata = call.get_header("ArchiveMetadata");
    commit_ = {
        .identity = std::move(identity),
        .path = call.path,
        .may_replace = !request.is_exclusive && call.principal.has_permission(auth::Permission::modify, call.path),
        .adler32 = kInitialAdler32,
        .collocation_hint = parse_collocation_hint(metadata.empty() ? call.get_header("TransferMetadata") : metadata),
        .conditions = (request.is_exclusive ? "exclusive" : "") + request.source_digest};
  }

  Result<catalog::UploadOutcome> store_file() {
    if (request_.size == 0) return commit_empty_file();
    FTA_TRY(check_size(request_.size.value_or(0)));
    constexpr int kMaxPlacementCount = 3;
    for (int placement_count = 1;; ++placement_count) {
      auto outcome = place_and_store();
      // The catalog refuses a node that has begun to drain since this node's list was updated.
      const bool is_placement_stale = !outcome && outcome.error().code == ErrorCode::fenced && !has_read_source_;
      if (!is_placement_stale || placement_count == kMaxPlacementCount) return outcome;
      FTA_TRY(gateway_.context.membership.refresh_nodes(gateway_.get_settings().catalog_wait_s));
    }
  }

  // Returns the first outcome of a repeat or the error of a conflict, and registers nothing.
  Result<catalog::UploadOutcome> look_up_outcome() const { return gateway_.get_catalog().call(make_begin_operation()); }

  // The commit detects a repeat or a conflict, as it does for one that arises during any upload.
  Result<catalog::UploadOutcome> store_pooled_file(std::unique_ptr<buffer::Upload> upload) {
    const FileId file_id = upload->get_file_id();
    may_be_registered_ = true;
    return abort_unless_committed(file_id, store_replicas(std::move(upload)));
  }

 private:
  Result<catalog::UploadOutcome> place_and_store() {
    auto upload = gateway_.buffer.open_upload(request_.size);
    if (!upload) {
      if (upload.error().code == ErrorCode::unavailable) return tl::unexpected(upload.error());
      // A repeat gets its first outcome, and a conflict its own error, whatever the state of the buffer.
      const catalog::UploadOutcome outcome = FTA_TRY(look_up_outcome());
      if (outcome.is_stored) return verify_repeat(outcome);
      return tl::unexpected(upload.error());
    }
    const FileId file_id = (*upload)->get_file_id();
    return abort_unless_committed(file_id, register_and_store(std::move(*upload)));
  }

  Result<catalog::UploadOutcome> abort_unless_committed(FileId file_id, Result<catalog::UploadOutcome> outcome) {
    if (may_be_registered_ && !(outcome && outcome->file_id == file_id)) {
      // Safe after a commit of unknown outcome too: the catalog ignores the abort of a committed upload.
      gateway_.cleanups.add_task([&catalog = gateway_.get_catalog(), file_id]() -> Status {
        FTA_FAULT_POINT("write.before_abort");
        FTA_TRY(catalog.call(catalog::AbortUpload{file_id}));
        FTA_FAULT_POINT("write.after_abort");
        return {};
      });
    }
    return outcome;
  }

  catalog::BeginUpload make_begin_operation() const {
    return {.identity = commit_.identity,
            .incarnation = gateway_.context.membership.get_incarnation(),
            .path = commit_.path,
            .may_replace = commit_.may_replace,
            .conditions = commit_.conditions};
  }

  Status check_size(int64_t size) const {
    // The path is part of the framing, and a rename can lengthen it before the file is archived or repacked.
    const int64_t max_size = tape::get_max_file_size(gateway_.get_settings().tape_capacity_bytes, kMaxPathBytes);
    if (size <= max_size) return {};
    return make_error(ErrorCode::too_large, "the file is larger than {} bytes, the most that one tape holds", max_size);
  }

  Result<catalog::UploadOutcome> register_and_store(std::unique_ptr<buffer::Upload> upload) {
    catalog::BeginUpload begin = make_begin_operation();
    begin.file_id = upload->get_file_id();
    begin.replicas = upload->get_replicas();
    FTA_FAULT_POINT("write.before_begin");
    auto previous = gateway_.get_catalog().call(begin);
    may_be_registered_ = previous ? !previous->is_stored : previous.error().is_retryable();
    if (!previous) return previous;
    if (previous->is_stored) {
      upload.reset();
      return verify_repeat(*previous);
    }
    return store_replicas(std::move(upload));
  }

  Result<catalog::UploadOutcome> store_replicas(std::unique_ptr<buffer::Upload> upload) {
    FTA_FAULT_POINT("write.after_begin");
    RenewalTimer timer(gateway_.get_settings());
    const auto write_data = [&](std::string_view data) {
      if (timer.restart_if_due()) {  // In the background, so that the body keeps flowing during a catalog outage.
        gateway_.cleanups.add_task([&catalog = gateway_.get_catalog(), file_id = upload->get_file_id()] {
          return catalog.call(catalog::RenewUpload{file_id}).map([](catalog::Empty) {});
        });
      }
      return upload->write(data);
    };
    if (FTA_TRY(copy_source(write_data)) == 0) return commit_empty_file();
    const buffer::FileRecord file = FTA_TRY(upload->finish());
    commit_.file_id = file.file_id;
    commit_.size = file.size;
    commit_.adler32 = file.adler32;
    return commit_file();
  }

  // A repeat stores nothing, but its success confirms its content, which must therefore be the first request's.
  Result<catalog::UploadOutcome> verify_repeat(const catalog::UploadOutcome& first) {
    if (request_.size.value_or(first.size) != first.size) return make_other_content_error();
    commit_.size = FTA_TRY(copy_source([&](std::string_view data) {
      commit_.adler32 = compute_adler32(data, commit_.adler32);
      return Status();
    }));
    FTA_TRY(verify_claims());
    FTA_TRY(check_same_content(first));
    return first;
  }

  Status verify_claims() {
    commit_.crc32c = verifier_.get_crc32c();
    return verifier_.verify_content(commit_.adler32, FTA_TRY(request_.parse_trailers()));
  }

  Status check_same_content(const catalog::UploadOutcome& outcome) const {
    const bool is_same = outcome.size == commit_.size && outcome.adler32 == commit_.adler32 &&
                         outcome.crc32c.value_or(commit_.crc32c) == commit_.crc32c;
    return is_same ? Status() : make_other_content_error();
  }

  // Passes the source to verifier_ and `sink`, and returns its size.
  Result<int64_t> copy_source(const std::function<Status(std::string_view)>& sink) {
    has_read_source_ = true;
    const size_t buffer_size = std::min(request_.size.value_or(kTransferBytes), kTransferBytes);
    const auto buffer = std::make_unique_for_overwrite<char[]>(buffer_size);
    for (int64_t size = 0;;) {
      const size_t length = FTA_TRY(request_.source({buffer.get(), buffer_size}));
      if (length == 0) return size;
      size += length;
      FTA_TRY(check_size(size));
      verifier_.add_content({buffer.get(), length});
      FTA_TRY(sink({buffer.get(), length}));
    }
  }

  Result<catalog::UploadOutcome> commit_empty_file() {
    commit_.file_id = gateway_.context.membership.get_id_generator().generate_id<FileId>();
    return commit_file();
  }

  Result<catalog::UploadOutcome> commit_file() {
    FTA_TRY(verify_claims());
    FTA_FAULT_POINT("write.before_commit");
    FTA_TRY(exchange_.check_client_is_waiting());
    // The client may have stored a newer version since its connection was closed.
    if (is_work_aborted()) return make_error(ErrorCode::timeout, "the upload has waited too long for the buffer disk");
    const catalog::UploadOutcome outcome = FTA_TRY(gateway_.get_catalog().call(commit_));
    FTA_FAULT_POINT("write.after_commit");
    FTA_TRY(check_same_content(outcome));
    if (outcome.file_id == commit_.file_id) {
      gateway_.metrics.stored_files.Increment();
      gateway_.metrics.stored_bytes.Increment(outcome.size);
      spdlog::debug("stored file_id={} size={}", outcome.file_id, outcome.size);
    }
    return outcome;
  }

  Gateway& gateway_;
  const http::Exchange& exchange_;
  const StoreRequest& request_;
  http::DigestVerifier verifier_;
  catalog::CommitUpload commit_;
  bool may_be_registered_ = false;
  bool has_read_source_ = false;
};

// Stores a small file with an upload of the pool, if that has one. A node's restart or expiry fences the pool's
// uploads, even if it preceded the request. The file is then stored again, from a copy in memory. The same
// happens after buffer_full, because a repeat must get its first outcome instead.
Result<catalog::UploadOutcome> store_small_file(const Call& call, StoreRequest request,
                                                const catalog::RequestIdentity& identity) {
  std::unique_ptr<buffer::Upload> upload = call.gateway.buffer.open_pooled_upload(request.size.value_or(0));
  if (!upload) return FileStorer(call, request, identity).store_file();
  std::string content;
  size_t offset = 0;
  request.source = [&, source = std::move(request.source)](std::span<char> buffer) -> Result<size_t> {
    if (offset == content.size()) content.append(buffer.data(), FTA_TRY(source(buffer)));
    const size_t length = content.copy(buffer.data(), buffer.size(), offset);
    offset += length;
    return length;
  };
  auto outcome = FileStorer(call, request, identity).store_pooled_file(std::move(upload));
  if (outcome || (outcome.error().code != ErrorCode::fenced && outcome.error().code != ErrorCode::buffer_full))
    return outcome;
  spdlog::info("storing a file again, without the upload pool: {}", outcome.error().message);
  call.gateway.buffer.discard_pooled_uploads();
  offset = 0;
  return FileStorer(call, request, identity).store_file();
}

// Every byte of an upload passes through its gateway, so a slow one refuses a client that says it has another.
Status check_gateway_speed(const Call& call) {
  if (call.get_header_list("Prefer").find("fast-gateway") == std::string_view::npos) return {};
  const catalog::Membership& membership = call.gateway.context.membership;
  const auto list = membership.get_nodes();
  const catalog::NodeInfo* node = find_node(*list, membership.get_node_id());
  if (node == nullptr || !buffer::is_node_slow(*node, false)) return {};
  return make_error(ErrorCode::unavailable, "gateway {} is slow, and the request has Prefer: fast-gateway", node->name);
}

bool needs_failure_record(const Call& call) {
  return call.deletes_after_failed_upload() && call.principal.has_permission(auth::Permission::modify, call.path);
}

void record_failure(const Call& call, bool waits_for_catalog) {
  Gateway& gateway = call.gateway;
  const catalog::RecordFailedReplacement failure{call.principal.subject, call.path};
  if (waits_for_catalog && gateway.get_catalog().call(failure)) return;
  gateway.failed_uploads.queue_record(gateway.get_catalog(), gateway.cleanups, failure);
}

Result<catalog::UploadOutcome> receive_file(const Call& call, std::optional<TransferRecord>& record) {
  FTA_TRY(call.principal.require_permission(auth::Permission::create, call.path));
  FTA_TRY(check_new_path(call.path));
  if (record) FTA_TRY(record->open_or_renew());
  FTA_TRY(match_upload_intent(call, call.path));
  if (!call.get_header("Content-Range").empty()) {
    return make_error(ErrorCode::invalid_argument, "PUT does not support Content-Range: a file is written whole");
  }
  const std::string if_none_match = call.get_header_list("If-None-Match");
  if (!if_none_match.empty() && if_none_match != "*") {
    return make_error(ErrorCode::invalid_argument, "If-None-Match on PUT must be *");
  }
  const http::Headers& headers = call.exchange.get_request().headers;
  FTA_TRY(http::check_identity_encoding(headers));
  const http::IntegrityClaims claims = FTA_TRY(http::parse_integrity_claims(headers, http::MessageKind::request));
  FTA_TRY(http::parse_digest(headers.join_values("Digest")));  // Must have the algorithm of the response's Digest.
  FTA_TRY(check_gateway_speed(call));
  const auto parse_trailers = [&] {
    return http::parse_trailer_claims(claims, call.exchange.get_trailers(), http::MessageKind::request);
  };
  const int64_t size = call.exchange.get_request().content_length.value_or(0);
  int64_t received_bytes = 0;
  const auto read_body = [&](std::span<char> buffer) -> Result<size_t> {
    // The whole file passes through a healthy gateway sooner than a quarter of it passes through a slow one.
    if (received_bytes < size - size / 4) FTA_TRY(check_gateway_speed(call));
    if (record) FTA_TRY(record->open_or_renew());
    auto length = call.exchange.read_batch(buffer);
    received_bytes += length.value_or(0);
    if (length || length.error().code != ErrorCode::unavailable) return length;
    return make_error(ErrorCode::invalid_argument, "the request body is incomplete: {}", length.error().message);
  };
  return store_file(call, {.size = call.exchange.get_request().content_length,
                           .is_exclusive = !if_none_match.empty(),
                           .is_in_transit = !call.exchange.get_request().expects_continue,
                           .source = read_body,
                           .claims = claims,
                           .parse_trailers = parse_trailers});
}

}  // namespace

Result<catalog::UploadOutcome> store_file(const Call& call, const StoreRequest& request) {
  const catalog::RequestIdentity identity = FTA_TRY(call.get_identity());
  const bool is_small = request.size > 0 && request.size <= buffer::kMaxPooledUploadBytes;
  auto outcome = is_small && request.is_in_transit ? store_small_file(call, request, identity)
                                                   : FileStorer(call, request, identity).store_file();
  if (outcome) return outcome;
  if (outcome.error().code == ErrorCode::buffer_full) call.gateway.metrics.refused_uploads.Increment();
  if (outcome.error().code == ErrorCode::already_exists) return make_overwrite_error(call.path, request.is_exclusive);
  return outcome;
}

Result<bool> is_already_stored(const Call& call, const StoreRequest& request) {
  const catalog::RequestIdentity identity = FTA_TRY(call.get_identity());
  if (!identity.is_client_key) return false;
  const auto outcome = FileStorer(call, request, identity).look_up_outcome();
  if (outcome) return outcome->is_stored;
  if (outcome.error().code == ErrorCode::already_exists) return make_overwrite_error(call.path, request.is_exclusive);
  return tl::unexpected(outcome.error());
}

int get_upload_status(const Error& error) {
  if (error.code == ErrorCode::buffer_full || error.code == ErrorCode::too_few_nodes) return 507;
  if (error.code == ErrorCode::is_a_directory) return 405;
  const int status = http::get_http_status(error.code);
  return error.is_retryable() || status >= 500 ? 504 : status;
}

void record_unauthenticated_upload(Gateway& gateway, http::Exchange& exchange, const Error& error) {
  constexpr double kExpiryGraceS = 3600;
  const http::Request& request = exchange.get_request();
  const auto path = normalize_path(request.path);
  if (!path) return;
  const auto sender = gateway.context.tokens.authenticate_bearer(request.headers.get("Authorization"), kExpiryGraceS);
  if (!sender) return;
  const catalog::UserScope user_scope((*sender)->subject);
  const Call call{gateway, exchange, **sender, *path};
  if (needs_failure_record(call)) record_failure(call, /*waits_for_catalog=*/!error.is_retryable());
}

Status confirm_upload_receipt(const Call& call, const catalog::Entry& entry) {
  if (entry.is_directory || !needs_failure_record(call)) return {};
  FTA_TRY(
      call.gateway.get_catalog().call(catalog::CloseTransfer{{{call.principal.subject, call.path, entry.file_id}}}));
  return {};
}

Status handle_put(const Call& call) {
  std::optional<TransferRecord> record;
  if (needs_failure_record(call))
    record.emplace(call.gateway, catalog::OpenTransfer{{call.principal.subject, call.path}});
  const auto outcome = receive_file(call, record);
  if (record) {
    record->skip_close();
    if (outcome) {  // The response can be lost, so the record lasts until confirm_upload_receipt.
      call.gateway.record_or_retry(catalog::OpenTransfer{{call.principal.subject, call.path, outcome->file_id}});
    } else {
      record_failure(call, /*waits_for_catalog=*/true);
    }
  } else if (!outcome && call.deletes_after_refused_upload() &&
             call.principal.has_permission(auth::Permission::modify, call.path)) {
    record_failure(call, /*waits_for_catalog=*/true);  // `gfal-copy --just-copy` sends no DELETE before its PUT.
  }
  if (!outcome) return call.respond_with_error(outcome.error(), get_upload_status(outcome.error()));
  return call.exchange.send_response(
      {201, {{"ETag", http::format_etag(outcome->file_id)}, {"Digest", http::format_digest(outcome->adler32)}}});
}

}  // namespace fta::gateway
