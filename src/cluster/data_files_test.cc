#include "cluster/data_files.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "cluster/table_lengths.h"
#include "common/random.h"

namespace fta::cluster {
namespace {

using testing::HasSubstr;

constexpr uint32_t kSegmentIdCount = 1 << 20;
constexpr size_t kPageBytes = 8192;
constexpr size_t kSegmentBytes = 32 * kPageBytes;

// Returns the error of a data directory with these file sizes, or "complete".
std::string check_files(uint32_t next_transaction_id, const std::map<std::string, size_t>& sizes,
                        const std::string& manifest = "") {
  const std::filesystem::path directory = testing::TempDir() + generate_random_id();
  for (const char* name : {"base/5", "global", "pg_xact"}) std::filesystem::create_directories(directory / name);
  for (const auto& [name, size] : sizes) std::ofstream(directory / name) << std::string(size, '\0');
  if (!manifest.empty()) std::ofstream(directory / kTableLengthsPath) << manifest;
  const Status status = check_data_files(directory, next_transaction_id);
  std::filesystem::remove_all(directory);
  return status ? "complete" : status.error().message;
}

TEST(DataFiles, AcceptsWhatCheckpointsAndVacuumLeaveInPgXact) {
  EXPECT_EQ(check_files(4 * kPageBytes, {{"pg_xact/0000", kPageBytes}}), "complete");
  EXPECT_EQ(check_files(kSegmentIdCount, {{"pg_xact/0000", kSegmentBytes}}), "complete");
  EXPECT_EQ(check_files(700, {{"pg_xact/0000", kPageBytes}, {"pg_xact/0001", 0}}), "complete");
  EXPECT_EQ(check_files(10 * kSegmentIdCount + 1, {{"pg_xact/0009", kSegmentBytes}, {"pg_xact/000A", kPageBytes}}),
            "complete");
  EXPECT_EQ(check_files(700, {{"pg_xact/0FFF", kSegmentBytes}, {"pg_xact/0000", kPageBytes}}), "complete");
  // Vacuum has removed the checkpoint's segment since.
  EXPECT_EQ(check_files(kSegmentIdCount - 1, {{"pg_xact/0001", kPageBytes}}), "complete");
}

TEST(DataFiles, NamesAMissingOrTruncatedPgXactSegment) {
  EXPECT_THAT(check_files(700, {}), HasSubstr("pg_xact/0000"));
  EXPECT_THAT(check_files(4 * kPageBytes + 1, {{"pg_xact/0000", kPageBytes}}), HasSubstr("pg_xact/0000"));
  EXPECT_THAT(check_files(kSegmentIdCount + 1, {{"pg_xact/0000", kSegmentBytes}}), HasSubstr("pg_xact/0001"));
  EXPECT_THAT(check_files(700, {{"pg_xact/0FFF", kPageBytes}, {"pg_xact/0000", kPageBytes}}),
              HasSubstr("pg_xact/0FFF"));
  EXPECT_THAT(check_files(700, {{"pg_xact/0FFE", kSegmentBytes}, {"pg_xact/0000", kPageBytes}}),
              HasSubstr("pg_xact/0FFF"));
}

TEST(DataFiles, NamesAMissingFileOfATableButNotOfAnIndex) {
  const auto check_names = [](const std::vector<std::string>& names) {
    std::map<std::string, size_t> sizes = {{"pg_xact/0000", kPageBytes}};
    for (const std::string& name : names) sizes["base/5/" + name] = 0;
    return check_files(700, sizes);
  };
  EXPECT_EQ(check_names({"7", "7.1", "7.2", "7_vm", "8.2", "8_fsm", "t3_9_vm"}), "complete");
  EXPECT_THAT(check_names({"7_vm"}), HasSubstr("base/5/7 is missing"));
  EXPECT_THAT(check_names({"7", "7.2", "7_vm"}), HasSubstr("base/5/7.1 is missing"));
}

TEST(DataFiles, NamesATableFileThatIsShorterThanInTheManifest) {
  const std::map<std::string, size_t> sizes = {{"pg_xact/0000", kPageBytes}, {"base/5/7", 2 * kPageBytes}};
  EXPECT_EQ(check_files(700, sizes, R"({"base/5/7": 16384, "base/5/8": 0})"), "complete");
  EXPECT_EQ(check_files(700, sizes, R"({"base/5/7": 24576, "base)"), "complete");  // Torn.
  EXPECT_THAT(check_files(700, sizes, R"({"base/5/7": 24576})"), HasSubstr("base/5/7 has 16384 bytes"));
  EXPECT_THAT(check_files(700, sizes, R"({"base/5/7.1": 8192})"), HasSubstr("base/5/7.1 has 0 bytes"));
}

}  // namespace
}  // namespace fta::cluster
