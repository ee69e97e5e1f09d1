#include "catalog_server/backend_pool.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "common/clock.h"

namespace fta::catalog_server {
namespace {

constexpr double kConnectTimeoutS = 10;
constexpr double kIdleCheckIntervalS = 2;
// A backend needs under 50 MB for its plans. The heap of a large request stays with it, because those fragment it.
constexpr int64_t kMaxBackendPrivateBytes = 128 << 20;

// Loads PL/pgSQL and the descriptions of all tables and indexes. A standby cannot plan the statements that write.
constexpr const char* kWarmUpSql = R"(
DO $$
DECLARE table_name regclass;
BEGIN
  FOR table_name IN SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'r'
                    AND has_table_privilege(oid, 'SELECT') LOOP
    SET LOCAL lock_timeout = '10ms';
    EXECUTE format('SELECT FROM %s LIMIT 0', table_name);
    COMMIT;
  END LOOP;
END $$)";

// Returns the resident memory that the process does not share, or zero if it is unknown.
int64_t read_private_bytes(int pid) {
  std::ifstream statm(fmt::format("/proc/{}/statm", pid));
  int64_t total_pages = 0;
  int64_t resident_pages = 0;
  int64_t shared_pages = 0;
  if (!(statm >> total_pages >> resident_pages >> shared_pages)) return 0;
  return (resident_pages - shared_pages) * ::sysconf(_SC_PAGESIZE);
}

}  // namespace

BackendPool::BackendPool(std::map<std::string, std::string> parameters, int backend_count)
    : parameters_(std::move(parameters)), backends_(backend_count) {
  for (Backend& backend : backends_) {
    const double delay_s = kIdleCheckIntervalS * static_cast<double>(threads_.size()) / backend_count;
    threads_.emplace_back([this, &backend, delay_s] { run_backend(backend, delay_s); });
  }
}

BackendPool::~BackendPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  for (Backend& backend : backends_) backend.changed.notify_one();
}

void BackendPool::start_job(const std::string& affinity, Job job) {
  std::unique_lock lock(mutex_);
  Backend& backend = *std::ranges::max_element(backends_, {}, [&](const Backend& candidate) {
    const auto entry = candidate.job_numbers.find(affinity);
    return std::tuple(!candidate.job, entry == candidate.job_numbers.end() ? 0 : entry->second,
                      -std::ssize(candidate.job_numbers));
  });
  if (backend.job) return waiting_jobs_.push_back(std::move(job));
  backend.job = std::move(job);
  backend.job_numbers[affinity] = ++job_count_;
  lock.unlock();
  backend.changed.notify_one();
}

void BackendPool::run_backend(Backend& backend, double first_check_delay_s) {
  for (double delay_s = first_check_delay_s; !is_stopping_; delay_s = kIdleCheckIntervalS) {
    std::unique_lock lock(mutex_);
    const bool has_job = backend.changed.wait_for(lock, Seconds(delay_s), [&] { return backend.job || is_stopping_; });
    if (is_stopping_) return;
    lock.unlock();
    close_oversized_backend(backend);
    if (!has_job) {
      if (is_warm_up_enabled_ && get_monotonic_s() >= warm_up_at_s_) warm_backend(backend);
      continue;
    }
    const std::function<void()> continuation = backend.job(get_connection(backend));
    lock.lock();
    const Job finished_job = std::exchange(backend.job, nullptr);
    if (!waiting_jobs_.empty()) {
      backend.job = std::move(waiting_jobs_.front());
      waiting_jobs_.pop_front();
    }
    lock.unlock();
    continuation();
  }
}

Result<catalog::Connection*> BackendPool::get_connection(Backend& backend) {
  if (!backend.connection || !backend.connection->is_reusable()) {
    backend.connection.reset();
    backend.is_warm = false;
    const catalog::AbandonCheck is_overdue = catalog::make_deadline_check(kConnectTimeoutS);
    backend.connection = FTA_TRY(catalog::Connection::open(parameters_, [&] { return is_stopping_ || is_overdue(); }));
  }
  return backend.connection.get();
}

void BackendPool::close_oversized_backend(Backend& backend) {
  if (!backend.connection || get_monotonic_s() < backend.memory_check_at_s) return;
  backend.memory_check_at_s = get_monotonic_s() + kIdleCheckIntervalS;
  if (read_private_bytes(backend.connection->get_backend_pid()) > kMaxBackendPrivateBytes) backend.connection.reset();
}

void BackendPool::warm_backend(Backend& backend) {
  if (!get_connection(backend)) return;
  const catalog::AbandonCheck is_overdue = catalog::make_deadline_check(kConnectTimeoutS);
  const auto should_abandon = [&] { return is_stopping_ || is_overdue(); };
  const auto execute_sql = [&](const char* sql) { return backend.connection->execute_sql(sql, {}, should_abandon); };
  if (backend.is_warm) {
    std::ignore = execute_sql("");  // Finds a connection that PostgreSQL has closed.
  } else {
    backend.is_warm = execute_sql("SELECT to_regclass('public.files') IS NOT NULL") == "t" && execute_sql(kWarmUpSql);
  }
}

}  // namespace fta::catalog_server
