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

bool is_traced_client(const Call& call) { return call.has_user_agent({"gfal2-util/1.8.0 gfal2/2.21."}); }

LookupSequence* find_sequence(const Call& call) {
  return std::any_cast<LookupSequence>(&call.exchange.get_connection_state());
}

}  // namespace

void track_request(const Call& call) {
  const http::Request& request = call.exchange.get_request();
  std::any& state = call.exchange.get_connection_state();
  const bool continues_sequence =
      (request.method == "PROPFIND" && call.get_header("Depth") == "0") || request.method == "DELETE";
  if (!is_traced_client(call)) {
    state.reset();
  } else if (request.headers.find("Keep-Alive") || (state.has_value() && !continues_sequence)) {
    // The client's first request on a connection has that field. A proxy that mixes clients removes it.
    state = LookupSequence();
  }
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
  const int lookup_count = sequence.path == call.path ? sequence.parent_lookup_count + sequence.lookup_count : 0;
  catalog::Catalog& catalog = call.gateway.get_catalog();
  if (lookup_count <= kMaxCleanupLookupCount) {
    FTA_TRY(catalog.call(catalog::CheckOverwriteCleanup{call.principal.subject, call.path}));
  }
  if (lookup_count < kMinOverwriteLookupCount || sequence.file_id == FileId()) return false;
  FTA_TRY(catalog.call(
      catalog::OpenTransfer{{call.principal.subject, call.path, sequence.file_id}, catalog::kOverwriteReadId}));
  return true;
}

}  // namespace fta::gateway
