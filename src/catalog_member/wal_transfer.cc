#include "catalog_member/wal_transfer.h"

#include <spdlog/spdlog.h>

#include "catalog_member/upstream.h"
#include "common/clock.h"
#include "common/file.h"
#include "common/random.h"

namespace fta::catalog_member {

namespace fs = std::filesystem;

namespace {

constexpr double kPollIntervalS = 0.1;
constexpr double kPolledResponseTimeoutS = 5;

Result<std::vector<std::string>> list_wal_files_after(const fs::path& wal_directory, const WalPosition& position) {
  const WalPosition end = FTA_TRY(find_wal_end(wal_directory));
  const std::string history_text = read_file(wal_directory / TimelineHistory::format_name(end.timeline)).value_or("");
  const UpstreamHistory history{end.timeline, parse_timeline_history(history_text)};
  if (end <= position || !history.contains_position(position)) {
    return make_error(ErrorCode::unavailable, "its WAL does not continue at timeline {}, LSN {:X}", position.timeline,
                      position.lsn);
  }
  std::vector<std::string> names;
  for (int64_t timeline = position.timeline + 1; timeline <= end.timeline; ++timeline)
    names.push_back(TimelineHistory::format_name(timeline));
  const TimelineHistory timelines(end.timeline, history_text);
  for (int64_t index = position.lsn / kSegmentBytes; index <= get_last_segment_index(end.lsn); ++index) {
    names.push_back(timelines.get_segment(index).format_name());
  }
  return names;
}

}  // namespace

WalTransfer::WalTransfer(const Members& members, ElectionRunner& runner, fs::path wal_directory)
    : members_(members),
      runner_(runner),
      wal_directory_(std::move(wal_directory)),
      poll_thread_(run_periodically(kPollIntervalS, [this](const auto&) { poll_members(); })) {}

Result<std::string> WalTransfer::handle_request(const std::string& path, std::string body) {
  if (path == "/wal-files") {
    return format_json(FTA_TRY(list_wal_files_after(wal_directory_, FTA_TRY(parse_json<WalPosition>(body)))));
  }
  if (path == "/wal-file") return read_file(wal_directory_ / fs::path(body).filename());
  const std::lock_guard lock(mutex_);
  if (path == "/wal-request") return format_json(polled_request_);
  if (path != polled_request_.response_path) return make_error(ErrorCode::not_found, "unknown path");
  polled_response_ = std::move(body);
  polled_request_ = {};
  response_received_.notify_all();
  return "";
}

Result<std::string> WalTransfer::call_member(const NodeConfig& node, const std::string& path,
                                             const std::string& body) const {
  http::ClientRequest request = members_.make_request(node, path);
  request.body = body;
  http::Response response = FTA_TRY(members_.get_client().send(request));
  if (response.is_success()) return std::move(response.body);
  return make_error(ErrorCode::precondition_failed, "{} has refused {}: {}", node.name, path, response.body);
}

Result<std::string> WalTransfer::wait_for_polled_response(const NodeConfig& source, const std::string& path,
                                                          const std::string& body) {
  std::unique_lock lock(mutex_);
  polled_request_ = {source.name, path, body, "/wal-response/" + generate_random_id()};
  response_received_.wait_for(lock, Seconds(kPolledResponseTimeoutS), [&] { return polled_response_.has_value(); });
  polled_request_ = {};
  if (auto response = std::exchange(polled_response_, std::nullopt)) return std::move(*response);
  return make_error(ErrorCode::unavailable, "{} accepts no connection, and has not answered {} within {} s",
                    source.name, path, kPolledResponseTimeoutS);
}

// Polls the members that could need this one's WAL, and cannot stream it.
void WalTransfer::poll_members() {
  const ElectionStatus own = runner_.update_election(std::mem_fn(&Election::get_status));
  const auto peers = runner_.update_election(std::mem_fn(&Election::list_live_peers));
  if (own.role == ElectionRole::primary || std::ranges::count(peers, ElectionRole::primary, &ElectionStatus::role) > 0)
    return;
  for (const ElectionStatus& peer : peers) {
    const NodeConfig* node = members_.find_node(peer.name);
    const bool can_stream = own.is_running && std::ranges::count(peer.unreachable_names, own.name) == 0;
    if (node == nullptr || can_stream || peer.position >= own.position) continue;
    if (const Status status = answer_polled_request(*node, own.name); !status) {
      spdlog::debug("no WAL was sent to {}: {}", peer.name, status.error().message);
    }
  }
}

Status WalTransfer::answer_polled_request(const NodeConfig& node, const std::string& own_name) {
  const PolledRequest request = FTA_TRY(members_.call<PolledRequest>(node, "/wal-request"));
  if (request.source_name != own_name) return {};
  FTA_TRY(call_member(node, request.response_path, FTA_TRY(handle_request(request.path, request.body))));
  return {};
}

Status WalTransfer::fetch_wal_files(const NodeConfig& source, const WalPosition& position) {
  bool is_reachable = true;
  const auto call_source = [&](const std::string& path, const std::string& body) {
    if (is_reachable) {
      Result<std::string> response = call_member(source, path, body);
      if (response || response.error().code == ErrorCode::precondition_failed) return response;
      is_reachable = false;
    }
    return wait_for_polled_response(source, path, body);
  };
  const std::string own_name = format_segment_name(position.timeline, position.lsn);
  const std::string names = FTA_TRY(call_source("/wal-files", format_json(position)));
  for (const std::string& name : FTA_TRY(parse_json<std::vector<std::string>>(names))) {
    std::string content = FTA_TRY(call_source("/wal-file", name));
    if (!name.ends_with(".history") && content.size() != kSegmentBytes)
      return make_error(ErrorCode::unavailable, "{} lacks the WAL file {}", source.name, name);
    // The source's disk may be damaged.
    if (const size_t length = position.lsn % kSegmentBytes; length > 0 && name.ends_with(own_name.substr(8))) {
      content.replace(0, length, FTA_TRY(read_file(wal_directory_ / own_name)), 0, length);
    }
    FTA_TRY(replace_file(wal_directory_ / name, content));
  }
  return {};
}

}  // namespace fta::catalog_member
