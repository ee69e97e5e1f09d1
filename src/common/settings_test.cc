#include "common/settings.h"

#include <gmock/gmock.h>

namespace fta {
namespace {

TEST(Settings, DefaultMountTakesSeveralSeconds) { EXPECT_GE(Settings{}.mount_s, 3); }

TEST(Settings, AcceptsTheUnitsOfEachSuffix) {
  Settings settings;
  for (const char* assignment : {"buffer_capacity_bytes=2PB", "tape_capacity_bytes=1.5 GiB", "reclaim_deadline_s=90d",
                                 "drive_rate_bytes_per_s=400MB/s", "flush_s=20ms", "drives=4e2", "allow_plaintext=true",
                                 "catalog_parameters=work_mem=8MB,jit=off"}) {
    ASSERT_TRUE(apply_assignment(settings, assignment)) << assignment;
  }
  EXPECT_EQ(settings.buffer_capacity_bytes, 2'000'000'000'000'000);
  EXPECT_EQ(settings.tape_capacity_bytes, int64_t{3} << 29);
  EXPECT_EQ(settings.drive_rate_bytes_per_s, 400'000'000);
  EXPECT_DOUBLE_EQ(settings.reclaim_deadline_s, 90 * 86'400);
  EXPECT_DOUBLE_EQ(settings.flush_s, 0.02);
  EXPECT_EQ(settings.drives, 400);
  EXPECT_TRUE(settings.allow_plaintext);
  EXPECT_THAT(settings.catalog_parameters, testing::ElementsAre("work_mem=8MB", "jit=off"));
}

TEST(Settings, IgnoresTheCaseOfUnitsAndKeywords) {
  Settings settings;
  for (const char* assignment : {"tape_capacity_bytes = 18tb", "buffer_capacity_bytes=1 GIB", "mount_s=2 Min",
                                 "log_level=WARNING", "allow_plaintext=Yes", "scheduling_policy=FIFO"}) {
    ASSERT_TRUE(apply_assignment(settings, assignment)) << assignment;
  }
  ASSERT_TRUE(assign_setting(settings, "third_party_copy_hosts", json::array{"a.test", "*.b.test"}));
  EXPECT_EQ(settings.tape_capacity_bytes, 18'000'000'000'000);
  EXPECT_EQ(settings.buffer_capacity_bytes, 1 << 30);
  EXPECT_DOUBLE_EQ(settings.mount_s, 120);
  EXPECT_EQ(settings.log_level, "warning");
  EXPECT_TRUE(settings.allow_plaintext);
  EXPECT_EQ(settings.scheduling_policy, SchedulingPolicy::fifo);
  EXPECT_EQ(settings.third_party_copy_hosts, "a.test,*.b.test");
}

TEST(Settings, NamesTheKeyOfAnInvalidAssignment) {
  for (const std::string assignment :
       {"drive=1", "drives", "drives=", "drives=1.5", "drives=-1", "drives=3e10", "drives=2GB", "mount_s=nan",
        "mount_s=1MB", "tape_capacity_bytes=1MB/s", "tape_capacity_bytes=1e30", "allow_plaintext=1",
        "drive_rate_bytes_per_s=3Gb/s"}) {
    Settings settings;
    const Status status = apply_assignment(settings, assignment);
    ASSERT_FALSE(status) << assignment;
    EXPECT_THAT(status.error().message, testing::HasSubstr(assignment.substr(0, assignment.find('='))));
  }
}

TEST(Settings, ValidatesRanges) {
  Settings settings;
  EXPECT_TRUE(validate_settings(settings));
  settings.lease_timeout_s = settings.heartbeat_interval_s;
  EXPECT_THAT(validate_settings(settings).error().message, testing::HasSubstr("lease_timeout_s"));
}

TEST(ClusterConfig, SurvivesSavingAndLoading) {
  ClusterConfig config{.cluster_id = "id", .nodes = {{.name = "buffer-0", .host = "::1", .port = 80}}};
  config.settings.mount_s = 0.25;
  const std::filesystem::path path = testing::TempDir() + "fta-config-" + std::to_string(::getpid());
  ASSERT_TRUE(save_cluster_config(path, config));
  const ClusterConfig loaded = load_cluster_config(path).value();
  std::filesystem::remove(path);
  EXPECT_EQ(list_settings(loaded.settings), list_settings(config.settings));
  EXPECT_EQ(get_node_url(loaded, loaded.nodes.at(0)), "http://[::1]:80");
}

}  // namespace
}  // namespace fta
