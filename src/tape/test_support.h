// A temporary library and a simulated clock for the unit tests.
#pragma once

#include <gtest/gtest.h>

#include <utility>

#include "common/checksum.h"
#include "common/random.h"
#include "tape/cartridge_writer.h"
#include "tape/record.h"
#include "tape/simulated_drive.h"

namespace fta::tape {

template <class T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

inline Result<catalog::ImportedFile> append_file(CartridgeWriter& writer, FileId file_id, int copy_number,
                                                 const std::string& path, std::string_view content) {
  return writer.append({file_id, std::ssize(content), compute_adler32(content), copy_number, path},
                       make_memory_source(content));
}

class LibraryTest : public testing::Test {
 protected:
  static constexpr int64_t kCapacityBytes = 10'000;

  LibraryTest() { std::filesystem::create_directories(directory); }
  ~LibraryTest() override { std::filesystem::remove_all(directory); }

  std::unique_ptr<SimulatedDrive> make_drive(const std::string& name = "drive-0") {
    const DriveClock clock{[this] { return time_s; },
                           [this](double duration_s, const std::stop_token&) {
                             time_s += duration_s + overshoot_s;
                             if (on_sleep) on_sleep();
                             return true;
                           }};
    return std::make_unique<SimulatedDrive>(name, directory, settings, std::stop_token(), clock);
  }

  std::unique_ptr<SimulatedDrive> make_loaded_drive(const std::string& name = "drive-0") {
    auto drive = make_drive(name);
    EXPECT_TRUE(drive->load("T", kCapacityBytes, 0, {}));
    return drive;
  }

  // Returns the simulated time since the last call.
  double take_elapsed_s() { return time_s - std::exchange(measured_time_s, time_s); }

  const std::filesystem::path directory = testing::TempDir() + "fta-tape-" + generate_random_id();
  const std::filesystem::path tape_path = get_tape_path(directory, "T");
  const std::string cluster_id = std::string(32, 'a');
  const TapeSettings settings{
      .drive_rate_bytes_per_s = 1000, .mount_s = 3, .unmount_s = 5, .full_locate_s = 10, .flush_s = 0.5};
  double time_s = 0;
  double measured_time_s = 0;
  double overshoot_s = 0;
  std::function<void()> on_sleep;
};

}  // namespace fta::tape
