#include "common/fault_point.h"

#ifdef FTA_FAULT_INJECTION

#include <unistd.h>

#include <csignal>
#include <fstream>

#include "common/clock.h"

namespace fta {
namespace {

std::filesystem::path& get_fault_directory() {
  static auto* const directory = new std::filesystem::path;  // Outlives threads that run during exit.
  return *directory;
}

}  // namespace

void set_fault_directory(const std::filesystem::path& directory) { get_fault_directory() = directory; }

bool reach_fault_point(const char* name) {
  if (get_fault_directory().empty()) return false;
  const std::string path = get_fault_directory() / name;
  const auto is_armed = [&] { return ::access(path.c_str(), F_OK) == 0; };
  std::string action;
  if (!is_armed() || !(std::ifstream(path) >> action)) return false;
  std::ofstream(path + ".reached").close();
  if (action == "crash") {
    ::unlink(path.c_str());
    ::kill(::getpid(), SIGKILL);
  }
  // Not an ExpectedWait: to the watchdog, a paused thread has stalled.
  while (action == "pause" && is_armed()) std::this_thread::sleep_for(Seconds(0.01));
  return action == "error";
}

}  // namespace fta

#endif
