#include "node/logging.h"

#include <gtest/gtest.h>

#include "common/json.h"

namespace fta::node {
namespace {

TEST(LoggingTest, ARecordIsOneLineOfJson) {
  const std::string message = "file_id=7 path=/a\"\n{%v}";
  spdlog::memory_buf_t output;
  create_log_formatter("buffer-0")->clone()->format({"", spdlog::level::warn, message}, output);
  const std::string line = fmt::to_string(output);
  EXPECT_EQ(line.find('\n'), line.size() - 1);
  const json::value record = parse_json(line).value();
  EXPECT_EQ(record.at("message").as_string(), message);
  EXPECT_EQ(record.at("file_id").as_string(), "7");
  EXPECT_FALSE(record.as_object().contains("mount_id"));
  EXPECT_EQ(record.at("node").as_string(), "buffer-0");
  EXPECT_EQ(record.at("level").as_string(), "warning");
}

TEST(LoggingTest, RejectsAnUnknownLevel) { EXPECT_FALSE(configure_logging("buffer-0", "loud")); }

}  // namespace
}  // namespace fta::node
