#include <gmock/gmock.h>

#include "tests/support/shell.h"

namespace holdfast::cli {
namespace {

using testing::HasSubstr;

// What `holdfast plan` prints, on either stream.
std::string plan(const std::string& arguments, const std::string& input = "") {
  return harness::shell("printf '" + input + "' | holdfast plan 2>&1 " + arguments).output;
}

TEST(Plan, SizesTidewater) {
  const auto answer = nlohmann::json::parse(plan(
      "--nodes 2000 --ranks-per-node 8 --nodes-per-domain 64 --data 4TB --small-data 4TB --json"));
  EXPECT_EQ(answer["copies"], 5);
  EXPECT_EQ(answer["bytes_per_rank"], 1'250'000'000);
  EXPECT_EQ(answer["hops"], 2);
  EXPECT_TRUE(answer["advice"].empty());
}

TEST(Plan, TakesTheJobsHostsFromATopologyFile) {
  const auto answer = nlohmann::json::parse(
      plan("--topology /dev/stdin --hosts 'n[3-9]' --json", "n[1-4] a\\nn[5-8] b\\nn[9-12] c\\n"));
  EXPECT_EQ(answer["nodes_by_domain"], nlohmann::json({{"a", 2}, {"b", 4}, {"c", 1}}));
  EXPECT_THAT(plan("--topology /dev/stdin --hosts n7", "n1 a\\n"), HasSubstr("no host \"n7\""));
}

TEST(Plan, SaysHowMuchUnevenNodesShrinkTheStore) {
  EXPECT_THAT(plan("--nodes 6 --ranks-per-node '24,4(x5)'"), HasSubstr("% of what that allows"));
  EXPECT_THAT(plan("--nodes 6 --ranks-per-node '4,4(x5)'"), Not(HasSubstr("of what that allows")));
  EXPECT_THAT(plan("--nodes 6 --ranks-per-node 24,4"), HasSubstr("each of the 6 nodes"));
  EXPECT_THAT(plan("--nodes 2 --ranks-per-node 4,0"), HasSubstr("--ranks-per-node"));
}

TEST(Plan, SizesTidewaterWithCodedBlocks) {
  const std::string job =
      "--nodes 2000 --ranks-per-node 8 --nodes-per-domain 64 --data 4TB --json ";
  const auto answer = nlohmann::json::parse(plan(job + "--largest-value 8MB --small-data 35GB"));
  EXPECT_EQ(answer["codes"], "16+9");
  EXPECT_NEAR(answer["bytes_per_rank"], (3965e9 * 25 / 16 + 35e9 * 5) / 16'000, 1);
  EXPECT_LE(answer["memory_setting_mib"], 750);
  EXPECT_LT(answer["chance_of_loss"], 1.0 / 8000);
  EXPECT_LT(answer["chance_of_loss_one_keeper_short"], 1.0 / 4000);
}

TEST(Plan, CodesOnlyBlocks) {
  const std::string job = "--nodes 16 --nodes-per-domain 4 --data 16GiB ";
  EXPECT_THAT(plan(job + "--small-data 0"), HasSubstr("1639 MiB on the fullest"));
  EXPECT_THAT(plan(job + "--largest-value 128KiB"), HasSubstr("4096 MiB on the fullest"));
  EXPECT_THAT(plan(job + "--copies 4"), HasSubstr("4096 MiB on the fullest"));
  EXPECT_THAT(plan(job + "--small-data 17GiB"), HasSubstr("--small-data must be"));
}

TEST(Plan, AdvisesOnWeakLayouts) {
  EXPECT_THAT(plan("--nodes 64"), HasSubstr("Advice: No failure domains"));
  EXPECT_THAT(plan("--nodes 4 --nodes-per-domain 1"), HasSubstr("Advice: Use 5 or more nodes"));
  EXPECT_THAT(plan("--nodes 70 --nodes-per-domain 64"), HasSubstr("times its share"));
  EXPECT_THAT(plan("--nodes 12 --nodes-per-domain 4"), HasSubstr("Use --copies 5"));
  EXPECT_THAT(plan("--nodes 12 --nodes-per-domain 4 --copies 5"), Not(HasSubstr("Advice")));
  EXPECT_THAT(plan("--nodes 1000 --links 4"), HasSubstr("4 links cannot be kept"));
  EXPECT_THAT(plan("--nodes 999999 --ranks-per-node 9"), HasSubstr("limit of 1048576 ranks"));
}

}  // namespace
}  // namespace holdfast::cli
