#include "catalog_member/sync_method.h"

#include <gtest/gtest.h>

namespace fta::catalog_member {
namespace {

TEST(SyncMethod, SyncsTheFileSystemOnlyWithLittleUnwrittenData) {
  EXPECT_TRUE(has_little_unwritten_data("MemFree: 900000 kB\nDirty:  200000 kB\nWriteback:  0 kB\n"));
  EXPECT_FALSE(has_little_unwritten_data("MemFree: 9 kB\nDirty:  200000 kB\nWriteback:  100000 kB\n"));
}

TEST(SyncMethod, SyncsEachFileIfTheAmountIsUnknown) { EXPECT_FALSE(has_little_unwritten_data("")); }

}  // namespace
}  // namespace fta::catalog_member
