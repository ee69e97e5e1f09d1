#include "page_guard/loader.h"

#include <dlfcn.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>

#include "page_guard/page_table.h"

namespace fta::page_guard {
namespace {

constexpr const char* kTableVariable = "FTA_PAGE_TABLE";

[[noreturn]] void exit_with_error(const char* message) {
  std::perror(message);
  ::_exit(1);
}

// `paths` is "TABLE_PATH,HBA_PATH", from the argument `option`.
[[noreturn]] void execute_with_preload(std::span<char*> arguments, char* option, const std::string& library_path,
                                       const std::string& paths) {
  const size_t separator = paths.find(',');
  std::string hba_option = "--hba_file=" + std::string(kGuardedPathPrefix) + '/' + paths.substr(separator + 1);
  std::vector<char*> new_arguments(arguments.size() + 1);
  std::ranges::replace_copy(arguments, new_arguments.begin(), option, hba_option.data());
  const char* preloaded = std::getenv("LD_PRELOAD");
  ::setenv("LD_PRELOAD", (library_path + ' ' + (preloaded == nullptr ? "" : preloaded)).c_str(), 1);
  ::setenv(kTableVariable, paths.substr(0, separator).c_str(), 1);
  std::error_code error;
  ::execv(std::filesystem::read_symlink("/proc/self/exe", error).c_str(), new_arguments.data());
  exit_with_error("the page guard cannot execute the server");
}

}  // namespace

std::span<char> load_guard(std::span<char*> arguments) {
  if (::dlsym(RTLD_DEFAULT, "PostmasterMain") == nullptr) return {};
  Dl_info library{};
  ::dladdr(reinterpret_cast<void*>(&load_guard), &library);
  const std::string prefix = std::string(kLoadOption) + library.dli_fname + ',';
  for (char* argument : arguments) {
    if (!std::string_view(argument).starts_with(prefix)) continue;
    execute_with_preload(arguments, argument, library.dli_fname, argument + prefix.size());
  }
  const char* table_path = std::getenv(kTableVariable);
  FILE* file = std::fopen(table_path == nullptr ? "" : table_path, "r+");
  const std::span<char> memory = file == nullptr ? std::span<char>() : map_table_file(::fileno(file));
  if (memory.empty()) exit_with_error("the page guard cannot map its table");
  std::fclose(file);
  return memory;
}

}  // namespace fta::page_guard
