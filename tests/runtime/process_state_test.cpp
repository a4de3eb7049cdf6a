#include "node/runtime/process_state.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "command/system/files.h"
#include "node/runtime/processor_gauge.h"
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

ProcessorUse use_by(const std::vector<pid_t>& job) {
  return ProcessorGauge().read([&] { return job; });
}

TEST(ProcessorGauge, CountsEachOfTheJobsProcessesOnceAndNoOther) {
  with_child_that_repeats(sched_getcpu, [](pid_t busy) {
    with_child_that_repeats(pause, [&](pid_t idle) {
      constexpr uint64_t kTicks = 5;
      const ProcessorUse before = use_by({idle});
      EXPECT_TRUE(eventually([&] {
        return use_by({busy}).job >= kTicks && use_by({idle}).programs >= before.programs + kTicks;
      }));
      kill(busy, SIGSTOP);
      waitpid(busy, nullptr, WUNTRACED);
      EXPECT_EQ(use_by({busy, busy}).job, use_by({busy}).job);
      const ProcessorUse after = use_by({idle});
      EXPECT_LT(after.job, kTicks);
      EXPECT_GT(after.all, before.all);
      EXPECT_EQ(after.scope, before.scope);
      EXPECT_NE(after.scope, use_by({idle, busy}).scope);
    });
  });
  EXPECT_EQ(use_by({}).all, 0U);
}

TEST(ProcessorGauge, TellsHowMuchOfTheTimeWasLatelyStolen) {
  const tools::ScratchDirectory scratch;
  const std::string path = scratch.path() / "stat";
  const auto write = [&](std::string_view ticks) {
    std::ofstream file(path);
    file << "cpu  1 1 1 1 1 1 1 999999 0 0\n";
    for (int core = 0; core < Cores::kMost; ++core) file << "cpu" << core << ' ' << ticks << '\n';
  };
  ProcessorGauge gauge(path.c_str());
  write("100 0 0 100 0 0 0 9000");
  EXPECT_EQ(gauge.stolen_share(), 0);
  write("110 0 5 110 0 0 0 9075");
  EXPECT_TRUE(eventually([&] { return gauge.stolen_share() == 0.75; }));
  write("200 0 5 120 0 0 0 9075");
  EXPECT_TRUE(eventually([&] { return gauge.stolen_share() == 0; }));
}

}  // namespace
}  // namespace holdfast::core
