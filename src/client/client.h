// The client library of the archive's HTTP API.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "catalog/admin_operations.h"
#include "catalog/namespace_operations.h"
#include "catalog/stage_operations.h"
#include "catalog/status_operations.h"
#include "common/api.h"
#include "common/audit.h"
#include "common/checksum.h"
#include "common/json.h"

namespace fta::client {

struct ClientOptions {
  std::vector<std::string> endpoints;  // URLs of buffer nodes.
  std::string token;
  std::string ca_file;     // For https; empty selects the system's certificates.
  double timeout_s = 300;  // How long a call goes on retrying without progress.
  double attempt_timeout_s =
      60;  // How long an attempt waits for an unresponsive node; above the server's catalog_wait_s.
  double silence_timeout_s = 8;  // How long it waits for a machine that is off, if there is another endpoint.
};

// The endpoints and the admin token in `directory`/cluster.json.
Result<ClientOptions> load_client_options(const std::filesystem::path& directory);

// Splits `paths` into the fewest parts that fit in one request each.
std::vector<std::span<const std::string>> split_paths(std::span<const std::string> paths);

struct CallOptions {
  std::string token;                // Empty: the client's.
  std::optional<double> timeout_s;  // Empty: the client's. Zero: one attempt.
  std::stop_token stop;             // Ends the call with `cancelled` between attempts.
  // Sees the error of each failed attempt, on the calling thread. Returning false ends the call with that error.
  std::function<bool(const Error& error, int attempt_index)> on_attempt_error;
  // Calls rotate over the endpoints, but those with this flag share one until it fails. A node batches its catalog
  // calls, so many small transfers cost less on one node.
  bool shares_endpoint = false;
};

struct Upload {
  std::string path;
  int64_t size = 0;
  // Fills `buffer` with the bytes at `offset`. Offsets ascend, and return to zero on a retry. An error ends the call.
  std::function<Status(int64_t offset, std::span<char> buffer)> source;
  bool may_replace = false;         // If false, an existing file is already_exists.
  std::optional<uint32_t> adler32;  // If set, the server stores nothing unless it matches.
};

struct Download {
  std::string path;
  // Receives consecutive parts. A retry resumes; the offset returns to zero only if the file was replaced meanwhile or
  // the checksum did not match. The bytes are verified only when get_file succeeds. An error ends the call.
  std::function<Status(int64_t offset, std::string_view data)> sink;
  int64_t offset = 0;                  // Resumes an earlier download of that many bytes,
  uint32_t adler32 = kInitialAdler32;  // which have this checksum
  std::string etag;                    // and belong to the file with this ETag.
  bool waits_for_disk = false;         // If false, not_on_disk ends the call.
};

struct FileDigest {
  int64_t size = 0;
  uint32_t adler32 = 0;
  FileId file_id;  // Set by put_file.
};

class Transport;

// Thread-safe. Paths are plain UTF-8, never percent-encoded. Each call retries retryable errors on the other endpoints
// with backoff, under one Idempotency-Key, and at its timeout returns the last error. After a retryable error the
// outcome of a mutation is unknown.
class Client {
 public:
  explicit Client(ClientOptions options);
  ~Client();

  // Succeeds when the file is durable and the server's checksum equals that of the bytes sent.
  Result<FileDigest> put_file(const Upload& upload, const CallOptions& options = {});
  Result<FileDigest> get_file(const Download& download, const CallOptions& options = {});

  Result<catalog::Entry> get_entry(const std::string& path, const CallOptions& options = {});
  // The same, but is_pinned counts only the pins of that stage request.
  Result<catalog::Entry> get_staged_entry(const std::string& path, const std::string& request_id);
  // Calls `visit` for each child, in byte order of the names. An error from `visit` ends the call.
  Status list_directory(const std::string& path, const std::function<Status(const catalog::Entry&)>& visit,
                        const CallOptions& options = {}, bool is_names_only = false);
  Result<catalog::UsagePage> get_usage(const std::string& path, const std::string& after_name,
                                       const CallOptions& options = {});
  // Errors: already_exists, parent_missing.
  Status make_directory(const std::string& path, const CallOptions& options = {});
  Status move_entry(const std::string& source, const std::string& destination, bool may_replace,
                    const CallOptions& options = {});
  Status delete_entry(const std::string& path, bool is_recursive, const CallOptions& options = {});
  // Each request of up to kMaxBulkPaths is atomic; a longer list takes several. A refused path fails alone.
  Result<DeleteOutcome> delete_files(std::span<const std::string> paths, const CallOptions& options = {});

  // Returns the request id. Takes one part of split_paths; the other calls split a longer list.
  Result<std::string> stage_files(std::span<const std::string> paths, std::optional<double> pin_lifetime_s = {},
                                  const CallOptions& options = {});
  // Every file of the request, unordered. STARTED is reported as `submitted`.
  Result<std::vector<catalog::StageFile>> poll_stage_request(const std::string& request_id,
                                                             const CallOptions& options = {});
  Status delete_stage_request(const std::string& request_id, const CallOptions& options = {});
  // With an empty `request_id`, drops all the caller's pins on the files and evicts them where P4 allows.
  Result<ReleaseOutcome> try_release_files(const std::string& request_id, std::span<const std::string> paths,
                                           const CallOptions& options = {});
  // The same, but returns the first failure of an existing path as an error.
  Status release_files(const std::string& request_id, std::span<const std::string> paths,
                       const CallOptions& options = {});
  // In the order of `paths`; empty for a path that is not a file.
  Result<std::vector<std::optional<catalog::Locality>>> get_localities(std::span<const std::string> paths,
                                                                       const CallOptions& options = {});
  // Those of `paths` that are directories.
  Result<std::vector<std::string>> select_directories(std::span<const std::string> paths,
                                                      const CallOptions& options = {});

  // The next three need the scope fta.admin.
  Result<catalog::ClusterStatus> get_status(const CallOptions& options = {});
  Result<AuditOutcome> run_audit(bool is_deep, const CallOptions& options = {});
  // For the operations of catalog/admin_operations.h.
  template <class Operation, class Response = typename Operation::Response>
  Result<Response> call_admin(const Operation& operation, const CallOptions& options = {}) {
    return call<Response>(std::string("/api/admin/") + Operation::kFunction, operation, options);
  }

  // Posts `request` as JSON to `target`, and converts the answer.
  template <class Response, class Request>
  Result<Response> call(const std::string& target, const Request& request, const CallOptions& options = {}) {
    return from_json<Response>(FTA_TRY(post_json(target, format_json(request), options)));
  }

 private:
  Result<json::value> post_json(const std::string& target, std::string body, const CallOptions& options);

  std::unique_ptr<Transport> transport_;
};

}  // namespace fta::client
