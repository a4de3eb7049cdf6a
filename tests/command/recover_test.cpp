#include "node/directory/directory.h"
#include "node/directory/restart_notes.h"
#include "tests/support/shell.h"
#include "tests/support/test_job.h"

namespace holdfast::harness {
namespace {

using core::crash;
using testing::HasSubstr;

constexpr int kKeys = 100;

// Ranks in this process, each as a node of its own, and `holdfast recover` as a user types it.
class Recover : public testing::Test {
 protected:
  void launch(uint32_t size) {
    ranks = job.emplace(size).open_stores([](Options& options) {
      options.node = "n" + std::to_string(options.rank);
      options.copies = 3;
    });
    dir = job->dir();
    for (int key = 0; key < kKeys; ++key) ASSERT_TRUE(ranks[0].put(std::to_string(key), "v").ok());
  }

  void TearDown() override {
    for (Store& store : ranks) crash(store);
  }

  Ran recover(const std::string& options) {
    return shell("holdfast recover --dir '" + dir + "' " + options + " 2>&1");
  }

  int keys_found(Store& store) {
    int found = 0;
    for (int key = 0; key < kKeys; ++key) found += store.get(std::to_string(key)).ok() ? 1 : 0;
    return found;
  }

  std::optional<core::TestJob> job;
  std::string dir;
  std::vector<Store> ranks;
};

TEST_F(Recover, BringsBackEveryKeyOnTheLastNodeOfThree) {
  launch(3);
  crash(ranks[0]);
  crash(ranks[1]);
  EXPECT_THAT(recover("--dead n0").output, HasSubstr("needs an answer from node n1"));
  const Ran ran = recover("--dead 'n[0-1]' --json");
  ASSERT_EQ(ran.code, 0) << ran.output;
  EXPECT_EQ(ran.json()["unavailable_ranges"], 0);
  EXPECT_EQ(keys_found(ranks[2]), kKeys);
  EXPECT_TRUE(ranks[2].put("after", "v").ok());
  EXPECT_TRUE(ranks[2].close(Seconds(20)).ok());
}

TEST_F(Recover, LocateNamesTheHoldersOfAnUnavailableKey) {
  launch(3);
  const auto locate = [&] { return shell("holdfast locate 0 --json --dir '" + dir + "'").json(); };
  const auto before = locate();
  EXPECT_EQ(before["available"], true);
  for (const int place : {0, 1}) crash(ranks[before["holders"][place]["rank"]]);
  const auto after = locate();
  EXPECT_EQ(after["available"], false);
  EXPECT_EQ(after["holders"][0]["node"], before["holders"][0]["node"]);
  EXPECT_THAT(after["holders"][0]["state"], testing::AnyOf("silent", "down"));
}

TEST_F(Recover, NamesRestartsThatTheSurvivorsHaveNotHeardFrom) {
  launch(3);
  core::note_restart(dir, core::Directory(dir).read_job()->secret, {{{2}, {1}}, true, "spare"});
  crash(ranks[0]);
  crash(ranks[1]);
  const Ran refused = recover("--dead 'n[0-1]'");
  EXPECT_EQ(refused.code, 1);
  EXPECT_THAT(refused.output, HasSubstr("not heard from: rank 2 on spare"));
  EXPECT_THAT(recover("--dead 'n[0-1]' --accept-old-values").output, HasSubstr("rank 2 on spare"));
}

TEST_F(Recover, AsksForItsFlagIfTheDeadMayHaveChangedKeys) {
  launch(3);
  core::note_thinning(dir, core::Directory(dir).read_job()->secret, {{0}, {1000}});
  crash(ranks[0]);
  crash(ranks[1]);
  const Ran refused = recover("--dead 'n[0-1]'");
  EXPECT_EQ(refused.code, 1);
  EXPECT_THAT(refused.output, HasSubstr("add --accept-old-values"));
  EXPECT_EQ(recover("--dead 'n[0-1]' --accept-old-values").code, 0);
}

TEST_F(Recover, RefusesWhatWouldDoHarm) {
  launch(5);
  EXPECT_THAT(recover("").output, HasSubstr("say what to do"));
  EXPECT_THAT(recover("--dead n9").output, HasSubstr("no node or domain \"n9\""));
  EXPECT_THAT(recover("--dead ''").output, HasSubstr("names no node"));
  EXPECT_THAT(recover("--dead-ranks ''").output, HasSubstr("no rank \"\""));
  EXPECT_THAT(recover("--dead-ranks 0x1").output, HasSubstr("no rank 0x1"));
  EXPECT_THAT(recover("--dead-ranks 5").output, HasSubstr("no rank 5"));
  EXPECT_THAT(recover("--dead 'n[0-2]'").output, HasSubstr("answer: node n0, node n1, node n2"));
  const Ran ran = recover("--dead n3");
  EXPECT_EQ(ran.code, 1);
  EXPECT_THAT(ran.output, HasSubstr("still answer: node n3"));
  EXPECT_EQ(keys_found(ranks[3]), kKeys);
}

TEST_F(Recover, ResetsLostRangesOnlyWhenTold) {
  launch(9);
  const auto place = shell("holdfast locate 0 --json --dir '" + dir + "'").json();
  std::string dead;
  std::vector<bool> lives(ranks.size(), true);
  for (const auto& holder : place["holders"]) {
    lives[holder["rank"]] = false;
    crash(ranks[holder["rank"]]);
    dead += " --dead " + holder["node"].get<std::string>();
  }
  Store& survivor = ranks[std::ranges::find(lives, true) - lives.begin()];
  const auto guest = core::attach({dir, core::Rank{static_cast<uint32_t>(survivor.rank())}});
  ASSERT_NE(core::put(*guest, "0", "takes a grant").status, core::Status::kOk);
  const Ran declared = shell("holdfast recover --json --dir '" + dir + "'" + dead);
  ASSERT_EQ(declared.code, 1) << declared.output;
  const int lost = declared.json()["lost_ranges"];
  EXPECT_GT(lost, 0);
  EXPECT_EQ(survivor.get("0").status(), Status::kLost);
  EXPECT_EQ(recover("--json --reset-lost").json()["reset_ranges"], lost);
  EXPECT_EQ(survivor.get("0").status(), Status::kNotFound);
  EXPECT_GT(keys_found(survivor), 0);
  EXPECT_EQ(core::fetch(*guest, "0"), "(no value)");
  EXPECT_EQ(core::put(*guest, "0", "under a new grant").status, core::Status::kOk);
}

}  // namespace
}  // namespace holdfast::harness
