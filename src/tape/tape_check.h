// Compares a cartridge with the catalog's record of it before anything is read or overwritten (R6 to R8).
#pragma once

#include "tape/drive.h"

namespace fta::tape {

// Returns why the catalog must not be trusted, if the cartridge is another cluster's or has seen a later state (R7).
std::optional<std::string> find_catalog_conflict(const CartridgeMemory& seen, const std::string& cluster_id,
                                                 const catalog::TapeInfo& tape);

// True if the catalog records data of a later generation than the memory's. A mount writes the memory between its
// erase and its first write, so the cartridge is then an old disk's, even if its length and its last trailer match.
bool has_missed_writes(const std::optional<CartridgeMemory>& memory, const catalog::TapeInfo& tape);

// For a tape that cannot be right from `limit` on: the length of the prefix that still holds what was recorded. On an
// old disk, what follows the remembered end of data has since been overwritten.
int64_t get_intact_length(int64_t limit, const std::optional<CartridgeMemory>& memory, const catalog::TapeInfo& tape);

struct TapeFinding {
  enum class Kind {
    consistent,
    catalog_conflict,  // See resolve_catalog_conflict.
    other_tape,        // The cartridge must not be overwritten, and it does not hold this tape's files.
    loss,              // The data after intact_length is gone.
    unreadable,        // As loss, unless the drive is what corrupts the data.
    inaccessible,      // A scan cannot read the cartridge's length or its memory, which proves no loss.
  };
  Kind kind = Kind::consistent;
  std::string detail;
  int64_t intact_length = 0;
  CartridgeMemory seen;      // For catalog_conflict: what the memory or the label says.
  bool is_io_error = false;  // For unreadable: the read failed, instead of returning wrong bytes.
};

// Checks the cartridge memory, the label, the length and, if `will_write`, the last trailer unless its file is lost
// or a repack has just truncated the tape there. Does not read again what the drive's CheckedState covers.
Result<TapeFinding> check_tape(Drive& drive, const std::string& cluster_id, const catalog::MountedTape& mounted,
                               bool will_write);

}  // namespace fta::tape
