#include "catalog_member/member_process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <map>

#include "common/clock.h"
#include "common/process.h"

namespace fta::catalog_member {
namespace {

constexpr size_t kProcessTitleBytes = 256;

// Keeps the caller's variables for PostgreSQL from the children.
void reset_environment(const MemberDirectory& directory) {
  std::map<std::string, std::string> variables = {{"HOME", directory.get_path(".")}, {"LC_ALL", "C"}};
  // Huge pages for the backends' heaps, over which their cached plans are scattered (journal/catalog-costs.md).
  variables["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1";
  for (const char* name : {"PATH", "LD_LIBRARY_PATH", "PYTHONPATH", "TZ"}) {
    if (const char* value = std::getenv(name)) variables[name] = value;
  }
  ::clearenv();
  // PostgreSQL writes its process titles, which sample_activity reads, over its arguments and the adjacent variables.
  // This one must precede GLIBC_TUNABLES, which glibc moves to another address.
  ::setenv("FTA_PROCESS_TITLE_PADDING", std::string(kProcessTitleBytes, 'x').c_str(), 1);
  for (const auto& [name, value] : variables) ::setenv(name.c_str(), value.c_str(), 1);
}

}  // namespace

Status configure_member_process(const MemberDirectory& directory) {
  if (::chdir("/") != 0) return make_system_error("chdir", "/");
  reset_environment(directory);
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  ::signal(SIGPIPE, SIG_IGN);
  spdlog::flush_on(spdlog::level::info);
  return raise_descriptor_limit();  // The catalog server has a connection from each node.
}

std::jthread watch_stop_signals(std::stop_source stop) {
  sigset_t stop_signals;
  ::sigemptyset(&stop_signals);
  for (const int signal : {SIGTERM, SIGINT}) ::sigaddset(&stop_signals, signal);
  ::pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  return run_periodically(0.02, [stop = std::move(stop), stop_signals](const std::stop_token&) mutable {
    const timespec no_wait{};
    if (::sigtimedwait(&stop_signals, nullptr, &no_wait) > 0) stop.request_stop();
  });
}

}  // namespace fta::catalog_member
