#include "catalog_member/server_log.h"

#include <gtest/gtest.h>

namespace fta::catalog_member {
namespace {

LogFinding classify_message(const std::string& sql_state, const std::string& message) {
  return classify_log_line(sql_state + " 2027-01-08 19:20:01.123 UTC [42] " + message);
}

TEST(ServerLog, OnlyAnUnreadablePageProvesDamage) {
  EXPECT_EQ(classify_message("XX001", "ERROR:  invalid page in block 3 of relation base/1/2"), LogFinding::damage);
  EXPECT_EQ(classify_message("58030", "ERROR:  could not read block 3 in file \"base/1/2\""), LogFinding::damage);
  EXPECT_EQ(classify_message("XX001", "ERROR:  missing chunk number 0 for toast value 7"), LogFinding::suspicion);
  EXPECT_EQ(classify_message("40P01", "ERROR:  deadlock detected"), LogFinding::none);
}

TEST(ServerLog, FindsAWaitForWal) {
  EXPECT_EQ(classify_message("00000", "LOG:  waiting for WAL to become available at 0/9002000"), LogFinding::wal_wait);
}

TEST(ServerLog, FindsUnreadableWal) {
  for (const char* message : {"could not read from log segment 000000010000000000000003, offset 0: Input/output error",
                              "could not open file \"pg_wal/000000010000000000000003\": Input/output error",
                              "could not read file \"pg_wal/00000002.history\": Input/output error"}) {
    EXPECT_EQ(classify_message("58030", std::string("ERROR:  ") + message), LogFinding::wal_read_error);
    EXPECT_EQ(classify_message("P0001", std::string("ERROR:  ") + message), LogFinding::none);
  }
  EXPECT_EQ(classify_message("58P01", "ERROR:  could not open file \"pg_wal/00000002.history\""),
            LogFinding::suspicion);
}

TEST(WalReadErrors, SporadicErrorsAreNotLasting) {
  WalReadErrors errors;
  for (int index = 0; index < 100; ++index) {
    // Retries begin at the start of the segment, so half of the errors can be at one position.
    errors.record_error("offset " + std::to_string(index % 2 == 0 ? 0 : index));
    EXPECT_FALSE(errors.has_lasting_error());
  }
}

TEST(WalReadErrors, StreamsThatFailInTurnAreLasting) {
  WalReadErrors errors;
  for (int index = 0; index < 8; ++index) {
    EXPECT_FALSE(errors.has_lasting_error());
    errors.record_error("offset " + std::to_string(index % 2));
  }
  EXPECT_TRUE(errors.has_lasting_error());
  errors.clear();
  EXPECT_FALSE(errors.has_lasting_error());
}

TEST(ServerLog, UserTextIsNoReport) {
  EXPECT_EQ(classify_message("P0001", "ERROR:  waiting for WAL to become available"), LogFinding::none);
  EXPECT_EQ(classify_message("P0001", "ERROR:  invalid page in block 3"), LogFinding::none);
  EXPECT_EQ(classify_log_line("\tXX001 [42] ERROR:  invalid page in block 3"), LogFinding::none);
}

}  // namespace
}  // namespace fta::catalog_member
