#include "catalog_member/member_certificates.h"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include <csignal>

#include "catalog_member/postgresql.h"
#include "common/clock.h"
#include "common/file_stamp.h"
#include "common/process.h"

namespace fta::catalog_member {

Status update_tls_copies(const std::filesystem::path& data_directory, const Settings& settings) {
  const File directory = FTA_TRY(File::open(data_directory, O_RDONLY | O_DIRECTORY));
  struct stat owner {};
  if (::fstat(directory.get_descriptor(), &owner) != 0) return make_system_error("stat", data_directory.string());
  for (const auto& [setting, name] : kTlsCopies) {
    const std::string content = FTA_TRY(read_file(settings.*setting));
    // Writing as the owner gives it the copy, and a link in its directory cannot redirect a write of root's. The
    // descriptor bypasses ancestors that only root can traverse.
    const std::string path = fmt::format("/proc/self/fd/{}/{}", directory.get_descriptor(), name);
    const int own_user_id = ::setfsuid(owner.st_uid);
    const Status status = read_file(path).value_or("") == content ? Status() : replace_file(path, content);
    ::setfsuid(own_user_id);
    if (!status) return make_error(status.error().code, "{}: {}", data_directory.string(), status.error().message);
  }
  return {};
}

std::jthread watch_tls_copies(const MemberDirectory& directory, std::function<void()> on_check) {
  std::vector<std::string> paths;
  paths.reserve(kTlsCopies.size());
  for (const auto& copy : kTlsCopies) paths.push_back(directory.get_path(copy.second));
  const std::string pid_path = directory.get_path(Postgresql::kDataDirectory) + "/postmaster.pid";
  auto check_copies = [paths, pid_path, on_check = std::move(on_check),
                       loaded_stamp = get_file_stamp(paths)](const std::stop_token&) mutable {
    if (std::string stamp = get_file_stamp(paths); stamp != loaded_stamp) {
      const pid_t pid = std::atoi(read_file(pid_path).value_or("").c_str());
      if (pid <= 0 || signal_process(pid, {get_own_tag()}, SIGHUP)) loaded_stamp = std::move(stamp);
    }
    on_check();
  };
  return run_periodically(kCredentialReloadIntervalS, std::move(check_copies));
}

}  // namespace fta::catalog_member
