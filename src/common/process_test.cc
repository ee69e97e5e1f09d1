#include "common/process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace fta {
namespace {

TEST(SignalProcess, ReachesOnlyAProcessWithTheTag) {
  const ProcessTag tag = get_own_tag();
  const pid_t pid = start_child({"/bin/sleep", "60"}).value();
  EXPECT_TRUE(signal_process(pid, {make_process_tag("another node")}, SIGKILL));
  EXPECT_TRUE(signal_process(pid, {tag}, SIGTERM));
  int status = 0;
  ASSERT_EQ(::waitpid(pid, &status, 0), pid);
  EXPECT_EQ(WTERMSIG(status), SIGTERM);
  EXPECT_TRUE(signal_process(pid, {tag}, SIGKILL));
}

TEST(SignalProcess, IgnoresTheIdOfAThread) {
  std::jthread([tag = get_own_tag()] { EXPECT_TRUE(signal_process(::gettid(), {tag}, SIGKILL)); }).join();
}

}  // namespace
}  // namespace fta
