// Makes the server preload the library. The supervisor cannot set LD_PRELOAD, because a wrapper script can replace it.
#pragma once

#include <span>
#include <string_view>

namespace fta::page_guard {

// The library's fopen removes this prefix from the server's hba_file. A server whose calls do not reach the library
// therefore exits, before it reads or writes a page.
constexpr std::string_view kGuardedPathPrefix = "/the-page-guard-is-not-loaded";

// For the library's constructor. If PostgreSQL has loaded it for kLoadOption, this executes the server again, with the
// same process id and with the library in LD_PRELOAD. There it returns the memory of the PageTable. In any other
// program, such as one that the server starts, it returns an empty span. It exits on failure.
std::span<char> load_guard(std::span<char*> arguments);

}  // namespace fta::page_guard
