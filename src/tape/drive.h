// A TapeDrive with its status and its accounting: every second belongs to one DriveActivity.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "catalog/tape_operations.h"
#include "tape/tape_drive.h"

namespace fta::tape {

// What has been read back from the loaded cartridge. It stays valid while the drive holds the cartridge's lock.
struct CheckedState {
  std::optional<Label> label;
  int64_t end_position = 0;  // The trailer that ends here is the recorded one.
};

// The commands belong to the drive's thread. get_status and add_counters are thread-safe.
class Drive {
 public:
  // `on_change` is called when the loaded tape or the faulty flag changes.
  Drive(DriveId drive_id, std::string name, std::unique_ptr<TapeDrive> device, std::function<void()> on_change);

  // Does nothing if the tape is loaded. First unloads any other, or a cartridge that has left the library.
  Status load(const catalog::MountOrder& order, double timeout_s, const std::stop_token& stop);
  Status unload();  // Does nothing without a tape.
  Status locate(int64_t position);
  Status read(std::span<char> buffer);
  Status write(std::string_view data);
  Status flush();
  ByteSource make_source();

  void set_activity(catalog::DriveActivity activity);
  void set_faulty(bool is_faulty);
  void count_repack_bytes(int64_t file_size);

  // For an I/O error in the check of the loaded tape. Returns whether any read has succeeded since that tape's previous
  // such error in this drive, and false if it had none.
  bool record_check_error();

  // The sequence number changes exactly when another field does.
  catalog::DriveStatus get_status() const;
  void add_counters(std::map<std::string, double>& counters) const;

  const std::string& get_drive_name() const { return name_; }
  TapeDrive& get_device() { return *device_; }
  CheckedState& get_checked_state() { return checked_state_; }

 private:
  void set_loaded_tape(TapeId tape_id);
  void update_position(int64_t read_bytes, int64_t written_bytes);

  const std::string name_;
  const std::unique_ptr<TapeDrive> device_;
  const std::function<void()> on_change_;
  CheckedState checked_state_;

  mutable std::mutex mutex_;
  catalog::DriveStatus status_;
  double activity_start_s_;
  std::map<catalog::DriveActivity, double> activity_durations_s_;
  int64_t mount_count_ = 0;
  int64_t read_bytes_ = 0;
  std::map<TapeId, int64_t> read_bytes_at_check_error_;
  int64_t written_bytes_ = 0;
  int64_t repack_written_bytes_ = 0;  // Without framing.
};

}  // namespace fta::tape
