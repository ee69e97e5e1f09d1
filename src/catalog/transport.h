// Carries transactions to the catalog's primary over a pool of connections.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "catalog/catalog.h"
#include "catalog/connection.h"
#include "catalog/search_limiter.h"

namespace fta::catalog {

// Returns the error that a SQL function returned with make_error(), or else the response.
Result<json::value> unwrap_response(json::value response);

// Thread-safe.
class Transport {
 public:
  Transport(const ClusterConfig& config, CatalogOptions options);

  // Runs `function` on each element of the JSON array `requests` in one replicated transaction, and returns the
  // responses. Repeats it after a transient error until the monotonic time `deadline_s`. Fails at once with
  // `corrupt` if it reads a damaged page. As after `unavailable`, an earlier attempt can have committed.
  Result<json::array> execute_with_retries(const std::string& function, Lane lane, const std::string& requests,
                                           double deadline_s);

  Status execute_utility_statement(const std::string& sql, const std::stop_token& stop);

  CatalogPosition get_position() const;
  void advance_position(const CatalogPosition& position);
  void shut_down();
  bool is_shut_down() const { return is_shut_down_; }

 private:
  struct PooledConnection {
    std::unique_ptr<Connection> connection;
    size_t member_index = 0;
    // Each backend plans every statement that it runs. Those of the control and unreplicated lanes run only
    // their own few.
    Lane group = Lane::single;
  };

  Result<json::array> attempt_batch(const std::string& function, Lane lane, const std::string& requests,
                                    double deadline_s) noexcept;
  Result<json::array> execute_batch(Connection& connection, const std::string& function, const std::string& requests,
                                    bool is_replicated, const AbandonCheck& should_abandon);
  Result<PooledConnection> acquire_connection(Lane lane, double deadline_s);
  void release_connection(Lane lane, PooledConnection pooled);
  Result<PooledConnection> open_connection(double deadline_s);
  Status check_member(Connection& connection, double deadline_s, size_t member_index);
  void set_primary(size_t member_index);

  const ClusterConfig config_;
  const CatalogOptions options_;
  // A member that does not answer a connection attempt or a control call in this time is passed over. Other calls wait
  // for as long as their member is the last known primary. It is as long as the lease allows, because passing over
  // a primary that is only busy replaces all connections, which adds to its load.
  const double probe_timeout_s_;
  std::vector<std::map<std::string, std::string>> members_;  // Connection parameters.
  std::atomic<bool> is_shut_down_ = false;
  std::atomic<bool> is_migrated_ = false;
  std::atomic<double> replicated_at_s_ = 0;  // When a replicated commit last returned.
  std::atomic<size_t> primary_index_ = 0;    // The member that last confirmed a new connection's check.
  std::atomic<size_t> candidate_index_ = 0;  // The member to try first.

  mutable std::mutex mutex_;
  std::condition_variable released_;
  std::vector<PooledConnection> idle_connections_;
  int active_count_ = 0;  // Without the control and unreplicated lanes.
  int bulk_count_ = 0;
  CatalogPosition position_;
  SearchLimiter search_limiter_;
};

}  // namespace fta::catalog
