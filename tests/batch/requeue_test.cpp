#include <gmock/gmock.h>

#include "command/system/files.h"
#include "fake_script.h"

namespace holdfast::tools {
namespace {

class Requeue : public testing::Test {
 protected:
  using Variables = FakeScript::Variables;

  // These tests are of which snapshot is whose, so their launches may go back to any.
  // The ranks do not get that period, as it would make every store save itself.
  Variables launch(const Orders& orders, const Variables& settings = {}) {
    Variables ranks = script.launch(orders, with_consent(settings));
    ranks.erase("HOLDFAST_SNAPSHOT_EVERY");
    if (script.step(settings).at("HOLDFAST_SNAPSHOT_DIR").empty())
      ranks["HOLDFAST_SNAPSHOT_DIR"] = "";
    return ranks;
  }
  Variables named(const std::string& name, const Variables& settings = {}) {
    return launch({.command = {"model"}, .stage = name}, settings);
  }
  Variables unnamed(const std::string& program) { return launch({.command = {program}}); }

  static Variables with_consent(Variables variables) {
    variables["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
    return variables;
  }

  // Opens a store and saves it. Returns the number of the snapshot that it began with, or 0.
  uint64_t run(const Variables& variables, const std::string& dir = "") {
    const FakeScript::Store store = script.open(variables, dir);
    FakeScript::save(store);
    return store.source();
  }

  uint64_t restart_without_record(const Variables& variables, const std::string& dir = "") {
    return script.open(with_consent(variables), dir, core::DeadJob{}).source();
  }

  static Variables without(Variables variables, std::initializer_list<const char*> names) {
    for (const char* name : names) variables.erase(name);
    return variables;
  }

  // As by a wrapper that sets another HOLDFAST_DIR.
  [[nodiscard]] Variables moved(Variables variables) const {
    create_directories(folder.path() / "moved");
    variables["HOLDFAST_DIR"] = folder.path() / "moved";
    return variables;
  }

  // Nothing names its launch or its batch job.
  [[nodiscard]] Variables anonymous(const Variables& variables) const {
    return without(script.sealed(variables), {"SLURM_JOB_ID"});
  }

  static auto doubts(uint64_t number) {
    return testing::ThrowsMessage<std::runtime_error>(testing::AllOf(
        testing::HasSubstr(core::series_name(number)), testing::HasSubstr("HOLDFAST_RESTORE")));
  }

  void remove_files(std::string_view ending) const {
    std::vector<std::filesystem::path> files;
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder.path())) {
      if (file.path().native().ends_with(ending)) files.push_back(file.path());
    }
    ASSERT_FALSE(files.empty());
    for (const std::filesystem::path& file : files) remove(file);
  }

  // Release 0.5.0 wrote none of these files.
  void requeue_across_upgrade() {
    script.requeue();
    remove_files("/owner");
    remove_files(".exit");
  }

  ScratchDirectory folder;
  FakeScript script{folder.path()};
};

TEST_F(Requeue, NamedStagesKeepApartWithoutTheirList) {
  run(named("land"));
  run(named("ice"), "ice");
  run(named("sea"));
  remove_files(".stage");
  script.requeue();
  EXPECT_EQ(run(named("check")), 0);
  EXPECT_EQ(run(named("land")), 1);
  EXPECT_EQ(run(named("ice"), "ice"), 2);
  EXPECT_EQ(run(named("sea")), 3);
}

TEST_F(Requeue, UnnamedStagesKeepApartWithoutTheirList) {
  run(unnamed("land"));
  run(unnamed("sea"));
  remove_files(".stage");
  script.requeue();
  EXPECT_EQ(run(unnamed("land")), 1);
  EXPECT_EQ(run(unnamed("sea")), 2);
  EXPECT_EQ(run(unnamed("ice")), 0);
}

TEST_F(Requeue, ALaunchWithNewArgumentsIsRefusedWithoutTheListToo) {
  run(unnamed("model --output first"));
  remove_files(".stage");
  script.requeue();
  EXPECT_THAT([&] { unnamed("model --output second"); }, doubts(1));
}

TEST_F(Requeue, ARepeatedCallIsRefusedWithoutTheListToo) {
  run(unnamed("model"));
  run(unnamed("model"));
  remove_files(".stage");
  script.requeue();
  EXPECT_THAT([&] { unnamed("model"); }, doubts(2));
}

TEST_F(Requeue, ASideStoreDoesNotCountOnceTheJobsDirectoryIsCleared) {
  const Variables ranks = named("model");
  run(ranks);
  run(ranks, "side");
  remove_files(".saves");
  script.requeue();
  EXPECT_EQ(run(named("model")), 1);
}

TEST_F(Requeue, StoresBeforeAndAfterTheJobsStartAsInTheFirstRun) {
  const Variables first = named("model");
  run(first, "before");
  run(first);
  script.requeue();
  const Variables second = named("model");
  EXPECT_EQ(run(second, "before"), 0);
  EXPECT_EQ(run(second), 2);
  EXPECT_EQ(run(second, "after"), 0);
}

TEST_F(Requeue, ASideStoreStartsFromWhatTheScriptNames) {
  run(named("seed"));
  const Variables seeded{{"HOLDFAST_RESTORE", folder.path() / "saved" / core::series_name(1)}};
  run(named("model", seeded));
  script.requeue();
  const Variables ranks = named("model", seeded);
  EXPECT_EQ(run(ranks, "side"), 1);
  EXPECT_EQ(run(ranks), 2);
}

TEST_F(Requeue, AnEarlierProgramOfTheLaunchDoesNotTakeTheJobsSnapshot) {
  const Variables first = named("model");
  run(moved(first));
  run(first);
  script.requeue();
  const Variables second = named("model");
  EXPECT_EQ(run(moved(second)), 0);
  EXPECT_EQ(run(second), 2);
}

TEST_F(Requeue, ASideStoreStartsEmptyThoughOnlyLaunchSavesTheJob) {
  run(named("model", {{"HOLDFAST_SNAPSHOT_DIR", ""}}));
  script.requeue();
  const Variables ranks = named("model", {{"HOLDFAST_SNAPSHOT_DIR", ""}});
  EXPECT_EQ(script.open(ranks, "side").source(), 0);
  EXPECT_EQ(run(ranks), 1);
}

TEST_F(Requeue, AStoreThatAWrapperAlwaysMovesResumes) {
  run(moved(named("land", {{"HOLDFAST_SNAPSHOT_DIR", ""}})));
  run(moved(named("sea")));
  script.requeue();
  EXPECT_EQ(run(moved(named("land", {{"HOLDFAST_SNAPSHOT_DIR", ""}}))), 1);
  EXPECT_EQ(run(moved(named("sea"))), 1);
}

TEST_F(Requeue, AStoreThatStaysInTheFirstRunsDirectoryResumes) {
  run(named("model", {{"HOLDFAST_DIR", ""}}), "holdfast-1");
  script.requeue();
  EXPECT_EQ(run(named("model", {{"HOLDFAST_DIR", ""}}), "holdfast-1"), 1);
}

TEST_F(Requeue, AStepBeforeALaunchIsNotThatStage) {
  run(script.step());
  run(named("model"));
  script.requeue();
  run(script.step());
  EXPECT_EQ(run(named("model")), 2);
}

TEST_F(Requeue, ASnapshotWithNoOwnerAndNoListIsRefusedInEveryLaterRun) {
  run(script.step());
  for (int requeues = 0; requeues < 2; ++requeues) {
    script.requeue();
    EXPECT_THAT([&] { named("model"); }, doubts(1));
  }
  EXPECT_EQ(run(named("model", {{"HOLDFAST_RESTORE", folder.path() / "saved"}})), 1);
}

TEST_F(Requeue, AStepThatRunStartedIsNoStage) {
  run(script.step({{core::kLaunchTurnVariable, "run-1"}}));
  script.requeue();
  EXPECT_EQ(run(named("model")), 0);
}

TEST_F(Requeue, AStepAfterALaunchThatFailedBeforeOpenIsNotThatStage) {
  named("model");
  script.fail();
  run(script.step());
  script.requeue();
  EXPECT_EQ(run(named("model")), 0);
}

TEST_F(Requeue, AStepIgnoresTheMarkOfAKilledLaunch) {
  run(FakeScript::wrapped(named("model")));
  script.lose_batch_node();
  script.requeue();
  run(script.step());
  EXPECT_EQ(run(FakeScript::wrapped(named("model"))), 1);
}

TEST_F(Requeue, AWrapperThatHidesTheJobIsDoubtedOnlyIfAMarkWasLeftBehind) {
  const auto bare = [](const Variables& variables) {
    return without(FakeScript::wrapped(variables), {"SLURM_JOB_ID", "HOLDFAST_RESTARTS"});
  };
  run(bare(named("model")));
  script.requeue();
  run(bare(script.step()));
  const Variables ranks = bare(named("model"));
  EXPECT_THAT(ranks.at("HOLDFAST_RESTORE"), testing::EndsWith("snapshot-000001"));
  // Nothing tells that step from a store that was started by hand while the job waited.
  EXPECT_THAT([&] { script.open(ranks); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::ContainsRegex("another store has saved .*snapshot-000002")));
  script.lose_batch_node();
  script.requeue();
  const uint64_t steps = FakeScript::save(script.open(bare(script.step())));
  EXPECT_THAT([&] { named("model"); }, doubts(steps));
}

TEST_F(Requeue, AWrapperThatPassesOnTheRestartsResumesAfterTheBatchNodeIsLost) {
  run(without(FakeScript::wrapped(named("model")), {"SLURM_JOB_ID"}));
  script.lose_batch_node();
  script.requeue();
  EXPECT_EQ(run(named("model")), 1);
}

TEST_F(Requeue, StagesThatCannotRecordTheirOwnerResumeByTheList) {
  run(script.sealed(named("land")));
  script.succeed();
  run(script.step());
  run(script.sealed(named("sea")));
  script.requeue();
  EXPECT_EQ(run(script.sealed(named("land"))), 1);
  EXPECT_EQ(run(script.sealed(named("sea"))), 3);
}

TEST_F(Requeue, AnAnonymousStoreResumesIfItWasOpenedWhileItsLaunchRan) {
  const FakeScript::Store store = script.open(anonymous(named("model")));
  script.requeue();
  FakeScript::save(store, true);
  const FakeScript::Store resumed = script.open(anonymous(named("model")));
  EXPECT_EQ(resumed.source(), 1);
  const uint64_t newest = FakeScript::save(resumed);
  script.requeue();
  EXPECT_EQ(run(anonymous(named("model"))), newest);
}

TEST_F(Requeue, AnAnonymousStoreIsRefusedIfItWasOpenedAfterTheLaunch) {
  run(anonymous(named("model")));
  script.requeue();
  run(anonymous(script.step()));
  EXPECT_THAT([&] { named("model"); }, doubts(2));
}

TEST_F(Requeue, AnAnonymousStoreIsRefusedIfItWasOpenedBeforeTheLaunch) {
  const FakeScript::Store step = script.open(anonymous(script.step()));
  named("model");
  FakeScript::save(step);
  script.requeue();
  EXPECT_THAT([&] { named("model"); }, doubts(1));
}

TEST_F(Requeue, AnAnonymousStoreIsRefusedIfItsLaunchWasKilled) {
  run(anonymous(named("model")));
  script.lose_batch_node();
  script.requeue();
  EXPECT_THAT([&] { named("model"); }, doubts(1));
}

TEST_F(Requeue, AStepAfterALaunchIsNotThatStage) {
  run(named("model"), "own");
  script.succeed();
  run(script.step());
  script.requeue();
  EXPECT_EQ(run(named("model"), "own"), 1);
}

TEST_F(Requeue, WrappedStagesResumeFromTheirOwn) {
  run(FakeScript::wrapped(unnamed("land")));
  run(FakeScript::wrapped(unnamed("sea")));
  script.requeue();
  EXPECT_EQ(run(FakeScript::wrapped(unnamed("land"))), 1);
  EXPECT_EQ(run(FakeScript::wrapped(unnamed("sea"))), 2);
}

TEST_F(Requeue, AWrappedStageResumesWithoutTheList) {
  run(FakeScript::wrapped(unnamed("model")));
  remove_files(".stage");
  script.requeue();
  EXPECT_EQ(run(FakeScript::wrapped(unnamed("model"))), 1);
}

TEST_F(Requeue, AStageResumesFromWhatItSavedBehindAWrapper) {
  run(FakeScript::wrapped(named("model")));
  script.requeue();
  EXPECT_EQ(run(named("model")), 1);
}

TEST_F(Requeue, StagesResumeFromSnapshotsThatPredateOwners) {
  const Variables default_directory{{"HOLDFAST_DIR", ""}};
  run(unnamed("land"));
  run(without(FakeScript::wrapped(named("ice", default_directory)), {"SLURM_JOB_ID"}));
  run(named("sea"));
  requeue_across_upgrade();
  EXPECT_EQ(run(unnamed("land")), 1);
  EXPECT_EQ(run(FakeScript::wrapped(named("ice", default_directory))), 2);
  EXPECT_EQ(run(named("sea")), 3);
}

TEST_F(Requeue, AScriptThatEndsInExecResumesAcrossTheUpgradeInAnyDirectory) {
  Orders orders{.command = {"model"}};
  orders.is_script = true;
  run(launch(orders), "own");
  requeue_across_upgrade();
  EXPECT_EQ(run(launch(orders), "own"), 1);
}

TEST_F(Requeue, AStoreInItsOwnDirectoryThatNothingTiesToItsLaunchIsRefused) {
  run(named("model"), "own");
  requeue_across_upgrade();
  EXPECT_THAT([&] { named("model"); }, doubts(1));
}

TEST_F(Requeue, AStepBetweenAFailedAndAKilledLaunchOfTheLastReleaseIsRefused) {
  run(named("ice"));
  named("land");
  script.fail();
  run(script.step());
  named("sea");
  requeue_across_upgrade();
  EXPECT_THAT([&] { named("land"); }, doubts(2));
}

TEST_F(Requeue, AStepAfterAFailedLaunchOfTheLastReleaseIsRefused) {
  run(named("land"));
  named("sea");
  script.fail();
  run(script.step());
  requeue_across_upgrade();
  EXPECT_THAT([&] { named("sea"); }, doubts(2));
}

TEST_F(Requeue, AStageWithTwoStoresInItsOwnDirectoriesIsRefused) {
  const Variables ranks = named("model");
  run(ranks, "own");
  run(ranks, "side");
  script.requeue();
  EXPECT_THAT([&] { named("model"); }, doubts(2));
  remove_files(".stage");
  EXPECT_THAT([&] { named("model"); }, doubts(2));
}

TEST_F(Requeue, AStoreThatHadYetToSaveRefusesItsSideStoresSnapshot) {
  const Variables ranks = named("model");
  script.open(ranks);
  run(ranks, "side");
  remove_files(".saves");
  script.requeue();
  EXPECT_THAT([&] { run(named("model")); }, doubts(1));
  EXPECT_EQ(run(named("model", {{"HOLDFAST_RESTORE", folder.path() / "saved"}})), 1);
}

TEST_F(Requeue, RestartsWithNoRecordTakeOnlyWhatTheirLaunchSaved) {
  run(named("land"));
  const Variables ranks = named("sea");
  EXPECT_EQ(restart_without_record(ranks, "sea"), 0);
  run(ranks);
  run(ranks, "side");
  EXPECT_EQ(restart_without_record(ranks), 2);
  script.succeed();
  EXPECT_THAT([&] { restart_without_record(script.step()); }, doubts(3));
}

TEST_F(Requeue, WrappedRanksThatOutliveTheirLaunchsMarkLoseNothing) {
  const Variables ranks = FakeScript::wrapped(named("model"));
  run(ranks);
  script.requeue();
  const FakeScript::Store restarted = script.open(with_consent(ranks), "", core::DeadJob{});
  EXPECT_EQ(restarted.source(), 1);
  FakeScript::save(restarted);
  EXPECT_EQ(run(FakeScript::wrapped(named("model"))), 2);
}

TEST_F(Requeue, RestartsWithNoRecordAndNoOwnerTakeOnlyAStoreThatDiedInTheirDirectory) {
  run(script.step(), "first");
  EXPECT_THAT([&] { restart_without_record(script.step(), "second"); }, doubts(1));
  EXPECT_EQ(restart_without_record(script.step(), "first"), 1);
  FakeScript::save(script.open(script.step(), "first"), true);
  EXPECT_THAT([&] { restart_without_record(script.step(), "first"); }, doubts(2));
}

TEST_F(Requeue, RestartsWithNoRecordResumeInADirectoryThatOpenHadMade) {
  Variables ranks = named("model");
  ranks["HOLDFAST_DIR"] = folder.path() / "new";
  run(ranks);
  EXPECT_EQ(restart_without_record(ranks), 1);
}

}  // namespace
}  // namespace holdfast::tools
