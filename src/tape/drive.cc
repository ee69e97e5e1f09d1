#include "tape/drive.h"

#include <utility>

#include "common/api.h"
#include "common/clock.h"

namespace fta::tape {

using catalog::DriveActivity;

Drive::Drive(DriveId drive_id, std::string name, std::unique_ptr<TapeDrive> device, std::function<void()> on_change)
    : name_(std::move(name)),
      device_(std::move(device)),
      on_change_(std::move(on_change)),
      status_{.drive_id = drive_id, .sequence_number = 1},
      activity_start_s_(get_monotonic_s()) {}

Status Drive::load(const catalog::MountOrder& order, double timeout_s, const std::stop_token& stop) {
  if (get_status().loaded_tape_id == order.tape_id && device_->get_end_of_data()) return {};
  FTA_TRY(unload());
  set_activity(DriveActivity::mount);
  FTA_TRY(device_->load(order.tape_name, order.capacity_bytes, timeout_s, stop));
  set_loaded_tape(order.tape_id);
  return {};
}

Status Drive::unload() {
  if (!get_status().loaded_tape_id) return {};
  set_activity(DriveActivity::rewind);
  const Status rewind_status = device_->locate(0);
  set_activity(DriveActivity::unmount);
  const Status unload_status = device_->unload();
  set_loaded_tape({});
  return rewind_status ? unload_status : rewind_status;
}

Status Drive::locate(int64_t position) {
  if (position == device_->get_position()) return {};
  set_activity(DriveActivity::locate);
  FTA_TRY(device_->locate(position));
  update_position(0, 0);
  return {};
}

Status Drive::read(std::span<char> buffer) {
  set_activity(DriveActivity::read);
  FTA_TRY(device_->read(buffer));
  update_position(std::ssize(buffer), 0);
  return {};
}

Status Drive::write(std::string_view data) {
  set_activity(DriveActivity::write);
  FTA_TRY(device_->write(data));
  update_position(0, std::ssize(data));
  return {};
}

Status Drive::flush() {
  set_activity(DriveActivity::flush);
  return device_->flush();
}

ByteSource Drive::make_source() {
  return [this](std::span<char> buffer) { return read(buffer); };
}

void Drive::set_activity(DriveActivity activity) {
  const std::scoped_lock lock(mutex_);
  if (activity == status_.activity) return;
  const double now_s = get_monotonic_s();
  activity_durations_s_[status_.activity] += now_s - std::exchange(activity_start_s_, now_s);
  status_.activity = activity;
  ++status_.sequence_number;
}

void Drive::set_faulty(bool is_faulty) {
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(status_.is_faulty, is_faulty) == is_faulty) return;
    ++status_.sequence_number;
  }
  on_change_();
}

void Drive::count_repack_bytes(int64_t file_size) {
  const std::scoped_lock lock(mutex_);
  repack_written_bytes_ += file_size;
}

void Drive::set_loaded_tape(TapeId tape_id) {
  checked_state_ = {};
  {
    const std::scoped_lock lock(mutex_);
    status_.loaded_tape_id = tape_id;
    status_.head_position = 0;
    ++status_.sequence_number;
    if (tape_id) ++mount_count_;
  }
  on_change_();
}

void Drive::update_position(int64_t read_bytes, int64_t written_bytes) {
  const std::scoped_lock lock(mutex_);
  read_bytes_ += read_bytes;
  written_bytes_ += written_bytes;
  status_.head_position = device_->get_position();
  ++status_.sequence_number;
}

bool Drive::record_check_error() {
  const std::scoped_lock lock(mutex_);
  int64_t& previous_bytes = read_bytes_at_check_error_.try_emplace(status_.loaded_tape_id, read_bytes_).first->second;
  return std::exchange(previous_bytes, read_bytes_) < read_bytes_;
}

catalog::DriveStatus Drive::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void Drive::add_counters(std::map<std::string, double>& counters) const {
  const auto get_key = [](DriveActivity activity) { return std::string(kDriveSecondsPrefix) + get_name(activity); };
  const std::scoped_lock lock(mutex_);
  counters["mount_count"] += static_cast<double>(mount_count_);
  counters["tape_read_bytes"] += static_cast<double>(read_bytes_);
  counters["tape_written_bytes"] += static_cast<double>(written_bytes_);
  counters["repack_written_bytes"] += static_cast<double>(repack_written_bytes_);
  for (const auto& [activity, duration_s] : activity_durations_s_) counters[get_key(activity)] += duration_s;
  counters[get_key(status_.activity)] += get_monotonic_s() - activity_start_s_;
}

}  // namespace fta::tape
