// The commands that attach to a job, against real processes.
#include <gmock/gmock.h>

#include "testing/harness/faults/director.h"
#include "tests/support/checks.h"
#include "tests/support/shell.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class Commands : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(eventually("holdfast get team/4/start >/dev/null 2>&1")); }

  Ran run(const std::string& script) {
    return shell("export HOLDFAST_DIR=" + job_.directory().string() + "; cd " +
                 scratch_.path().string() + "; " + script);
  }

  bool eventually(const std::string& script) {
    return core::eventually([&] { return run(script).code == 0; }, 60s, 100ms);
  }

  tools::ScratchDirectory scratch_;
  tools::Job job_{
      {.shape = {.nodes = 8, .nodes_per_domain = 2},
       .command = {kHoldfast, "bench", "--in-job", "--mode=idle", "--keys=100", "--seconds=600"}}};
};

TEST_F(Commands, AValueOfAnyBytesComesBackUnchanged) {
  EXPECT_EQ(run("head -c 3000000 /dev/urandom > in && holdfast put blob < in && "
                "holdfast get blob > out && cmp in out")
                .code,
            0);
  EXPECT_EQ(run("echo ignored | holdfast put empty '' >/dev/null && holdfast get empty").output,
            "");
  EXPECT_EQ(run("holdfast get empty").code, 0);
}

TEST_F(Commands, WordsThatMeanSomethingToTheParserAreKeptAsTheyAre) {
  for (const std::string word : {"++", "%%", "{}", "[]", "[a,b]", "[[a]]", "get", "a,b", "\"a\"",
                                 " a ", "+\x1f\x1f", "/a", "010", "a=b"}) {
    const std::string quoted = " '" + word + "'";
    EXPECT_EQ(run("holdfast put" + quoted + quoted + " >/dev/null && holdfast get" + quoted).output,
              word);
    EXPECT_EQ(run("holdfast scan" + quoted + " | wc -l").output, "1\n") << word;
  }
}

TEST_F(Commands, ExitCodesTellMissingFromConflictFromFailure) {
  EXPECT_EQ(run("holdfast get task").code, 2);
  const auto version = run("holdfast put task mine --if-version 0 --json").json()["version"];
  const Ran lost = run("holdfast put task yours --if-version 0 --json");
  EXPECT_EQ(lost.code, 3);
  EXPECT_EQ(lost.json()["version"], version);
  EXPECT_EQ(run("holdfast put task done --if-version " + version.dump()).code, 0);
  EXPECT_EQ(run("holdfast get task --json").json()["value"], "done");

  for (const char* bad : {"put endless < /dev/zero", "get ''", "locate ''", "get --base64 %",
                          "get task --dir /nonexistent", "get task > /dev/full"}) {
    EXPECT_EQ(run(std::string("holdfast ") + bad).code, 1) << bad;
  }
}

TEST_F(Commands, OddKeysStayText) {
  ASSERT_EQ(run(R"sh(holdfast put "$(printf 'odd\n\033[2J')" 1)sh").code, 0);
  ASSERT_EQ(run("printf '\\377' | holdfast put --base64 AP8=").code, 0);
  EXPECT_EQ(run("holdfast scan odd").output, "\"odd\\n\\x1b[2J\"\n");
  EXPECT_EQ(run("holdfast scan odd --json").json()["key"], "odd\n\x1b[2J");
  EXPECT_EQ(run("holdfast scan --base64 AA== --json").json()["key_base64"], "AP8=");
  EXPECT_EQ(run("holdfast get --base64 AP8= --json").json()["value_base64"], "/w==");
  EXPECT_EQ(run("holdfast scan load/ | sort -u | wc -l").output, "100\n");
}

TEST_F(Commands, LocateShowsARouteThatEndsAtThePrimary) {
  const auto place = run("holdfast locate some-key --from 5 --json").json();
  ASSERT_EQ(place["holders"].size(), 4);
  EXPECT_EQ(place["holders"][0]["state"], "primary");
  EXPECT_EQ(place["route"].front(), 5);
  EXPECT_EQ(place["route"].back(), place["holders"][0]["rank"]);
  EXPECT_THAT(run("holdfast locate some-key").output, HasSubstr("chassis3"));
}

TEST_F(Commands, ASnapshotLoadsIntoAnotherJob) {
  ASSERT_EQ(run("holdfast put kept 42 && holdfast snapshot saved").code, 0);
  EXPECT_EQ(run("holdfast snapshot saved").code, 1);
  const tools::Job restored({.shape = {.nodes = 5},
                             .command = {kPrograms + "/tidewater", "1", "1", "600"},
                             .environment = {{"HOLDFAST_RESTORE", scratch_.path() / "saved"}}});
  EXPECT_TRUE(eventually("test \"$(holdfast get kept --dir " + restored.directory().string() +
                         " 2>&1)\" = 42"));
}

TEST_F(Commands, StatusFollowsTheLossOfRankZerosChassis) {
  EXPECT_TRUE(eventually("holdfast status --interval 0.1 | grep -q ^SAFE"));
  harness::apply(job_, FaultKind::kPowerLoss, std::vector<core::NodeId>{{0}, {1}});
  ASSERT_TRUE(eventually("holdfast status --interval 0.1 | grep -q 'chassis0: 2 silent'"));
  const Ran status = run("holdfast status --interval 0.1 --json");
  EXPECT_EQ(status.code, 0);
  EXPECT_EQ(status.json()["verdict"], "degraded");
  EXPECT_EQ(status.json()["survives"]["nodes"], 2);
  EXPECT_GE(status.json()["data"]["keys"], 100);
  EXPECT_THAT(run("holdfast status --interval 0.1 --prometheus").output,
              HasSubstr("holdfast_domain_ranks_down{domain=\"chassis0\"} 2\n"));

  harness::apply(job_, FaultKind::kKill, std::vector<core::NodeId>{{0}, {1}});
  harness::apply(job_, FaultKind::kPause, std::vector<core::NodeId>{{2}, {3}, {4}, {5}});
  EXPECT_TRUE(eventually("holdfast status --interval 0.1; test $? = 2"));
}

}  // namespace
}  // namespace holdfast::harness
