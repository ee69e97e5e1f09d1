// The server's connections to its own member's PostgreSQL, each with a thread.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "catalog/connection.h"

namespace fta::catalog_server {

// Thread-safe. It keeps every connection open and its caches loaded, on a standby too, so that a promotion starts no
// backend.
class BackendPool {
 public:
  // Uses one backend. The continuation that it returns runs on the same thread, once the backend counts as free, and
  // must not block.
  using Job = std::function<std::function<void()>(Result<catalog::Connection*>)>;

  BackendPool(std::map<std::string, std::string> parameters, int backend_count);
  // No job may be waiting for its connection any longer.
  ~BackendPool();

  // Prefers the free backend that has run `affinity` most recently, because each backend plans its own statements.
  void start_job(const std::string& affinity, Job job);

  // While it is false, backends are connected only for a job.
  void set_warm_up_enabled(bool is_enabled) { is_warm_up_enabled_ = is_enabled; }
  void postpone_warm_up(double time_s) { warm_up_at_s_ = time_s; }

 private:
  struct Backend {
    std::unique_ptr<catalog::Connection> connection;  // For its thread only, as are the next two.
    bool is_warm = false;
    double memory_check_at_s = 0;
    Job job;                                     // Set while it is busy.
    std::map<std::string, int64_t> job_numbers;  // Of the last job of each affinity.
    std::condition_variable changed;
  };

  void run_backend(Backend& backend, double first_check_delay_s);
  Result<catalog::Connection*> get_connection(Backend& backend);
  static void close_oversized_backend(Backend& backend);
  void warm_backend(Backend& backend);

  const std::map<std::string, std::string> parameters_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_warm_up_enabled_ = false;
  std::atomic<double> warm_up_at_s_ = 0;  // Monotonic.
  std::mutex mutex_;
  std::deque<Backend> backends_;
  std::deque<Job> waiting_jobs_;  // Only while the jobs of an ended term still hold backends.
  int64_t job_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace fta::catalog_server
