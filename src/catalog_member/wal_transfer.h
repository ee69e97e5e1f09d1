// Copies WAL files between supervisors, from a member that has the most WAL but whose PostgreSQL cannot supply it.
#pragma once

#include "catalog_member/election_runner.h"
#include "catalog_member/wal_directory.h"

namespace fta::catalog_member {

// Thread-safe. A source whose supervisor accepts no connection either polls the other members for their requests, and
// posts its responses to them.
class WalTransfer {
 public:
  static constexpr std::string_view kPathPrefix = "/wal-";
  static constexpr size_t kMaxRequestBytes = kSegmentBytes;

  WalTransfer(const Members& members, ElectionRunner& runner, std::filesystem::path wal_directory);

  // For another supervisor's request whose path starts with kPathPrefix. Returns the body of the response.
  Result<std::string> handle_request(const std::string& path, std::string body);

  // Changes no byte before `position`. Precondition: this member's PostgreSQL is not running, its WAL ends there, and
  // no other call of this method is running.
  Status fetch_wal_files(const NodeConfig& source, const WalPosition& position);

 private:
  struct PolledRequest {
    std::string source_name;  // Empty if there is no request.
    std::string path;
    std::string body;
    std::string response_path;  // Unique, so that a late response matches no later request.
    FTA_FIELDS(PolledRequest, source_name, path, body, response_path)
  };

  Result<std::string> call_member(const NodeConfig& node, const std::string& path, const std::string& body) const;
  Result<std::string> wait_for_polled_response(const NodeConfig& source, const std::string& path,
                                               const std::string& body);
  void poll_members();
  Status answer_polled_request(const NodeConfig& node, const std::string& own_name);

  const Members& members_;
  ElectionRunner& runner_;
  const std::filesystem::path wal_directory_;
  std::mutex mutex_;
  std::condition_variable response_received_;
  PolledRequest polled_request_;
  std::optional<std::string> polled_response_;
  std::jthread poll_thread_;
};

}  // namespace fta::catalog_member
