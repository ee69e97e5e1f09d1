// Forwards PostgreSQL's log to standard error, and finds the reports of damage and of missing WAL in it.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "catalog_member/verifier.h"

namespace fta::catalog_member {

// The value of log_line_prefix. PostgreSQL indents the further lines of a message, so user text cannot imitate it.
inline constexpr const char* kLogLinePrefix = "%e %m [%p] ";

enum class LogFinding {
  none,
  suspicion,       // A corruption or I/O error, which a concurrent change of the schema can cause too.
  damage,          // A report of the page guard, a wrong checksum, or a page that the disk cannot read.
  wal_wait,        // Replay has reached the end of the WAL that it can get.
  wal_read_error,  // The disk cannot read a WAL segment or a timeline history.
};

LogFinding classify_log_line(std::string_view line);

// Tells a lasting error, which every retry meets at the same position, from sporadic ones, which a retry passes.
// There is no time window, because a failing read can be slow. Thread-safe.
class WalReadErrors {
 public:
  // `message` names the file and the offset.
  void record_error(std::string message);
  bool has_lasting_error() const;
  void clear();

 private:
  mutable std::mutex mutex_;
  std::deque<std::string> latest_messages_;
};

class ServerLog {
 public:
  // `verifier` must outlive the result.
  static Result<std::unique_ptr<ServerLog>> start(Verifier& verifier);
  // Precondition: the processes that inherited the descriptor have exited.
  ~ServerLog();

  // To become the server's standard error.
  int get_descriptor() const { return write_descriptor_; }
  // The number of LogFinding::wal_wait so far.
  int64_t get_wal_wait_count() const { return wal_wait_count_; }
  WalReadErrors& get_wal_read_errors() { return wal_read_errors_; }

 private:
  ServerLog() = default;

  int write_descriptor_ = -1;
  std::atomic<int64_t> wal_wait_count_ = 0;
  WalReadErrors wal_read_errors_;
  std::jthread reader_;
};

}  // namespace fta::catalog_member
