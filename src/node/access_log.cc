#include "node/access_log.h"

#include <fmt/chrono.h>
#include <spdlog/sinks/rotating_file_sink.h>

#include "common/clock.h"

namespace fta::node {
namespace {

constexpr int kFileCount = 10;
constexpr double kWriteIntervalS = 0.02;  // A process that is killed loses the lines of this interval.
constexpr size_t kMaxQueuedBytes = 16 << 20;
constexpr size_t kMaxTextBytes = 4096;  // The longest valid path.
constexpr double kAlarmDurationS = 300;

bool is_routine_traffic(const http::Request& request, const http::ExchangeRecord& record) {
  return request.path == "/healthz" || (request.path.starts_with("/api/internal/") && record.user.starts_with("node:"));
}

// The query and the headers are left out, because tokens and signatures travel there.
std::string format_line(const http::Request& request, const http::ExchangeRecord& record) {
  fmt::memory_buffer line;
  const auto output = fmt::appender(line);
  // A client can send any bytes here, and their percent-encoding is valid in a JSON string.
  const auto add_encoded_text = [&](std::string_view name, std::string_view text) {
    if (!text.empty()) fmt::format_to(output, R"(,"{}":"{}")", name, http::encode_path(text.substr(0, kMaxTextBytes)));
  };
  const auto time_ms = static_cast<int64_t>(1000 * get_unix_time_s());
  fmt::format_to(output, R"({{"time":"{:%FT%T}.{:03}Z","client":"{}","user":{})", fmt::gmtime(time_ms / 1000),
                 time_ms % 1000, record.client_address, json::serialize(json::string_view(record.user)));
  add_encoded_text("token_id", record.token_id);
  add_encoded_text("method", request.method);
  add_encoded_text("path", request.path);
  add_encoded_text("source", record.source);
  add_encoded_text("destination", record.destination);
  if (!record.paths.empty()) {
    fmt::format_to(output, R"(,"path_count":{},"paths":[)", record.path_count);
    for (size_t index = 0; index < record.paths.size() && line.size() < http::kMaxRecordedPathBytes; ++index) {
      fmt::format_to(output, R"({}"{}")", index == 0 ? "" : ",", http::encode_path(record.paths[index]));
    }
    line.push_back(']');
  }
  fmt::format_to(output, R"(,"status":{},"received_bytes":{},"sent_bytes":{})", record.status, record.received_bytes,
                 record.sent_bytes);
  if (record.copied_bytes) fmt::format_to(output, R"(,"copied_bytes":{})", *record.copied_bytes);
  if (record.error) add_encoded_text("error", get_name(*record.error));
  fmt::format_to(output, R"(,"duration_s":{:.4f}}})", record.duration_s);
  return fmt::to_string(line);
}

}  // namespace

AccessLog::AccessLog(std::filesystem::path path, int64_t max_bytes)
    : path_(std::move(path)),
      max_bytes_(max_bytes),
      writer_(run_periodically(kWriteIntervalS, std::bind_front(&AccessLog::write_queued_lines, this))) {}

void AccessLog::add_exchange(const http::Request& request, const http::ExchangeRecord& record) {
  if (max_bytes_ == 0 || is_routine_traffic(request, record)) return;
  std::string line = format_line(request, record);
  const std::lock_guard lock(mutex_);
  if (queued_bytes_ > kMaxQueuedBytes) return record_loss("its disk is too slow");
  queued_bytes_ += line.size();
  queued_lines_.push_back(std::move(line));
  if (queued_lines_.size() == 1) line_queued_.notify_one();
}

std::optional<std::string> AccessLog::get_alarm() {
  const std::lock_guard lock(mutex_);
  if (get_monotonic_s() >= alarm_end_s_) return std::nullopt;
  return "the access log has dropped lines: " + loss_cause_;
}

void AccessLog::write_queued_lines(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!line_queued_.wait(lock, stop, [&] { return !queued_lines_.empty(); })) return;
  const std::vector<std::string> lines = std::exchange(queued_lines_, {});
  queued_bytes_ = 0;
  lock.unlock();
  if (const Status status = write_lines(lines); !status) {
    lock.lock();
    record_loss(status.error().message);
  }
}

Status AccessLog::write_lines(const std::vector<std::string>& lines) try {
  if (!files_ || !std::filesystem::exists(path_)) {
    std::filesystem::create_directories(path_.parent_path());
    files_ = std::make_unique<spdlog::sinks::rotating_file_sink_st>(path_, max_bytes_ / kFileCount, kFileCount - 1);
    files_->set_pattern("%v");
    std::filesystem::permissions(path_.parent_path(), std::filesystem::perms::others_all,
                                 std::filesystem::perm_options::remove);
  }
  for (const std::string& line : lines) files_->log({"", spdlog::level::info, line});
  files_->flush();
  return {};
} catch (const std::exception& exception) {
  files_.reset();
  return make_error(ErrorCode::io_error, "{}", exception.what());
}

void AccessLog::record_loss(std::string_view cause) {
  loss_cause_ = cause;
  alarm_end_s_ = get_monotonic_s() + kAlarmDurationS;
}

}  // namespace fta::node
