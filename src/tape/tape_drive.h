// A tape drive, in the image of the SCSI stream commands.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

#include "tape/format.h"

namespace fta::tape {

// What the catalog had recorded on a cartridge when a drive last used it. Never ahead of a current catalog (R7).
struct CartridgeMemory {
  Label label;  // With the catalog's generation, which a truncation raises above that on the tape.
  int64_t end_position = 0;
  friend bool operator==(const CartridgeMemory&, const CartridgeMemory&) = default;
};

// Positions are bytes from the beginning of the tape. Every command blocks for as long as it physically takes, and all
// but load need a loaded cartridge. One thread issues the commands; between load and unload, other threads can call
// write_memory and is_cartridge_requested.
// Errors: io_error for a failure of the drive or the medium, cancelled when the process stops.
class TapeDrive {
 public:
  virtual ~TapeDrive() = default;

  // Takes the cartridge's exclusive lock, which lasts until unload, and leaves the head at position 0. Requests the
  // cartridge from a drive that holds it, and fails with `timeout` or `cancelled` if that drive does not release it.
  virtual Status load(const std::string& tape_name, int64_t capacity_bytes, double timeout_s,
                      const std::stop_token& stop) = 0;

  // True while another drive waits for the loaded cartridge.
  virtual bool is_cartridge_requested() const = 0;

  // Rewinds and releases the cartridge, also after a failure.
  virtual Status unload() = 0;

  // Fails with `corrupt` beyond the end of data.
  virtual Status locate(int64_t position) = 0;

  // Fills `buffer` from the head. Fails with `corrupt` if the end of data comes first.
  virtual Status read(std::span<char> buffer) = 0;

  // Discards everything after the head and appends `data`. Fails with end_of_tape, writing nothing, past the capacity.
  virtual Status write(std::string_view data) = 0;

  // Discards everything after the head.
  virtual Status erase() = 0;

  // Makes the writes and erases durable, like WRITE FILEMARKS with a count of zero. The format needs no filemarks.
  virtual Status flush() = 0;

  virtual int64_t get_position() const = 0;

  // The cartridge's directory and memory chip (READ and WRITE ATTRIBUTE) are accessed without moving the tape.
  // get_end_of_data and write_memory fail once the cartridge has left the library, like every write.
  virtual Result<int64_t> get_end_of_data() const = 0;
  virtual std::optional<CartridgeMemory> read_memory() const = 0;
  virtual Status write_memory(const CartridgeMemory& memory) = 0;
};

}  // namespace fta::tape
