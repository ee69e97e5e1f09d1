// Makes PostgreSQL's read of a zeroed, stale or missing page fail; see docs/catalog-verification.md. This is the
// supervisor's side: it owns the preloaded library and its PageTable, which outlasts restarts of the server.
#pragma once

#include <filesystem>
#include <memory>

#include "common/file.h"
#include "page_guard/page_table.h"

namespace fta::page_guard {

// The library and the table are memory files of this process, so they depend on no installed file and no mount option.
class PageGuard {
 public:
  static Result<std::unique_ptr<PageGuard>> create();
  ~PageGuard();

  // Returns the argument with which a PostgreSQL server of this process's user either runs guarded or exits.
  std::string make_server_argument(const std::string& hba_path) const;

  // Forgets the previous copy, and records the pages of pg_xact, of which a pass reads only some. Call it whenever
  // anything but a guarded server has changed `data_directory`. Precondition: no server runs.
  Status load_copy(const std::filesystem::path& data_directory);

  // See PageTable.
  void suspend_replication() { PageTable(memory_).suspend_replication(); }

 private:
  PageGuard() = default;

  File library_file_;
  File table_file_;
  std::span<char> memory_;
};

}  // namespace fta::page_guard
