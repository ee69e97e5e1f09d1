#include "cli/progress.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "cli/format.h"
#include "common/clock.h"
#include "common/standard_streams.h"

namespace fta::cli {
namespace {

constexpr double kDrawIntervalS = 0.2;
constexpr int kBarWidth = 20;
constexpr const char* kEraseLine = "\r\033[K";

size_t get_terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

Error add_subject(std::string_view subject, Error error) {
  if (error.message.find(subject) == std::string::npos) error.message = fmt::format("{}: {}", subject, error.message);
  return error;
}

Progress::Progress(int64_t total_file_count, int64_t total_bytes, const char* noun)
    : total_file_count_(total_file_count),
      total_bytes_(total_bytes),
      noun_(noun),
      started_at_s_(get_monotonic_s()),
      is_terminal_(isatty(STDERR_FILENO) != 0) {
  if (is_terminal_) drawing_thread_ = run_periodically(kDrawIntervalS, [this](const std::stop_token&) { draw_bar(); });
}

void Progress::print_notice(const std::string& message) {
  const std::lock_guard lock(mutex_);
  if (message == std::exchange(last_notice_, message)) return;
  print_diagnostic(fmt::format("{}fta: {}\n", is_terminal_ ? kEraseLine : "", escape_for_terminal(message)));
}

void Progress::add_failure(std::string_view subject, const Error& error) {
  print_notice(add_subject(subject, error).message);
  const std::lock_guard lock(mutex_);
  ++failure_count_;
  if (!worst_error_ || worst_error_->is_retryable()) worst_error_ = error;
}

Status Progress::report_outcome() {
  erase_bar();
  if (!worst_error_) return {};
  return make_error(worst_error_->code, "{} of {} failed", failure_count_, format_count(total_file_count_, noun_));
}

double Progress::get_elapsed_s() const { return get_monotonic_s() - started_at_s_; }

void Progress::draw_bar() {
  const double byte_count = completed_bytes_;
  const double fraction = std::clamp(
      total_bytes_ > 0 ? byte_count / total_bytes_ : completed_file_count_ / std::max<double>(total_file_count_, 1), 0.,
      1.);
  std::string line = fmt::format("[{:<{}}] {:3.0f}%  {}/{} files", std::string(fraction * kBarWidth, '#'), kBarWidth,
                                 fraction * 100, completed_file_count_.load(), total_file_count_);
  if (byte_count > 0) {
    line += fmt::format("  {}  {}/s  {} left", format_bytes(byte_count), format_bytes(byte_count / get_elapsed_s()),
                        format_duration(get_elapsed_s() * (1 - fraction) / fraction));
  }
  const std::lock_guard lock(mutex_);
  print_diagnostic(fmt::format("{}{}", kEraseLine, line.substr(0, get_terminal_width() - 1)));
}

void Progress::erase_bar() {
  if (!drawing_thread_.joinable()) return;
  drawing_thread_ = {};
  std::fputs(kEraseLine, stderr);
}

}  // namespace fta::cli
