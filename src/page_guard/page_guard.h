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

  // Returns a command that runs the PostgreSQL server `arguments` with the library, as this process's user.
  std::vector<std::string> wrap_command(const std::vector<std::string>& arguments) const;
  // True if a server has loaded the library since the last call of load_copy.
  bool has_server_attached() const { return PageTable(memory_).get_server_start_count() > 0; }

  // Forgets the previous copy, and records the pages of pg_xact, of which a pass reads only some. Call it whenever
  // anything but a guarded server has changed `data_directory`. Precondition: no server runs.
  Status load_copy(const std::filesystem::path& data_directory);

 private:
  PageGuard() = default;

  std::string env_program_;
  File library_file_;
  File table_file_;
  std::span<char> memory_;
};

}  // namespace fta::page_guard
