#include "command/launcher/job.h"

#include <gmock/gmock.h>

#include "testing/harness/faults/director.h"
#include "tests/support/checks.h"
#include "tests/support/shell.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

// Waits for a rank to write a line to a file.
std::string line_of(const std::filesystem::path& file) {
  return core::eventually([&] { return !core::first_line(file).empty(); }) ? core::first_line(file)
                                                                           : "nothing";
}

bool ends_soon(const std::string& process) {
  return core::eventually([&] {
    const std::string line = core::first_line("/proc/" + process + "/stat");
    return line.empty() || line.find(") Z ") != std::string::npos;
  });
}

// Starts `holdfast run` as the only rank of an outer job.
tools::Job launcher(const std::string& story) {
  return tools::Job(
      {.command = {kHoldfast, "run", "--quiet", "--nodes", "3", "--", "sh", "-c", story}});
}

int exit_code_of(const std::string& story) { return launcher(story).reap(30s).at(0).code; }

TEST(Job, TellsEachRankWhereItRunsAndRestartsIt) {
  tools::Job job({.shape = {4, 2, 2},
                  .command = {"sh", "-c",
                              "echo $HOLDFAST_SIZE $HOLDFAST_NODE $HOLDFAST_DOMAIN "
                              ">$HOLDFAST_DIR/$HOLDFAST_RANK.$HOLDFAST_RESTARTS; exec sleep 60"}});
  EXPECT_EQ(line_of(job.directory() / "5.0"), "8 node2 chassis1");
  const std::vector<core::NodeId> victim = {{2}};
  harness::apply(job, FaultKind::kKill, victim);
  harness::undo(job, FaultKind::kKill, victim);
  EXPECT_EQ(line_of(job.directory() / "5.1"), "8 node2 chassis1");
  EXPECT_THAT(job.reap(0s), testing::ElementsAre(testing::FieldsAre(core::Rank{4}, 0, SIGKILL),
                                                 testing::FieldsAre(core::Rank{5}, 0, SIGKILL)));
  EXPECT_EQ(job.running(), 8);
}

TEST(Job, NamesAProgramThatCannotRun) {
  EXPECT_THAT([] { tools::Job({.command = {"/no/such/program"}}); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("/no/such/program")));
}

TEST(Job, TakesItsRanksChildrenAlong) {
  std::string child;
  {
    const tools::Job job(
        {.command = {"sh", "-c", "sleep 60 & echo $! >$HOLDFAST_DIR/child; wait"}});
    child = line_of(job.directory() / "child");
  }
  ASSERT_NE(child, "nothing");
  EXPECT_TRUE(ends_soon(child));
}

TEST(Run, OutlivesAKilledRankButReportsAFailedOne) {
  EXPECT_EQ(exit_code_of("[ $HOLDFAST_RANK != 0 ] || kill -KILL $$; sleep 0.1"), 0);
  EXPECT_EQ(exit_code_of("[ $HOLDFAST_RANK != 1 ] || exit 7"), 7);
  EXPECT_EQ(exit_code_of("kill -KILL $$"), 128 + SIGKILL);
}

TEST(Run, LeavesNoRankBehindWhenInterruptedOrKilled) {
  for (const int signal : {SIGTERM, SIGKILL}) {
    tools::Job outer = launcher("echo $$ >$HOLDFAST_DIR/$HOLDFAST_RANK; exec sleep 60");
    const std::string rank = line_of(outer.directory() / "2");
    ASSERT_NE(rank, "nothing");
    outer.signal({0}, signal);
    EXPECT_EQ(outer.reap(30s).at(0).code, signal == SIGTERM ? 128 + SIGTERM : 0);
    EXPECT_TRUE(ends_soon(rank));
  }
}

}  // namespace
}  // namespace holdfast::harness
