// Checks the files of pg_xact against pg_commit_ts, continuously and without another member (R10). Those files have no
// checksums. A primary that loads a damaged page discards committed rows on all members, and a clone or a rewind
// copies it, so it must be found while the server still uses the intact page in its buffers.
#pragma once

#include <filesystem>
#include <map>

#include "catalog_member/session.h"

namespace fta::catalog_member {

// Not thread-safe.
class XactScrubber {
 public:
  XactScrubber(ConnectionParameters member, const std::filesystem::path& data_directory)
      : member_(std::move(member)), directory_(data_directory / "pg_xact") {}

  // Checks the two newest files, and one other in turn. Returns the id of a transaction that committed before the last
  // checkpoint and is not committed in its file, if there is one.
  Result<std::optional<int64_t>> find_lost_commit(const std::stop_token& stop);

 private:
  struct PageVersion {
    uint32_t crc32c = 0;
    int64_t ended_count = 0;  // Of its transactions, those before the last checkpoint.
    bool operator==(const PageVersion&) const = default;
  };

  Result<std::optional<int64_t>> check_segment(const std::string& name, uint32_t horizon_id);

  const ConnectionParameters member_;
  const std::filesystem::path directory_;
  std::optional<Session> session_;
  std::map<int64_t, PageVersion> intact_versions_;  // By page number.
  size_t step_count_ = 0;
};

}  // namespace fta::catalog_member
