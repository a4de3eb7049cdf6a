#include "runtime/process_state.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "tests/support/checks.h"

namespace holdfast::core {
namespace {

void with_child_that_repeats(int (*step)(), const std::function<void(pid_t)>& check) {
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    while (true) step();
  }
  check(child);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST(ProcessState, OneThatComputesIsRunnableUntilItIsStopped) {
  with_child_that_repeats(getppid, [](pid_t child) {
    EXPECT_TRUE(eventually([&] { return has_runnable_thread(child); }));
    kill(child, SIGSTOP);
    waitpid(child, nullptr, WUNTRACED);
    EXPECT_FALSE(has_runnable_thread(child));
  });
}

TEST(ProcessState, OneThatSleepsOrIsUnknownIsNotRunnable) {
  with_child_that_repeats(pause, [](pid_t child) {
    EXPECT_TRUE(eventually([&] { return !has_runnable_thread(child); }));
  });
  EXPECT_FALSE(has_runnable_thread(0));
}

}  // namespace
}  // namespace holdfast::core
