// The two files of a simulated cartridge: NAME.tape and NAME.memory.
#pragma once

#include <filesystem>
#include <optional>

#include "common/file.h"
#include "tape/tape_drive.h"

namespace fta::tape {

inline std::filesystem::path get_tape_path(const std::filesystem::path& library_directory, const std::string& name) {
  return library_directory / (name + ".tape");
}

inline std::filesystem::path get_memory_path(const std::filesystem::path& library_directory, const std::string& name) {
  return library_directory / (name + ".memory");
}

// The content of NAME.memory.
struct CartridgeState {
  std::optional<CartridgeMemory> memory;
  std::optional<int64_t> head_position;  // Set from load to unload.
};

// A blank or corrupt file gives the default state.
Result<CartridgeState> read_cartridge_state(const File& file);

// Overwrites the state within one disk sector, without syncing.
Status write_cartridge_state(const File& file, const CartridgeState& state);

}  // namespace fta::tape
