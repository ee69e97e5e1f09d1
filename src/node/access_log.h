// One line of JSON for each request of a client. docs/security.md lists the members.
#pragma once

#include <spdlog/sinks/sink.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>

#include "http/server.h"

namespace fta::node {

// A thread of its own writes the lines, so a slow or full disk never delays a request: lines are dropped instead, with
// an alarm. Thread-safe.
class AccessLog {
 public:
  // `path` and its rotated predecessors take at most `max_bytes` in all. Zero disables the log.
  AccessLog(std::filesystem::path path, int64_t max_bytes);

  void add_exchange(const http::Request& request, const http::ExchangeRecord& record);

  // Returns a message if lines have been dropped recently.
  std::optional<std::string> get_alarm();

 private:
  void write_queued_lines(const std::stop_token& stop);
  Status write_lines(const std::vector<std::string>& lines);
  void record_loss(std::string_view cause);  // Requires mutex_.

  const std::filesystem::path path_;
  const int64_t max_bytes_;
  std::unique_ptr<spdlog::sinks::sink> files_;  // Opened by the first write, and again after a failure.
  std::mutex mutex_;
  std::condition_variable_any line_queued_;
  std::vector<std::string> queued_lines_;
  size_t queued_bytes_ = 0;
  std::string loss_cause_;
  double alarm_end_s_ = 0;
  std::jthread writer_;
};

}  // namespace fta::node
