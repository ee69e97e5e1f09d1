// A TapeDrive that keeps cartridges in files and enforces the timing of a real drive. See docs/tape.md.
#pragma once

#include <filesystem>
#include <mutex>

#include "common/clock.h"
#include "common/config.h"
#include "tape/cartridge_files.h"
#include "tape/tape_drive.h"

namespace fta::tape {

struct DriveClock {
  std::function<double()> get_time_s = get_monotonic_s;
  std::function<bool(double duration_s, const std::stop_token&)> sleep = sleep_for;
};

// Injected faults: drive.mount_error, drive.read_error, drive.write_error, drive.corrupt_read and drive.corrupt_write.
// With the suffix .DRIVE_NAME, each applies to one drive.
class SimulatedDrive final : public TapeDrive {
 public:
  // `shutdown` cancels every command.
  SimulatedDrive(std::string name, std::filesystem::path library_directory, const TapeSettings& settings,
                 std::stop_token shutdown = {}, DriveClock clock = {});

  Status load(const std::string& tape_name, int64_t capacity_bytes, double timeout_s,
              const std::stop_token& stop) override;
  bool is_cartridge_requested() const override;
  Status unload() override;
  Status locate(int64_t position) override;
  Status read(std::span<char> buffer) override;
  Status write(std::string_view data) override;
  Status erase() override;
  Status flush() override;
  int64_t get_position() const override { return position_; }
  Result<int64_t> get_end_of_data() const override;
  std::optional<CartridgeMemory> read_memory() const override;
  Status write_memory(const CartridgeMemory& memory) override;

 private:
  Status acquire_cartridge(const std::string& tape_name, double timeout_s, const std::stop_token& stop);
  Status complete_load();
  void release_cartridge();
  Result<int64_t> check_data_before_head() const;
  Status move_head(int64_t position);
  Status store_head_position(std::optional<int64_t> position);
  Status store_state();  // Requires state_mutex_.
  double get_locate_s(int64_t distance_bytes) const;
  double get_transfer_s(size_t byte_count) const;
  bool is_fault_injected(const char* point) const;

  // Blocks until `duration_s` after `start_s`, the time at which the command arrived.
  Status complete_command(double start_s, double duration_s);

  const std::string name_;
  const std::filesystem::path library_directory_;
  const TapeSettings settings_;
  const std::stop_token shutdown_;
  const DriveClock clock_;
  double overshoot_s_ = 0;  // How late the last command returned.

  File tape_file_;
  File memory_file_;
  int64_t capacity_bytes_ = 0;
  int64_t position_ = 0;
  int64_t stored_position_ = 0;     // The head position in the cartridge memory.
  int64_t writeback_position_ = 0;  // The kernel has been told to write out the bytes before it.
  int64_t cached_position_ = 0;     // It has been told to drop those that the head streamed past before this one.
  int64_t unsynced_bytes_ = 0;
  bool is_directory_synced_ = false;
  mutable std::mutex state_mutex_;
  CartridgeState state_;
};

}  // namespace fta::tape
