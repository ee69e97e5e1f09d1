#include "common/process.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <csignal>
#include <fstream>
#include <functional>
#include <map>
#include <set>

#include "common/clock.h"
#include "common/file.h"
#include "common/random.h"

namespace fta {
namespace {

constexpr ProcessTag kTagMarker = ProcessTag{1} << 62;
constexpr double kSignalTimeoutS = 60;  // A process in a long disk wait takes no signal.

bool set_own_tag(ProcessTag tag) {
  const rlimit limit{tag, RLIM_INFINITY};
  return ::setrlimit(RLIMIT_LOCKS, &limit) == 0;
}

// Returns the first word after `label`, or "" if the process has gone.
std::string read_labelled_value(const std::filesystem::path& path, std::string_view label) {
  std::ifstream stream(path);
  std::string value;
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with(label)) std::istringstream(line.substr(label.size())) >> value;
  }
  return value;
}

template <class Number>
Number parse_number(std::string_view text) {
  Number number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

// Sends `signal` to the processes that `is_pending` selects, until two consecutive scans find none.
Status signal_until_done(const std::vector<ProcessTag>& tags, int signal,
                         const std::function<bool(const ProcessInfo&)>& is_pending) {
  if (tags.empty()) return {};
  const double deadline_s = get_monotonic_s() + kSignalTimeoutS;
  for (int empty_scan_count = 0; empty_scan_count++ < 2;) {
    for (const ProcessInfo& process : list_processes(tags)) {
      if (!is_pending(process)) continue;
      FTA_TRY(signal_process(process.pid, tags, signal));
      if (get_monotonic_s() > deadline_s) {
        return make_error(ErrorCode::timeout, "process {} does not react to signal {}", process.pid, signal);
      }
      empty_scan_count = 0;
    }
    if (empty_scan_count == 0) sleep_for(0.005);
  }
  return {};
}

std::vector<char*> make_argument_vector(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Runs between fork and exec, so it must be async-signal-safe.
[[noreturn]] void execute_program(char* const* arguments, const std::vector<int>& inherited_descriptors) {
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  for (const int signal : {SIGINT, SIGQUIT, SIGPIPE, SIGTERM, SIGCHLD}) ::signal(signal, SIG_DFL);
  if (::close_range(3, ~0U, CLOSE_RANGE_CLOEXEC) != 0) {
    for (int descriptor = 3; descriptor < 4096; ++descriptor) ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
  for (const int descriptor : inherited_descriptors) ::fcntl(descriptor, F_SETFD, 0);
  ::execv(arguments[0], arguments);
  for (const std::string_view part : {"cannot execute ", static_cast<const char*>(arguments[0]), "\n"}) {
    if (::write(STDERR_FILENO, part.data(), part.size()) < 0) break;
  }
  ::_exit(127);
}

}  // namespace

Result<File> create_memory_file() {
  const int descriptor = ::memfd_create("fta", MFD_CLOEXEC);
  if (descriptor < 0) return make_system_error("memfd_create", "fta");
  auto file = File::open(fmt::format("/proc/self/fd/{}", descriptor), O_RDWR);
  ::close(descriptor);
  return file;
}

ProcessTag make_process_tag(std::string_view identity) {
  ProcessTag hash = 0;  // Must not change between versions, unlike std::hash.
  for (const unsigned char byte : identity) hash = (hash ^ byte) * 0x9e3779b97f4a7c15 + (hash >> 29);
  return kTagMarker | (hash >> 2);
}

ProcessTag get_own_tag() {
  rlimit limit{};
  FTA_CHECK(::getrlimit(RLIMIT_LOCKS, &limit) == 0);
  if (limit.rlim_cur >> 62 == 1) return limit.rlim_cur;
  const ProcessTag tag = make_process_tag(generate_random_id());
  FTA_CHECK(set_own_tag(tag));
  return tag;
}

std::optional<ProcessInfo> inspect_process(pid_t pid, const std::vector<ProcessTag>& tags) {
  const std::filesystem::path directory = fmt::format("/proc/{}", pid);
  const auto tag = parse_number<ProcessTag>(read_labelled_value(directory / "limits", "Max file locks"));
  if (std::find(tags.begin(), tags.end(), tag) == tags.end()) return std::nullopt;
  const std::string state = read_labelled_value(directory / "status", "State:");
  // A zombie still holds its files and ports until its last thread has exited.
  if (state.empty() || (state == "Z" && read_labelled_value(directory / "status", "Threads:") == "1"))
    return std::nullopt;
  return ProcessInfo{pid, state == "T" || state == "t", state == "D"};
}

// The descriptor names one process permanently, and its signal fails once that has exited. So a matching tag, read in
// between, is that process's.
Status signal_process(pid_t pid, const std::vector<ProcessTag>& tags, int signal) {
  const auto descriptor = static_cast<int>(::syscall(SYS_pidfd_open, pid, 0));
  if (descriptor < 0) {
    const bool is_no_process = errno == ESRCH || errno == ENOENT || errno == EINVAL;  // The last two: a thread's id.
    return is_no_process ? Status{} : make_system_error("pidfd_open", std::to_string(pid));
  }
  Status status;
  if (inspect_process(pid, tags) && ::syscall(SYS_pidfd_send_signal, descriptor, signal, nullptr, 0) != 0 &&
      errno != ESRCH) {
    status = make_system_error("pidfd_send_signal", std::to_string(pid));
  }
  ::close(descriptor);
  return status;
}

std::vector<ProcessInfo> list_processes(const std::vector<ProcessTag>& tags) {
  std::vector<ProcessInfo> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const auto pid = parse_number<pid_t>(entry.path().filename().native());
    if (pid == 0 || pid == ::getpid()) continue;
    if (const auto process = inspect_process(pid, tags)) processes.push_back(*process);
  }
  return processes;
}

Status kill_processes(const std::vector<ProcessTag>& tags) { return kill_processes_except(tags, 0); }

Status kill_processes_except(const std::vector<ProcessTag>& tags, pid_t excluded_pid) {
  std::set<pid_t> seen_pids = {excluded_pid};  // Stopping all first keeps one from reacting to the death of another.
  FTA_TRY(signal_until_done(tags, SIGSTOP, [&](const auto& process) { return seen_pids.insert(process.pid).second; }));
  return signal_until_done(tags, SIGKILL, [&](const auto& process) { return process.pid != excluded_pid; });
}

Status pause_processes(const std::vector<ProcessTag>& tags) {
  std::map<pid_t, int> signal_counts;  // The parent of a stopped vfork child never reaches the stopped state.
  return signal_until_done(
      tags, SIGSTOP, [&](const auto& process) { return !process.is_stopped && ++signal_counts[process.pid] < 50; });
}

Status resume_processes(const std::vector<ProcessTag>& tags) {
  std::set<pid_t> resumed_pids;  // Includes running processes, which can have a pending SIGSTOP.
  return signal_until_done(tags, SIGCONT, [&](const auto& process) { return resumed_pids.insert(process.pid).second; });
}

Result<pid_t> start_daemon(const DaemonOptions& options) {
  const File input = FTA_TRY(File::open("/dev/null", O_RDONLY));
  const File log = FTA_TRY(File::open(options.log_path, O_WRONLY | O_CREAT | O_APPEND));
  const File pid_file = FTA_TRY(create_memory_file());
  const std::vector<char*> arguments = make_argument_vector(options.arguments);
  const pid_t intermediate_pid = ::fork();
  if (intermediate_pid < 0) return make_system_error("fork", options.arguments[0]);
  if (intermediate_pid == 0) {
    if (!set_own_tag(options.tag) || ::setsid() < 0 || ::chdir("/") != 0) ::_exit(1);
    const pid_t pid = ::_Fork();
    if (pid != 0) ::_exit(pid > 0 && ::write(pid_file.get_descriptor(), &pid, sizeof(pid)) > 0 ? 0 : 1);
    ::setsid();
    ::dup2(input.get_descriptor(), STDIN_FILENO);
    ::dup2(log.get_descriptor(), STDOUT_FILENO);
    ::dup2(log.get_descriptor(), STDERR_FILENO);
    execute_program(arguments.data(), options.inherited_descriptors);
  }
  while (::waitpid(intermediate_pid, nullptr, 0) < 0 && errno == EINTR) continue;
  pid_t pid = 0;
  FTA_TRY(pid_file.read_at(0, std::span(reinterpret_cast<char*>(&pid), sizeof(pid))));
  if (pid == 0) return make_error(ErrorCode::io_error, "cannot fork {} or set its RLIMIT_LOCKS", options.arguments[0]);
  return pid;
}

Result<pid_t> start_child(const std::vector<std::string>& arguments, int input_descriptor, int output_descriptor,
                          int error_descriptor) {
  const std::vector<char*> pointers = make_argument_vector(arguments);
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error("fork", arguments[0]);
  if (pid > 0) return pid;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::dup2(input_descriptor, STDIN_FILENO);
  ::dup2(output_descriptor, STDOUT_FILENO);
  ::dup2(error_descriptor, STDERR_FILENO);
  execute_program(pointers.data(), {});
}

Result<std::string> run_child(const std::vector<std::string>& arguments, std::string_view input) {
  const File input_file = FTA_TRY(create_memory_file());
  const File output_file = FTA_TRY(create_memory_file());
  FTA_TRY(input_file.write_at(0, input));
  const pid_t pid = FTA_TRY(start_child(arguments, input_file.get_descriptor(), output_file.get_descriptor()));
  int status = -1;
  while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
  if (status != 0) return make_error(ErrorCode::internal, "{} failed with wait status {}", arguments[0], status);
  std::string output(FTA_TRY(output_file.get_size()), '\0');
  FTA_TRY(output_file.read_at(0, output));
  return output;
}

Status raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return make_system_error("get", "RLIMIT_NOFILE");
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) return make_system_error("raise", "RLIMIT_NOFILE");
  return {};
}

bool is_child_running(pid_t pid) {
  while (::waitpid(-1, nullptr, WNOHANG) > 0) continue;
  return ::waitpid(pid, nullptr, WNOHANG) == 0;
}

Result<std::filesystem::path> find_program(const std::string& name) {
  std::vector<std::string> directories = {""};
  if (name.find('/') == std::string::npos) {
    const char* search_path = std::getenv("PATH");
    boost::split(directories, fmt::format("{}:/usr/bin", search_path ? search_path : ""), boost::is_any_of(":"));
  }
  for (const std::filesystem::path directory : directories) {
    if (::access((directory / name).c_str(), X_OK) == 0) return std::filesystem::absolute(directory / name);
  }
  return make_error(ErrorCode::not_found, "program {} is missing or not executable", name);
}

}  // namespace fta
