// The progress and the failures of a command that handles many files.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "common/result.h"

namespace fta::cli {

// Prefixes the message with `subject`, unless it names it.
Error add_subject(std::string_view subject, Error error);

// Thread-safe. Draws a progress bar on standard error while it exists, if that is a terminal.
class Progress {
 public:
  // `noun` names the items in the outcome.
  Progress(int64_t total_file_count, int64_t total_bytes, const char* noun = "file");
  ~Progress() { erase_bar(); }

  // `byte_count` is negative when a transfer restarts.
  void add_bytes(int64_t byte_count) { completed_bytes_ += byte_count; }
  void add_files(int64_t file_count = 1) { completed_file_count_ += file_count; }

  // Prints `message` on standard error, unless it equals the previous one.
  void print_notice(const std::string& message);

  // Records that `subject` failed, and prints why. The command continues with the other files.
  void add_failure(std::string_view subject, const Error& error);

  // Removes the bar. If a file failed, returns an error that is retryable only if all failures were.
  Status report_outcome();

  double get_elapsed_s() const;

 private:
  void draw_bar();
  void erase_bar();

  const int64_t total_file_count_;
  const int64_t total_bytes_;
  const char* const noun_;
  const double started_at_s_;
  const bool is_terminal_;
  std::atomic<int64_t> completed_bytes_ = 0;
  std::atomic<int64_t> completed_file_count_ = 0;
  std::mutex mutex_;
  std::string last_notice_;
  int64_t failure_count_ = 0;
  std::optional<Error> worst_error_;
  std::jthread drawing_thread_;
};

}  // namespace fta::cli
