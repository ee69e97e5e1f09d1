// Named points at which a test can crash, pause or fail a process. Compiled out without FTA_FAULT_INJECTION.
//
// A test arms point NAME by writing an action to the file DIRECTORY/NAME. The process that reaches the point creates
// DIRECTORY/NAME.reached and then acts:
//   crash   removes the file and sends itself SIGKILL
//   pause   blocks the calling thread until the file is removed
//   error   makes FTA_INJECT_ERROR true until the file is removed
#pragma once

#include <filesystem>

#ifdef FTA_FAULT_INJECTION

namespace fta {

// Call before other threads start. No point is armed until then.
void set_fault_directory(const std::filesystem::path& directory);

// Returns true if the armed action is `error`.
bool reach_fault_point(const char* name);

}  // namespace fta

#define FTA_FAULT_POINT(name) static_cast<void>(::fta::reach_fault_point(name))
#define FTA_INJECT_ERROR(name) ::fta::reach_fault_point(name)

#else

namespace fta {
inline void set_fault_directory(const std::filesystem::path&) {}
}  // namespace fta

#define FTA_FAULT_POINT(name) static_cast<void>(0)
#define FTA_INJECT_ERROR(name) false

#endif
