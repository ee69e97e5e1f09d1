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
namespace {

constexpr const char* kAlarmFile = "tls_alarm.txt";

}  // namespace

Status update_tls_copies(const std::filesystem::path& data_directory, const Result<http::TlsContents>& files) {
  const File directory = FTA_TRY(File::open(data_directory, O_RDONLY | O_DIRECTORY));
  struct stat owner {};
  if (::fstat(directory.get_descriptor(), &owner) != 0) return make_system_error("stat", data_directory.string());
  http::TlsContents contents = files.value_or(http::TlsContents());
  contents[kAlarmFile] = files ? "" : http::format_tls_alarm(files.error());
  // Writing as the owner gives it the copies, and a link in its directory cannot redirect a write of root's. The
  // descriptor bypasses ancestors that only root can traverse.
  const int own_user_id = ::setfsuid(owner.st_uid);
  const Status status = http::write_tls_copies(fmt::format("/proc/self/fd/{}", directory.get_descriptor()), contents);
  ::setfsuid(own_user_id);
  if (!files) return tl::unexpected(files.error());
  if (!status) return make_error(status.error().code, "{}: {}", data_directory.string(), status.error().message);
  return {};
}

std::jthread watch_tls_copies(const MemberDirectory& directory, const http::Server& server,
                              std::function<void(const std::string&)> set_alarm) {
  std::vector<std::string> paths;
  paths.reserve(http::kTlsCopies.size());
  for (const auto& copy : http::kTlsCopies) paths.push_back(directory.get_path(copy.second));
  const std::string pid_path = directory.get_path(Postgresql::kDataDirectory) + "/postmaster.pid";
  auto check_copies = [paths, pid_path, &directory, &server, set_alarm = std::move(set_alarm),
                       loaded_stamp = get_file_stamp(paths)](const std::stop_token&) mutable {
    if (std::string stamp = get_file_stamp(paths); stamp != loaded_stamp) {
      const pid_t pid = std::atoi(read_file(pid_path).value_or("").c_str());
      if (pid <= 0 || signal_process(pid, {get_own_tag()}, SIGHUP)) loaded_stamp = std::move(stamp);
    }
    std::vector<std::string> alarms = server.list_tls_alarms();
    alarms.push_back(read_file(directory.get_path(kAlarmFile)).value_or(""));
    std::erase(alarms, "");
    set_alarm(fmt::format("{}", fmt::join(alarms, "; ")));
  };
  return run_periodically(kCredentialReloadIntervalS, std::move(check_copies));
}

}  // namespace fta::catalog_member
