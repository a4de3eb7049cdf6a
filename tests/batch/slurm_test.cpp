#include "command/batch/slurm.h"

#include <gtest/gtest.h>

namespace holdfast::tools {
namespace {

bool is_warning(const std::string& ending) {
  return has_warned_task("srun: error: n2: task 2: " + ending + "\n");
}

TEST(SrunMessages, AnySignalThatATaskWouldHavePassedOnIsAWarning) {
  for (const char* ending : {"Terminated", "User defined signal 2", "Hangup", "Alarm clock",
                             "CPU time limit exceeded (core dumped)", "Real-time signal 3"}) {
    EXPECT_TRUE(is_warning(ending)) << ending;
  }
}

TEST(SrunMessages, ATasksOwnFailureIsNoWarning) {
  for (const char* ending : {"Exited with exit code 1", "Killed", "Illegal instruction",
                             "Segmentation fault (core dumped)", "Interrupted system call"}) {
    EXPECT_FALSE(is_warning(ending)) << ending;
  }
}

}  // namespace
}  // namespace holdfast::tools
