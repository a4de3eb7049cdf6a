// Jobs whose ranks are tests too: see rank/ending_rank.cpp.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "command/launcher/job.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr int kRanks = 8;

// Runs the job, and returns all that its ranks printed.
std::string run_ranks(const std::string& body, size_t survivors) {
  tools::Job job(
      {.shape = {.nodes = kRanks},
       .command = {"sh", "-c", "exec \"$0\" \"$@\" >>\"$HOLDFAST_DIR/output\" 2>&1",
                   HOLDFAST_BINARY_DIR "/bin/ending_rank", "--gtest_filter=Rank." + body}});
  size_t finished = 0;
  for (int waits = 0; job.running() > 0 && waits < 60; ++waits) {
    for (const tools::Exit& exit : job.reap(1s)) finished += exit.ok() ? 1 : 0;
  }
  std::string output = tools::read_file(job.directory() / "output");
  EXPECT_EQ(finished, survivors) << output;
  return output;
}

TEST(End, RanksThatFinishEarlyDoNotTakeTheDataAlong) {
  run_ranks("AllButTheLastFinishEarly", kRanks);
}

TEST(Repair, OneRankLogsADeath) {
  const std::string output = run_ranks("OneDies", kRanks - 1);
  std::vector<std::string> mentions;
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line);) {
    if (line.find("node3") != std::string::npos) mentions.push_back(line);
  }
  EXPECT_THAT(mentions, ElementsAre(HasSubstr("now dead"), HasSubstr("has closed without")))
      << output;
}

}  // namespace
}  // namespace holdfast::harness
