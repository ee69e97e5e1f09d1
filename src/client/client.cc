#include "client/client.h"

#include <boost/algorithm/string.hpp>
#include <unordered_map>

#include "client/transport.h"
#include "common/config.h"
#include "common/file.h"
#include "common/parallel.h"

namespace fta::client {
namespace {

constexpr size_t kMaxBulkBytes = 16 << 20;  // Of the paths in one request; with escapes, within the server's limit.
constexpr const char* kArchiveInfoTarget = "/api/v1/archiveinfo";
constexpr size_t kMaxParallelPageCount = 8;
constexpr int kPageOverlapCount = 16;  // Tolerates that many concurrent deletes between two pages of a listing.

struct ClusterFile {
  std::vector<std::string> endpoints;
  std::string admin_token;
  std::string tls_ca_file;
  FTA_FIELDS(ClusterFile, endpoints, admin_token, tls_ca_file)
};

// The Tape REST API's names.
struct StageReceipt {
  std::string requestId;
  FTA_FIELDS(StageReceipt, requestId)
};

struct FileReport {
  std::string path;
  std::string state;
  std::string locality;
  std::optional<double> finishedAt;
  std::string error;
  FTA_FIELDS(FileReport, path, state, locality, finishedAt, error)
};

struct StageReport {
  std::vector<FileReport> files;
  FTA_FIELDS(StageReport, files)
};

// The server percent-decodes the paths in the JSON of /api/v1, and echoes them as received. With its first slash
// encoded too, a path has no literal reading.
std::string escape_path(const std::string& path) {
  if (path.find('%') == std::string::npos) return path;
  return boost::replace_first_copy(boost::replace_all_copy(path, "%", "%25"), "/", "%2F");
}

std::string unescape_path(const std::string& path) { return http::decode_percent(path).value_or(path); }

json::value make_path_list(std::span<const std::string> paths) {
  json::array escaped_paths;
  for (const std::string& path : paths) escaped_paths.emplace_back(escape_path(path));
  return json::object{{"paths", std::move(escaped_paths)}};
}

// Adds the failures of a request for `paths` to `failures`. The server refuses a request if each of its paths fails,
// which must not keep the next request of a long list from being sent.
template <class Outcome>
Result<Outcome> collect_failures(Result<Outcome> outcome, std::span<const std::string> paths,
                                 std::vector<PathFailure>& failures) {
  if (outcome) {
    for (const auto& [path, code, message] : outcome->failed) failures.push_back({unescape_path(path), code, message});
    return outcome;
  }
  const Error& error = outcome.error();
  if (error.code != ErrorCode::permission_denied && error.code != ErrorCode::protected_directory) return outcome;
  for (const std::string& path : paths) {
    failures.push_back(
        {path, error.code, &path == paths.data() ? error.message : "the server refused each path of its request"});
  }
  return Outcome{};
}

template <class T>
Result<T> parse_upper_case_enum(const std::string& name) {
  return from_json<T>(json::value(boost::to_lower_copy(name)));
}

}  // namespace

Result<ClientOptions> load_client_options(const std::filesystem::path& directory) {
  const auto path = directory / "cluster.json";
  ClusterFile file = FTA_TRY(parse_json<ClusterFile>(FTA_TRY(read_file(path))));
  if (file.endpoints.empty()) return make_error(ErrorCode::invalid_argument, "{} lists no endpoint", path.string());
  return ClientOptions{.endpoints = std::move(file.endpoints), .token = file.admin_token, .ca_file = file.tls_ca_file};
}

std::vector<std::span<const std::string>> split_paths(std::span<const std::string> paths) {
  std::vector<std::span<const std::string>> parts;
  while (!paths.empty()) {
    size_t count = 0;
    for (size_t byte_count = 0; count < std::min(paths.size(), kMaxBulkPaths) && byte_count < kMaxBulkBytes; ++count) {
      byte_count += paths[count].size();
    }
    parts.push_back(paths.first(count));
    paths = paths.subspan(count);
  }
  return parts;
}

Client::Client(ClientOptions options) : transport_(std::make_unique<Transport>(std::move(options))) {}
Client::~Client() = default;

Result<json::value> Client::post_json(const std::string& target, std::string body, const CallOptions& options) {
  const bool is_quick = target == kStatTarget || target == kListTarget;
  http::ClientRequest request{"POST", target, {{"Content-Type", "application/json"}}, std::move(body)};
  if (target == kAuditTarget) request.io_timeout_s = kAuditTimeoutS;
  if (target == kRepairNamesTarget) request.io_timeout_s = kRepairNamesTimeoutS;
  const CallKind kind = is_quick ? CallKind::quick : CallKind::long_mutation;
  const http::Response response = FTA_TRY(transport_->send(std::move(request), kind, options));
  return response.body.empty() ? json::value() : parse_json(response.body);
}

Result<catalog::Entry> Client::get_entry(const std::string& path, const CallOptions& options) {
  return call<catalog::Entry>(kStatTarget, catalog::LookUpEntry{.path = path, .include_details = true}, options);
}

Result<catalog::Entry> Client::get_staged_entry(const std::string& path, const std::string& request_id) {
  return call<catalog::Entry>(
      kStatTarget, catalog::LookUpEntry{.path = path, .include_details = true, .stage_request_id = request_id});
}

Status Client::list_directory(const std::string& path, const std::function<Status(const catalog::Entry&)>& visit,
                              const CallOptions& options, bool is_names_only) {
  const catalog::ListDirectory first_request{.path = path, .is_names_only = is_names_only};
  std::string last_name;
  for (size_t page_count = 1;; page_count = std::min(2 * page_count, kMaxParallelPageCount)) {
    std::vector<std::vector<catalog::Entry>> pages(page_count);
    FTA_TRY(run_in_parallel(page_count, static_cast<int>(page_count), [&](size_t index) -> Status {
      catalog::ListDirectory request = first_request;
      request.after_name = last_name;
      request.skip_count = index * (request.limit - kPageOverlapCount);
      pages[index] = FTA_TRY(call<std::vector<catalog::Entry>>(kListTarget, request, options));
      return {};
    }));
    for (const auto& page : pages) {
      // Each page has its own snapshot. One that does not overlap its predecessor may have skipped entries.
      if (&page != &pages.front() && (page.empty() || page.front().name > last_name)) break;
      for (const catalog::Entry& entry : page) {
        if (entry.name <= last_name) continue;
        FTA_TRY(visit(entry));
        last_name = entry.name;
      }
      if (std::ssize(page) < first_request.limit) return {};
    }
  }
}

Result<catalog::UsagePage> Client::get_usage(const std::string& path, const std::string& after_name,
                                             const CallOptions& options) {
  return call<catalog::UsagePage>(kUsageTarget, catalog::GetDirectoryUsage{path, after_name}, options);
}

Status Client::make_directory(const std::string& path, const CallOptions& options) {
  FTA_TRY(transport_->send({"MKCOL", http::encode_path(path)}, CallKind::mutation, options));
  return {};
}

Status Client::move_entry(const std::string& source, const std::string& destination, bool may_replace,
                          const CallOptions& options) {
  const http::Headers headers{{"Destination", http::encode_path(destination)}, {"Overwrite", may_replace ? "T" : "F"}};
  const auto response = transport_->send({"MOVE", http::encode_path(source), headers}, CallKind::mutation, options);
  if (response) return {};
  if (response.error().code != ErrorCode::precondition_failed) return tl::unexpected(response.error());
  return make_error(ErrorCode::already_exists, "{} already exists", destination);
}

Status Client::delete_entry(const std::string& path, bool is_recursive, const CallOptions& options) {
  http::ClientRequest request{"DELETE", http::encode_path(path)};
  if (is_recursive) request.headers.set("Depth", "infinity");
  FTA_TRY(transport_->send(request, CallKind::mutation, options));
  return {};
}

Result<DeleteOutcome> Client::delete_files(std::span<const std::string> paths, const CallOptions& options) {
  DeleteOutcome total;
  for (const auto part : split_paths(paths)) {
    const auto outcome = FTA_TRY(
        collect_failures(call<DeleteOutcome>("/api/v1/delete", make_path_list(part), options), part, total.failed));
    total.deleted_count += outcome.deleted_count;
    for (const std::string& path : outcome.not_found) total.not_found.push_back(unescape_path(path));
  }
  return total;
}

Result<std::string> Client::stage_files(std::span<const std::string> paths, std::optional<double> pin_lifetime_s,
                                        const CallOptions& options) {
  json::array files;
  for (const std::string& path : paths) {
    json::object file{{"path", escape_path(path)}};
    if (pin_lifetime_s) file["diskLifetime"] = fmt::format("PT{:.0f}S", std::ceil(*pin_lifetime_s));
    files.push_back(std::move(file));
  }
  const json::value request = json::object{{"files", std::move(files)}};
  return FTA_TRY(call<StageReceipt>("/api/v1/stage", request, options)).requestId;
}

Result<std::vector<catalog::StageFile>> Client::poll_stage_request(const std::string& request_id,
                                                                   const CallOptions& options) {
  const http::ClientRequest request{.url = "/api/v1/stage/" + http::encode_component(request_id)};
  const auto report =
      FTA_TRY(parse_json<StageReport>(FTA_TRY(transport_->send(request, CallKind::quick, options)).body));
  std::vector<catalog::StageFile> files;
  for (const FileReport& file : report.files) {
    const auto state = file.state == "STARTED" ? catalog::StageState::submitted
                                               : FTA_TRY(parse_upper_case_enum<catalog::StageState>(file.state));
    files.push_back({unescape_path(file.path), state, file.finishedAt, file.error});
  }
  return files;
}

Status Client::delete_stage_request(const std::string& request_id, const CallOptions& options) {
  const http::ClientRequest request{"DELETE", "/api/v1/stage/" + http::encode_component(request_id)};
  FTA_TRY(transport_->send(request, CallKind::long_mutation, options));
  return {};
}

Result<ReleaseOutcome> Client::try_release_files(const std::string& request_id, std::span<const std::string> paths,
                                                 const CallOptions& options) {
  const std::string target = "/api/v1/release/" + (request_id.empty() ? "none" : http::encode_component(request_id));
  ReleaseOutcome total;
  for (const auto part : split_paths(paths)) {
    FTA_TRY(collect_failures(call<ReleaseOutcome>(target, make_path_list(part), options), part, total.failed));
  }
  return total;
}

Status Client::release_files(const std::string& request_id, std::span<const std::string> paths,
                             const CallOptions& options) {
  ReleaseOutcome outcome = FTA_TRY(try_release_files(request_id, paths, options));
  std::erase_if(outcome.failed, [](const PathFailure& failure) { return failure.code == ErrorCode::not_found; });
  if (outcome.failed.empty()) return {};
  return make_error(outcome.failed.front().code, "{}", outcome.failed.front().error);
}

Result<std::vector<std::optional<catalog::Locality>>> Client::get_localities(std::span<const std::string> paths,
                                                                             const CallOptions& options) {
  std::vector<std::optional<catalog::Locality>> localities;
  for (const auto part : split_paths(paths)) {
    const auto reports = FTA_TRY(call<std::vector<FileReport>>(kArchiveInfoTarget, make_path_list(part), options));
    std::unordered_map<std::string, std::optional<catalog::Locality>> by_path;
    for (const FileReport& report : reports) {
      if (report.locality.empty()) continue;
      by_path[unescape_path(report.path)] = FTA_TRY(parse_upper_case_enum<catalog::Locality>(report.locality));
    }
    for (const std::string& path : part) localities.push_back(by_path[path]);
  }
  return localities;
}

Result<std::vector<std::string>> Client::select_directories(std::span<const std::string> paths,
                                                            const CallOptions& options) {
  std::vector<std::string> directories;
  for (const auto part : split_paths(paths)) {
    const auto reports = FTA_TRY(call<std::vector<FileReport>>(kArchiveInfoTarget, make_path_list(part), options));
    for (const FileReport& report : reports) {
      if (report.error == kDirectoryLocalityError) directories.push_back(unescape_path(report.path));
    }
  }
  return directories;
}

Result<catalog::ClusterStatus> Client::get_status(const CallOptions& options) {
  return http::parse_json_response<catalog::ClusterStatus>(
      FTA_TRY(transport_->send({.url = kStatusTarget}, CallKind::quick, options)));
}

Result<AuditOutcome> Client::run_audit(bool is_deep, const CallOptions& options) {
  return call<AuditOutcome>(kAuditTarget, json::value(json::object{{"is_deep", is_deep}}), options);
}

}  // namespace fta::client
