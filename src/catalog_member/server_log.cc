#include "catalog_member/server_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <ext/stdio_filebuf.h>
#include <iostream>
#include <set>

#include "page_guard/page_table.h"

namespace fta::catalog_member {
namespace {

constexpr size_t kMaxWalReadErrorCount = 8;
constexpr size_t kMaxLastingPositionCount = 2;  // Streams can fail in turn, in different files.

std::string strip_line_prefix(const std::string& line) { return line.substr(line.find("] ") + 2); }

}  // namespace

void WalReadErrors::record_error(std::string message) {
  const std::lock_guard lock(mutex_);
  latest_messages_.push_back(std::move(message));
  if (latest_messages_.size() > kMaxWalReadErrorCount) latest_messages_.pop_front();
}

bool WalReadErrors::has_lasting_error() const {
  const std::lock_guard lock(mutex_);
  return latest_messages_.size() == kMaxWalReadErrorCount &&
         std::set(latest_messages_.begin(), latest_messages_.end()).size() <= kMaxLastingPositionCount;
}

void WalReadErrors::clear() {
  const std::lock_guard lock(mutex_);
  latest_messages_.clear();
}

LogFinding classify_log_line(std::string_view line) {
  if (line.starts_with(page_guard::kDamageLinePrefix)) return LogFinding::damage;
  constexpr std::string_view kSeverityEnd = ":  ";
  const size_t offset = line.find(kSeverityEnd);
  const std::string_view message = offset == line.npos ? "" : line.substr(offset + kSeverityEnd.size());
  if (line.starts_with("00000 ") && message.starts_with("waiting for WAL to become available"))
    return LogFinding::wal_wait;
  // The SQLSTATEs are data_corrupted, index_corrupted, io_error and undefined_file.
  const bool is_corrupt = line.starts_with("XX001 ");
  const bool is_io_error = line.starts_with("58030 ");
  if (!is_corrupt && !is_io_error && !line.starts_with("XX002 ") && !line.starts_with("58P01 ")) {
    return LogFinding::none;
  }
  if (message.starts_with("could not read from log segment") ||
      (is_io_error && (message.starts_with("could not open file \"pg_wal/") ||
                       message.starts_with("could not read file \"pg_wal/")))) {
    return LogFinding::wal_read_error;
  }
  const bool has_wrong_checksum =
      message.starts_with("invalid page in block") || message.starts_with("checksum verification failure");
  const bool is_damage =
      (is_corrupt && has_wrong_checksum) || (is_io_error && message.starts_with("could not read block"));
  return is_damage ? LogFinding::damage : LogFinding::suspicion;
}

Result<std::unique_ptr<ServerLog>> ServerLog::start(Verifier& verifier) {
  int descriptors[2];
  if (::pipe2(descriptors, O_CLOEXEC) != 0) return make_system_error("pipe", "for PostgreSQL's log");
  std::unique_ptr<ServerLog> log(new ServerLog);
  log->write_descriptor_ = descriptors[1];
  log->reader_ = std::jthread([&verifier, &self = *log, read_descriptor = descriptors[0]] {
    __gnu_cxx::stdio_filebuf<char> buffer(read_descriptor, std::ios::in);
    std::istream stream(&buffer);
    for (std::string line; std::getline(stream, line);) {
      std::cerr << line + '\n';
      const LogFinding finding = classify_log_line(line);
      if (finding == LogFinding::damage) verifier.record_damage(strip_line_prefix(line));
      if (finding == LogFinding::suspicion || finding == LogFinding::wal_read_error) verifier.request_pass();
      if (finding == LogFinding::wal_read_error) self.wal_read_errors_.record_error(strip_line_prefix(line));
      if (finding == LogFinding::wal_wait) ++self.wal_wait_count_;
    }
  });
  return log;
}

ServerLog::~ServerLog() { ::close(write_descriptor_); }

}  // namespace fta::catalog_member
