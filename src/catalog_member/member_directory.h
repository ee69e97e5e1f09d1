// A catalog member's data directory, as the unprivileged user sees it.
#pragma once

#include "common/config.h"
#include "common/file.h"

namespace fta::catalog_member {

class MemberDirectory {
 public:
  // Creates and locks node.data_directory. If the process is root, it gives the directory to settings.catalog_user and
  // becomes that user. Copies the TLS files into it if they are usable, and points `settings` to the copies. Call
  // before other threads start.
  static Result<MemberDirectory> enter_directory(const NodeConfig& node, Settings& settings);

  // The result is valid for this process and its children, for as long as this process lives.
  std::string get_path(std::string_view name) const { return path_ / name; }
  bool contains(std::string_view name) const;
  // True if the file system has less available space than the WAL segment that a promotion writes.
  bool is_disk_full() const;
  Status write(std::string_view name, std::string_view content, mode_t mode = 0600) const;
  // Removes a file or a tree, if it exists.
  Status remove(std::string_view name) const;

 private:
  File directory_;
  std::filesystem::path path_;
};

}  // namespace fta::catalog_member
