#include "tape/simulated_drive.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <utility>

#include "common/fault_point.h"
#include "common/progress.h"

namespace fta::tape {
namespace {

constexpr double kMaxOvershootS = 0.01;  // A longer delay is a stall of the process, which the drive cannot make up.
constexpr double kLockPollIntervalS = 0.01;
constexpr int64_t kWritebackBytes = 8 << 20;
constexpr int64_t kCachedBytes = 8 * kWritebackBytes;  // Behind a streaming head.
constexpr int64_t kStoredPositionStepCount = 1000;     // Resolution of the head position that survives a crash.

// The bytes of the memory file on which drives take shared locks, which end with their process.
constexpr off_t kRequestLockOffset = 0;      // Held while a drive waits for the cartridge.
constexpr off_t kMemoryWriteLockOffset = 1;  // See store_state.

Status set_byte_lock(const File& file, off_t offset, int16_t type) {
  struct flock request = {.l_type = type, .l_start = offset, .l_len = 1};
  if (::fcntl(file.get_descriptor(), F_OFD_SETLK, &request) != 0) return make_system_error("lock", file.get_path());
  return {};
}

// Ignores the locks that were taken through `file` itself.
bool is_byte_locked(const File& file, off_t offset) {
  struct flock probe = {.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  return ::fcntl(file.get_descriptor(), F_OFD_GETLK, &probe) == 0 && probe.l_type != F_UNLCK;
}

}  // namespace

SimulatedDrive::SimulatedDrive(std::string name, std::filesystem::path library_directory, const TapeSettings& settings,
                               std::stop_token shutdown, DriveClock clock)
    : name_(std::move(name)),
      library_directory_(std::move(library_directory)),
      settings_(settings),
      shutdown_(std::move(shutdown)),
      clock_(std::move(clock)) {}

Status SimulatedDrive::load(const std::string& tape_name, int64_t capacity_bytes, double timeout_s,
                            const std::stop_token& stop) {
  FTA_CHECK(tape_file_.get_descriptor() < 0 && capacity_bytes > 0);
  capacity_bytes_ = capacity_bytes;
  Status status = acquire_cartridge(tape_name, timeout_s, stop).and_then([&] { return complete_load(); });
  if (!status) release_cartridge();
  return status;
}

Status SimulatedDrive::acquire_cartridge(const std::string& tape_name, double timeout_s, const std::stop_token& stop) {
  FTA_TRY(create_synced_directories(library_directory_));
  tape_file_ = FTA_TRY(File::open(get_tape_path(library_directory_, tape_name), O_RDWR | O_CREAT));
  memory_file_ = FTA_TRY(File::open(get_memory_path(library_directory_, tape_name), O_RDWR | O_CREAT));
  const auto try_acquire = [&]() -> Result<bool> {
    return FTA_TRY(tape_file_.try_lock()) && !is_byte_locked(memory_file_, kMemoryWriteLockOffset);
  };
  if (FTA_TRY(try_acquire())) return {};
  const File request_file = FTA_TRY(File::open(memory_file_.get_path(), O_RDONLY));
  FTA_TRY(set_byte_lock(request_file, kRequestLockOffset, F_RDLCK));
  const double deadline_s = clock_.get_time_s() + timeout_s;
  while (!FTA_TRY(try_acquire())) {
    if (clock_.get_time_s() >= deadline_s) {
      return make_error(ErrorCode::timeout, "another drive has held tape {} for {} s", tape_name, timeout_s);
    }
    if (stop.stop_requested() || !clock_.sleep(kLockPollIntervalS, shutdown_)) {
      return make_error(ErrorCode::cancelled, "the load of tape {} was cancelled", tape_name);
    }
  }
  return {};
}

Status SimulatedDrive::complete_load() {
  const double start_s = clock_.get_time_s();
  state_ = FTA_TRY(read_cartridge_state(memory_file_));
  const double recovery_s = state_.head_position ? get_locate_s(*state_.head_position) + settings_.unmount_s : 0;
  FTA_TRY(complete_command(start_s, recovery_s));
  position_ = stored_position_ = writeback_position_ = cached_position_ = unsynced_bytes_ = 0;
  is_directory_synced_ = false;
  const double load_start_s = clock_.get_time_s();
  FTA_TRY(store_head_position(0));
  FTA_TRY(complete_command(load_start_s, settings_.mount_s));
  if (!is_fault_injected("drive.mount_error")) return {};
  FTA_TRY(store_head_position(std::nullopt));
  return make_error(ErrorCode::io_error, "drive {}: injected mount error", name_);
}

bool SimulatedDrive::is_cartridge_requested() const { return is_byte_locked(memory_file_, kRequestLockOffset); }

Status SimulatedDrive::unload() {
  Status status = complete_command(clock_.get_time_s(), get_locate_s(position_) + settings_.unmount_s).and_then([&] {
    return store_head_position(std::nullopt);
  });
  release_cartridge();
  return status;
}

void SimulatedDrive::release_cartridge() {
  memory_file_ = File();
  tape_file_ = File();
  position_ = 0;
}

Status SimulatedDrive::locate(int64_t position) {
  const double start_s = clock_.get_time_s();
  // Position 0 is reachable without the tape's directory, so a rewind always works.
  if (position != 0 && (position < 0 || position > FTA_TRY(get_end_of_data()))) {
    return make_error(ErrorCode::corrupt, "position {} is beyond the end of data of {}", position,
                      tape_file_.get_path());
  }
  FTA_TRY(complete_command(start_s, get_locate_s(std::abs(position - position_))));
  cached_position_ = position;
  return move_head(position);
}

Status SimulatedDrive::read(std::span<char> buffer) {
  const double start_s = clock_.get_time_s();
  if (is_fault_injected("drive.read_error") || (position_ == 0 && is_fault_injected("drive.label_read_error")) ||
      (position_ >= kLabelBytes && is_fault_injected("drive.file_read_error"))) {
    return make_error(ErrorCode::io_error, "drive {}: injected read error", name_);
  }
  const size_t byte_count = FTA_TRY(tape_file_.read_at(position_, buffer));
  if (byte_count > 0 && is_fault_injected("drive.corrupt_read")) buffer[byte_count / 2] ^= 1;
  FTA_TRY(move_head(position_ + static_cast<int64_t>(byte_count)));
  FTA_TRY(complete_command(start_s, get_transfer_s(byte_count)));
  if (byte_count == buffer.size()) return {};
  return make_error(ErrorCode::corrupt, "{} ends at position {}", tape_file_.get_path(), position_);
}

Status SimulatedDrive::write(std::string_view data) {
  const double start_s = clock_.get_time_s();
  const int64_t end_position = position_ + std::ssize(data);
  if (end_position > capacity_bytes_) {
    return make_error(ErrorCode::end_of_tape, "{} bytes at position {} exceed the capacity of {} bytes", data.size(),
                      position_, capacity_bytes_);
  }
  FTA_TRY(erase());
  FTA_TRY(tape_file_.write_at(position_, data));
  unsynced_bytes_ += std::ssize(data);
  if (!data.empty() && is_fault_injected("drive.corrupt_write")) {
    const size_t index = data.size() / 2;
    FTA_TRY(
        tape_file_.write_at(position_ + static_cast<int64_t>(index), std::string(1, static_cast<char>(~data[index]))));
  }
  // Without early writeback, the sync in flush would take far longer than flush_s. That sync reports the errors.
  writeback_position_ = std::min(writeback_position_, position_);
  if (const int64_t byte_count = end_position - writeback_position_; byte_count >= kWritebackBytes) {
    ::sync_file_range(tape_file_.get_descriptor(), writeback_position_, byte_count, SYNC_FILE_RANGE_WRITE);
    writeback_position_ = end_position;
  }
  FTA_TRY(move_head(end_position));
  return complete_command(start_s, get_transfer_s(data.size()));
}

Status SimulatedDrive::erase() {
  if (is_fault_injected("drive.write_error")) {
    return make_error(ErrorCode::io_error, "drive {}: injected write error", name_);
  }
  const int64_t tail_bytes = FTA_TRY(check_data_before_head()) - position_;
  if (tail_bytes == 0) return {};
  const ExpectedWait wait(static_cast<double>(tail_bytes) / kMinDiskBytesPerS);
  return tape_file_.truncate(position_);
}

Status SimulatedDrive::flush() {
  const double start_s = clock_.get_time_s();
  {
    const ExpectedWait wait(static_cast<double>(std::exchange(unsynced_bytes_, 0)) / kMinDiskBytesPerS);
    FTA_TRY(tape_file_.sync());
  }
  if (!is_directory_synced_) FTA_TRY(sync_directory(library_directory_));
  is_directory_synced_ = true;
  FTA_TRY(complete_command(start_s, settings_.flush_s));
  FTA_TRY(check_data_before_head());
  return {};
}

Result<int64_t> SimulatedDrive::get_end_of_data() const {
  struct stat attributes {};
  if (::fstat(tape_file_.get_descriptor(), &attributes) != 0) return make_system_error("stat", tape_file_.get_path());
  struct stat named {};
  if (::stat(tape_file_.get_path().c_str(), &named) != 0 || named.st_dev != attributes.st_dev ||
      named.st_ino != attributes.st_ino) {
    return make_error(ErrorCode::io_error, "{} was removed while it was loaded", tape_file_.get_path());
  }
  return attributes.st_size;
}

// Returns the end of data. A write after an outside truncation would leave a hole and still succeed.
Result<int64_t> SimulatedDrive::check_data_before_head() const {
  const int64_t end_of_data = FTA_TRY(get_end_of_data());
  if (end_of_data >= position_) return end_of_data;
  return make_error(ErrorCode::io_error, "{} was truncated to {} bytes with the head at position {}",
                    tape_file_.get_path(), end_of_data, position_);
}

std::optional<CartridgeMemory> SimulatedDrive::read_memory() const {
  const std::scoped_lock lock(state_mutex_);
  return state_.memory;
}

Status SimulatedDrive::write_memory(const CartridgeMemory& memory) {
  {
    const std::scoped_lock lock(state_mutex_);
    state_.memory = memory;
    FTA_TRY(store_state());
  }
  return memory_file_.sync();
}

Status SimulatedDrive::move_head(int64_t position) {
  position_ = position;
  // A tape has no cache, and reusing these pages costs far less than allocating others.
  if (position - cached_position_ >= kCachedBytes + kWritebackBytes) {
    const int64_t end_position = (position - kCachedBytes) / kWritebackBytes * kWritebackBytes;
    ::posix_fadvise(tape_file_.get_descriptor(), cached_position_, end_position - cached_position_,
                    POSIX_FADV_DONTNEED);
    cached_position_ = end_position;
  }
  if (std::abs(position - stored_position_) <= capacity_bytes_ / kStoredPositionStepCount) return {};
  stored_position_ = position;
  return store_head_position(position);
}

Status SimulatedDrive::store_head_position(std::optional<int64_t> position) {
  const std::scoped_lock lock(state_mutex_);
  state_.head_position = position;
  const Status status = store_state();
  return !status && get_end_of_data() ? status : Status{};  // A cartridge that has left the library can still move.
}

// The lock of a tape file that has left the library excludes no drive, so the memory file can be a successor's. A load
// waits for the byte lock, so a write that has passed the check precedes the successor's first access.
Status SimulatedDrive::store_state() {
  FTA_TRY(set_byte_lock(memory_file_, kMemoryWriteLockOffset, F_RDLCK));
  Status status = get_end_of_data().and_then([&](int64_t) {
    FTA_FAULT_POINT(("drive.before_memory_write." + name_).c_str());
    return write_cartridge_state(memory_file_, state_);
  });
  FTA_TRY(set_byte_lock(memory_file_, kMemoryWriteLockOffset, F_UNLCK));
  return status;
}

double SimulatedDrive::get_locate_s(int64_t distance_bytes) const {
  return settings_.full_locate_s * static_cast<double>(distance_bytes) / static_cast<double>(capacity_bytes_);
}

double SimulatedDrive::get_transfer_s(size_t byte_count) const {
  return static_cast<double>(byte_count) / static_cast<double>(settings_.drive_rate_bytes_per_s);
}

bool SimulatedDrive::is_fault_injected([[maybe_unused]] const char* point) const {
  return FTA_INJECT_ERROR(point) || FTA_INJECT_ERROR((point + ("." + name_)).c_str()) ||
         FTA_INJECT_ERROR((point + ("." + std::filesystem::path(tape_file_.get_path()).stem().native())).c_str());
}

// Only the delay of the previous return is deducted. The time between two commands is never made up.
Status SimulatedDrive::complete_command(double start_s, double duration_s) {
  const double deadline_s = start_s - overshoot_s_ + duration_s;
  const double remaining_s = deadline_s - clock_.get_time_s();
  if (shutdown_.stop_requested() || (remaining_s > 0 && !clock_.sleep(remaining_s, shutdown_))) {
    return make_error(ErrorCode::cancelled, "drive {} is shutting down", name_);
  }
  overshoot_s_ = std::clamp(clock_.get_time_s() - deadline_s, 0.0, kMaxOvershootS);
  return {};
}

}  // namespace fta::tape
