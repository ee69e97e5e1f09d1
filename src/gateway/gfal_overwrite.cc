#include "gateway/gfal_overwrite.h"

#include "catalog/replacement_operations.h"
#include "catalog/transfer_operations.h"

namespace fta::gateway {
namespace {

constexpr int kMinOverwriteLookupCount = 3;
constexpr int kMaxCleanupLookupCount = 1;

// The latest consecutive lookups of a connection.
struct LookupSequence {
  std::string path;
  FileId file_id;  // None for a directory.
  int lookup_count = 0;
  int parent_lookup_count = 0;  // Of those directly before. `gfal-copy` can have the parent as its destination.
};

struct ConnectionState {
  std::string authorization;  // Of the first request.
  bool is_exclusive = false;  // All requests so far can be those of one directly connected process.
  LookupSequence sequence;
};

LookupSequence* find_sequence(const Call& call) {
  auto* state = std::any_cast<ConnectionState>(&call.exchange.get_connection_state());
  return state != nullptr && state->is_exclusive ? &state->sequence : nullptr;
}

}  // namespace

bool is_traced_client(const Call& call) { return call.has_user_agent({"gfal2-util/1.8.0 gfal2/2.21."}); }

void track_request(const Call& call) {
  const http::Request& request = call.exchange.get_request();
  std::any& stored_state = call.exchange.get_connection_state();
  // The client sends these two fields only in its first request on a connection. Connection is hop-by-hop, so an HTTP
  // proxy replaces it.
  const bool has_keep_alive = request.headers.find("Keep-Alive").has_value();
  auto* state = std::any_cast<ConnectionState>(&stored_state);
  if (state == nullptr) {
    const bool is_direct = is_traced_client(call) && has_keep_alive && call.get_header("Connection") == "Keep-Alive";
    stored_state = ConnectionState{std::string(is_direct ? call.get_header("Authorization") : ""), is_direct};
    return;
  }
  state->is_exclusive = state->is_exclusive && is_traced_client(call) && !has_keep_alive &&
                        call.get_header("Authorization") == state->authorization;
  const bool is_lookup = request.method == "PROPFIND" && call.get_header("Depth") == "0";
  if (!is_lookup && request.method != "DELETE") state->sequence = {};
}

void track_lookup(const Call& call, const catalog::Entry& entry) {
  LookupSequence* sequence = find_sequence(call);
  if (sequence == nullptr) return;
  if (sequence->path != call.path) {
    const bool follows_parent = sequence->path == std::filesystem::path(call.path).parent_path();
    *sequence = {.path = call.path, .parent_lookup_count = follows_parent ? sequence->lookup_count : 0};
  }
  sequence->file_id = entry.file_id;
  ++sequence->lookup_count;
}

Result<bool> defer_overwrite_delete(const Call& call) {
  if (!is_traced_client(call)) return false;
  LookupSequence sequence;
  if (LookupSequence* current = find_sequence(call)) std::swap(sequence, *current);
  if (sequence.path != call.path) sequence = {};
  catalog::Catalog& catalog = call.gateway.get_catalog();
  // One lookup of the file is never an overwrite: `gfal-rm --bulk` can precede it with any number of the parent's.
  if (sequence.lookup_count <= kMaxCleanupLookupCount) {
    FTA_TRY(catalog.call(catalog::CheckOverwriteCleanup{call.principal.subject, call.path}));
    FTA_TRY(call.gateway.failed_uploads.check_delete(catalog, {call.principal.subject, call.path}));
    return false;
  }
  if (sequence.parent_lookup_count + sequence.lookup_count < kMinOverwriteLookupCount || sequence.file_id == FileId()) {
    return false;
  }
  FTA_TRY(catalog.call(
      catalog::OpenTransfer{{call.principal.subject, call.path, sequence.file_id}, catalog::kOverwriteReadId}));
  return true;
}

}  // namespace fta::gateway
