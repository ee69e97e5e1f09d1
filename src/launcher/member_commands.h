// An operator's commands to the supervisors of the catalog members, on any machine of the cluster in `directory`.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace fta::launcher {

// Makes `name` the primary, and returns once it has committed. Fails with the reason if it may not lead.
Status switch_primary(const std::filesystem::path& directory, const std::string& name);

// Lets a majority that includes `name` elect a primary, although members that may hold newer commits are absent.
Status force_promotion(const std::filesystem::path& directory, const std::string& name);

// Declares the copy of catalog member `name` correct. The members that are known to differ from it are cloned again.
Status trust_member(const std::filesystem::path& directory, const std::string& name);

}  // namespace fta::launcher
