// One job as two launchers that share no files, and `holdfast check` on what they leave.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/support/blocks.h"
#include "tests/support/shell.h"
#include "tests/support/test_job.h"

namespace holdfast::harness {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

class Machines : public testing::Test {
 protected:
  // Runs `holdfast` on each machine, in the scratch directory. Fails if any machine's does.
  int holdfast(const std::string& arguments, uint32_t machines = 1) {
    return shell(fmt::format("cd {0} && HOLDFAST_RENDEZVOUS={1} HOLDFAST_SECRET={0} holdfast run "
                             "--quiet --nodes {2} -- sh -c 'holdfast {3} >output 2>&1; exit $?'",
                             scratch_.path().string(), core::free_address(), machines, arguments))
        .code;
  }

  [[nodiscard]] std::string output() const { return tools::read_file(scratch_.path() / "output"); }

  tools::ScratchDirectory scratch_;
};

TEST_F(Machines, EveryWriteOutsideTheSampleIsAuditedEvenIfItsWriterDied) {
  const std::string run = fmt::format(
      "chaos --nodes 8 --ranks-per-node 1 --nodes-per-domain 2 --nodes-here 4 "
      "--first-node $((4 * HOLDFAST_RANK)) --out machine$HOLDFAST_RANK --sample 10 "
      "--ledger 100 --blocks {} --largest-block {} --seconds 3 --fault kill:node=1,6@2",
      std::min<uint64_t>(4 * kLargestBlock, 4 << 20), kLargestBlock);
  ASSERT_EQ(holdfast(run, 2), 0) << output();

  ASSERT_EQ(holdfast("check . --clock-uncertainty 1 --json --picture run.svg"), 0) << output();
  const auto report = nlohmann::json::parse(output());
  EXPECT_EQ(report["keys_audited"], report["keys_to_audit"]);
  EXPECT_GT(report["unrecorded_writes"], 50);
  EXPECT_GE(report["unrecorded_writes_audited"], report["unrecorded_writes"]);
  EXPECT_LT(report["keys_checked"], 200);
  EXPECT_THAT(tools::read_file(scratch_.path() / "run.svg"), HasSubstr("kill:node=1,6@2"));

  EXPECT_EQ(holdfast("check ."), 1);
  EXPECT_THAT(output(), HasSubstr("--clock-uncertainty"));
  EXPECT_EQ(holdfast("check machine0"), 1);
  EXPECT_THAT(output(), HasSubstr("the files of 4 nodes are missing"));
  EXPECT_THAT(output(), HasSubstr("BROKEN"));

  ASSERT_EQ(holdfast("check . --clock-uncertainty 1 --export all.jsonl"), 0) << output();
  EXPECT_EQ(holdfast("check all.jsonl"), 0) << output();
}

TEST_F(Machines, CostsAreMergedFromEveryMachine) {
  ASSERT_EQ(holdfast("chaos --nodes 6 --ranks-per-node 1 --nodes-per-domain 2 --nodes-here 3 "
                     "--first-node $((3 * HOLDFAST_RANK)) --out machine$HOLDFAST_RANK --costs "
                     "--ledger 10 --blocks 0 --seconds 7 --fault kill:node=4@4",
                     2),
            0)
      << output();

  ASSERT_EQ(holdfast("check . --clock-uncertainty 1 --json"), 0) << output();
  const auto costs = nlohmann::json::parse(output())["costs"];
  EXPECT_EQ(costs["race_winners"], 1);
  EXPECT_EQ(costs["race_losers"], 5);
  EXPECT_GT(costs["start_up_ms"], 0);
  EXPECT_GE(costs["sockets"], 5);
  const auto& idle = costs["idle"]["mean"];
  EXPECT_GT(idle["messages_per_second"], 1);
  for (const auto& loaded : {costs["calm"]["mean"], costs["faults"][0]["mean"]}) {
    EXPECT_GT(loaded["messages_per_second"], idle["messages_per_second"]);
    EXPECT_GT(loaded["bytes_per_second"], idle["bytes_per_second"]);
  }
}

TEST_F(Machines, StagesAreMergedFromEveryMachine) {
  ASSERT_EQ(holdfast("chaos --nodes 6 --ranks-per-node 1 --nodes-per-domain 2 --nodes-here 3 "
                     "--first-node $((3 * HOLDFAST_RANK)) --out machine$HOLDFAST_RANK "
                     "--ledger 10 --blocks 2MB --largest-block 100KiB --seconds 3 --burst 2 "
                     "--burst-blocks 1",
                     2),
            0)
      << output();

  ASSERT_EQ(holdfast("check . --clock-uncertainty 1 --json"), 0) << output();
  std::map<std::string, nlohmann::json> stages;
  const auto report = nlohmann::json::parse(output());
  for (const auto& stage : report["stages"]) stages[stage["stage"]] = stage;
  EXPECT_THAT(stages,
              ElementsAre(Key("audit"), Key("burst 1"), Key("close"), Key("open"), Key("store")));
  const nlohmann::json& burst = stages["burst 1"];
  EXPECT_EQ(burst["all"]["bytes"], report["bursts"][0]["bytes"]);
  EXPECT_EQ(burst["all"]["machines"], 2);
  EXPECT_GT(report["calm_cores"]["ranks_share"], 0);
}

TEST_F(Machines, AnInterruptedRunKeepsItsRecords) {
  const auto ran = shell(fmt::format(
      "cd {} && {{ holdfast chaos --nodes 5 --ranks-per-node 1 --ledger 10 --blocks 0 --loopback "
      "--seconds 600 --fault pause:node=1@1+0.1 --out kept >output 2>&1 & }} && "
      "until grep -q 'is over' output || ! kill -0 $!; do sleep 0.1; done; kill -TERM $!; wait $!",
      scratch_.path().string()));
  EXPECT_EQ(ran.code, 1) << output();

  EXPECT_EQ(holdfast("check kept --json"), 1);
  const auto report = nlohmann::json::parse(output());
  EXPECT_THAT(report["troubles"][0].get<std::string>(), HasSubstr("interrupted"));
  EXPECT_GT(report["keys_checked"], 50);
  EXPECT_TRUE(report["closing_ms"].is_null());
}

TEST_F(Machines, APlanThatCannotBeCarriedOutIsRefusedAtOnce) {
  EXPECT_EQ(holdfast("chaos --loopback --fault partition:node=1@1"), 1);
  EXPECT_THAT(output(), HasSubstr("drops packets, which cannot be done here"));
  EXPECT_EQ(holdfast("chaos --seconds 5 --fault pause:node=1@1+20"), 1);
  EXPECT_THAT(output(), HasSubstr("raise --seconds"));
  EXPECT_EQ(holdfast("chaos --fault kill:domain=9@1"), 1);
  EXPECT_THAT(output(), HasSubstr("no domain 9"));
}

}  // namespace
}  // namespace holdfast::harness
