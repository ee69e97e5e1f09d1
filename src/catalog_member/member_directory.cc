#include "catalog_member/member_directory.h"

#include <fcntl.h>
#include <grp.h>
#include <pwd.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "catalog_member/member_certificates.h"
#include "catalog_member/wal_files.h"
#include "common/process.h"

namespace fta::catalog_member {
namespace {

Status drop_privileges(const std::filesystem::path& path, const std::string& user_name) {
  const passwd* user = ::getpwnam(user_name.c_str());
  if (user == nullptr || user->pw_uid == 0) {
    return make_error(ErrorCode::invalid_argument, "catalog_user \"{}\" does not exist or is root", user_name);
  }
  // Recursive, for files that root has restored from a copy. It does not follow symbolic links inside the directory.
  FTA_TRY(run_child({FTA_TRY(find_program("chown")), "-R", "--from=0", fmt::format("{}:{}", user->pw_uid, user->pw_gid),
                     path / "."}));
  if (::setgroups(0, nullptr) != 0 || ::setgid(user->pw_gid) != 0 || ::setuid(user->pw_uid) != 0) {
    return make_system_error("setuid", user_name);
  }
  ::prctl(PR_SET_DUMPABLE, 1);  // Lets the children use /proc/PID/fd.
  return {};
}

}  // namespace

Result<MemberDirectory> MemberDirectory::enter_directory(const NodeConfig& node, Settings& settings) {
  const std::filesystem::path path = node.data_directory;
  const bool has_tls = !settings.tls_certificate_file.empty();
  const Result<http::TlsContents> tls_files =
      has_tls ? http::read_usable_tls_files(settings, node) : http::TlsContents();
  FTA_TRY(create_synced_directories(path));
  MemberDirectory member;
  member.directory_ = FTA_TRY(File::open(path, O_RDONLY | O_DIRECTORY));
  if (!FTA_TRY(member.directory_.try_lock())) {
    return make_error(ErrorCode::already_exists, "another process uses {}", path.string());
  }
  if (::fchmod(member.directory_.get_descriptor(), 0700) != 0) return make_system_error("chmod", path.string());
  if (::geteuid() == 0) FTA_TRY(drop_privileges(path, settings.catalog_user));

  // The open descriptor bypasses ancestors that only root can traverse, and characters that need quoting.
  const bool is_usable = ::access(path.c_str(), R_OK | W_OK | X_OK) == 0 &&
                         std::all_of(path.native().begin(), path.native().end(), [](unsigned char character) {
                           return std::isalnum(character) != 0 || std::strchr("/-_.", character) != nullptr;
                         });
  member.path_ =
      is_usable ? path.string() : fmt::format("/proc/{}/fd/{}", ::getpid(), member.directory_.get_descriptor());
  if (has_tls) FTA_TRY(http::use_tls_copies(member.path_, update_tls_copies(member.path_, tls_files), node, settings));
  return member;
}

bool MemberDirectory::contains(std::string_view name) const {
  return ::access(get_path(name).c_str(), F_OK) == 0 || errno != ENOENT;
}

bool MemberDirectory::is_disk_full() const {
  std::error_code error;
  return std::filesystem::space(path_, error).available < kSegmentBytes && !error;
}

Status MemberDirectory::write(std::string_view name, std::string_view content, mode_t mode) const {
  return replace_file(get_path(name), content, mode);
}

Status MemberDirectory::remove(std::string_view name) const {
  std::error_code error;
  std::filesystem::remove_all(get_path(name), error);
  if (error) return make_error(ErrorCode::io_error, "remove {}: {}", get_path(name), error.message());
  return {};
}

}  // namespace fta::catalog_member
