// Starts processes, and finds all processes of a node again, whatever their parent, session or user.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/file.h"
#include "common/result.h"

namespace fta {

// Marks a process and its descendants. It is stored as the soft limit RLIMIT_LOCKS, which Linux does not enforce, which
// survives fork, exec, setsid and setuid, and which every user can read. (PostgreSQL overwrites its environment.)
using ProcessTag = uint64_t;

ProcessTag make_process_tag(std::string_view identity);

// Returns this process's tag, after assigning a random one if it has none.
ProcessTag get_own_tag();

struct ProcessInfo {
  pid_t pid = 0;
  bool is_stopped = false;
  bool is_waiting_for_disk = false;
};

// Returns nothing unless `pid` is alive and has one of `tags`.
std::optional<ProcessInfo> inspect_process(pid_t pid, const std::vector<ProcessTag>& tags);

// Does nothing unless `pid` has one of `tags` now. A listed process can have exited, and another have taken its id.
Status signal_process(pid_t pid, const std::vector<ProcessTag>& tags, int signal);

// Returns the other processes that have one of `tags`.
std::vector<ProcessInfo> list_processes(const std::vector<ProcessTag>& tags);

// Each returns once every other process with one of `tags` has been reached, including those forked meanwhile.
Status kill_processes(const std::vector<ProcessTag>& tags);
Status kill_processes_except(const std::vector<ProcessTag>& tags, pid_t excluded_pid);
Status pause_processes(const std::vector<ProcessTag>& tags);
Status resume_processes(const std::vector<ProcessTag>& tags);

struct DaemonOptions {
  std::vector<std::string> arguments;
  std::filesystem::path log_path;
  ProcessTag tag = 0;
  std::vector<int> inherited_descriptors;
};

// Starts a process in its own session that is not a child of the caller.
Result<pid_t> start_daemon(const DaemonOptions& options);

// Starts a child that is killed when the calling thread ends. The descriptors become its standard streams.
Result<pid_t> start_child(const std::vector<std::string>& arguments, int input_descriptor = 0,
                          int output_descriptor = 1, int error_descriptor = 2);

// Returns an empty file without a name, which is stored in memory.
Result<File> create_memory_file();

// Returns the standard output of a child that exits with status 0.
Result<std::string> run_child(const std::vector<std::string>& arguments, std::string_view input = {});

// Reaps the children that have exited, and returns false if `pid` is not a running child.
bool is_child_running(pid_t pid);

// Lets this process open as many descriptors as its hard limit allows.
Status raise_descriptor_limit();

// Searches PATH unless `name` contains a slash.
Result<std::filesystem::path> find_program(const std::string& name);

}  // namespace fta
