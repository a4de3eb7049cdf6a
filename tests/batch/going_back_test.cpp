#include <gmock/gmock.h>

#include "command/batch/unsaved_writes.h"
#include "command/system/files.h"
#include "fake_script.h"

namespace holdfast::tools {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Launches whose user has not agreed to go back, unless a test says so.
class GoingBack : public testing::Test {
 protected:
  using Variables = FakeScript::Variables;

  Variables launch(const std::string& stage = "model") { return script.launch({{"model"}, stage}); }

  // These give the number of the snapshot that the store began with, or 0.
  uint64_t die_unsaved(const Variables& ranks) { return script.open(ranks).source(); }
  uint64_t save(const Variables& ranks, bool is_sealed) {
    const FakeScript::Store store = script.open(ranks);
    FakeScript::save(store, is_sealed);
    return store.source();
  }
  uint64_t seal(const Variables& ranks) { return save(ranks, true); }

  static auto refuses(const std::string& what) {
    return testing::ThrowsMessage<std::runtime_error>(HasSubstr(what));
  }
  static auto refuses(uint64_t number) {
    return refuses(core::series_name(number) + "\" may lack writes");
  }

  ScratchDirectory folder;
  FakeScript script{folder.path()};
};

TEST_F(GoingBack, ASealedSnapshotNeedsNoConsent) {
  seal(launch());
  script.requeue();
  EXPECT_EQ(seal(launch()), 1);
  EXPECT_THAT(script.news, testing::Not(Contains(HasSubstr("missing"))));
}

TEST_F(GoingBack, AnyOtherIsRefusedInEveryLaterLaunchAndRun) {
  save(launch(), false);
  for (int requeues = 0; requeues < 2; ++requeues) {
    script.requeue();
    EXPECT_THAT([&] { launch(); }, refuses(1));
    EXPECT_THAT([&] { launch(); }, refuses(1));
  }
}

TEST_F(GoingBack, OnlyAPeriodIsConsentAndTheJobSaysWhatIsMissing) {
  save(launch(), false);
  script.requeue();
  EXPECT_THAT([&] { script.launch({.command = {"model"}, .stage = "model", .requeues = true}); },
              refuses(1));
  script.requeue();
  script.exported["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
  EXPECT_EQ(die_unsaved(launch()), 1);
  EXPECT_THAT(script.news, Contains(HasSubstr("may be missing")));
}

TEST_F(GoingBack, ConsentPassesOverNoSnapshotThatHasLostItsOrigin) {
  script.exported["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
  const FakeScript::Store store = script.open(launch());
  FakeScript::save(store);
  remove(folder.path() / "saved" / core::series_name(FakeScript::save(store)) / core::kOriginName);
  for (const char* restore : {"", "saved"}) {
    if (*restore != '\0') script.exported["HOLDFAST_RESTORE"] = folder.path() / restore;
    script.requeue();
    EXPECT_THAT([&] { launch(); }, refuses(core::series_name(2)));
  }
}

TEST_F(GoingBack, AProgramMaySetThePeriodItself) {
  Variables ranks = launch();
  ranks["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
  die_unsaved(ranks);
  script.requeue();
  EXPECT_EQ(die_unsaved(launch()), 0);
}

TEST_F(GoingBack, SoMayOneThatCannotSeeLaunch) {
  Variables ranks = FakeScript::wrapped(launch());
  ranks["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
  save(ranks, false);
  script.requeue();
  EXPECT_EQ(die_unsaved(launch()), 1);
}

TEST_F(GoingBack, RespawnIsNoConsentForARequeue) {
  save(launch(), false);
  script.requeue();
  EXPECT_THAT([&] { script.launch({.command = {"model"}, .stage = "model", .respawns = true}); },
              refuses(1));
}

TEST_F(GoingBack, WrappedRanksThatHaveAllDiedNeedConsentToo) {
  const auto restart = [&](const Orders& orders) {
    const Variables ranks = FakeScript::wrapped(script.launch(orders));
    save(ranks, false);
    return script.open(ranks, "", core::DeadJob{}).source();
  };
  EXPECT_THAT([&] { restart({.command = {"model"}, .respawns = true}); }, refuses(1));
  EXPECT_THAT([&] { restart({{"model"}}); }, refuses(2));
  script.exported["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
  EXPECT_EQ(restart({{"model"}}), 3);
}

TEST_F(GoingBack, ASealedSnapshotLacksTheWritesOfAStoreThatResumedFromIt) {
  seal(launch());
  script.requeue();
  die_unsaved(launch());
  script.requeue();
  EXPECT_THAT([&] { launch(); }, refuses(1));
  script.exported["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
  EXPECT_EQ(die_unsaved(launch()), 1);
  EXPECT_THAT(script.news, Contains(HasSubstr("may be missing")));
}

TEST_F(GoingBack, AlsoIfThatStoreMadeNoClaim) {
  script.exported["HOLDFAST_SNAPSHOT_DIR"] = "";
  seal(launch());
  script.requeue();
  EXPECT_EQ(die_unsaved(launch()), 1);
  script.requeue();
  EXPECT_THAT([&] { launch(); }, refuses(1));
}

TEST_F(GoingBack, AlsoIfAnotherStageHasTakenTheClaimSince) {
  seal(launch());
  script.requeue();
  die_unsaved(launch());
  script.requeue();
  seal(launch("other"));
  EXPECT_THAT([&] { launch(); }, refuses(1));
}

TEST_F(GoingBack, AlsoIfItWasTheLaunchsNextStore) {
  const Variables ranks = launch();
  seal(ranks);
  die_unsaved(ranks);
  script.requeue();
  EXPECT_THAT([&] { launch(); }, refuses(1));
}

TEST_F(GoingBack, AChainDoesNotFallBackOnTheStageBefore) {
  script.exported["HOLDFAST_RESTORE"] = folder.path() / "saved";
  seal(launch("spinup"));
  die_unsaved(launch());
  script.requeue();
  EXPECT_THAT([&] { launch(); }, refuses(1));
}

TEST_F(GoingBack, AChainOfSealedSnapshotsGoesOn) {
  script.exported["HOLDFAST_RESTORE"] = folder.path() / "saved";
  seal(launch("spinup"));
  seal(launch());
  script.requeue();
  EXPECT_EQ(seal(launch("spinup")), 2);
  EXPECT_NE(seal(launch()), 0);
}

TEST_F(GoingBack, AnEmptyStoreLacksEveryWrite) {
  die_unsaved(launch());
  script.requeue();
  for (int tries = 0; tries < 2; ++tries) {
    EXPECT_THAT([&] { launch(); }, refuses("has no snapshot"));
  }
  script.requeue();
  script.exported["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
  EXPECT_EQ(die_unsaved(launch()), 0);
  EXPECT_THAT(script.news, Contains(HasSubstr("are missing")));
}

TEST_F(GoingBack, AlsoForALaunchWithNewArguments) {
  die_unsaved(script.launch({{"model", "monday"}}));
  script.requeue();
  for (int tries = 0; tries < 2; ++tries) {
    EXPECT_THAT([&] { script.launch({{"model", "tuesday"}}); }, refuses("has no snapshot"));
  }
}

TEST_F(GoingBack, AlsoIfTheJobsFoldersAreCleared) {
  die_unsaved(launch());
  script.requeue();
  remove_all(folder.path() / "meet");
  remove_all(folder.path() / "holdfast-1");
  EXPECT_THAT([&] { launch(); }, refuses("has no snapshot"));
}

TEST_F(GoingBack, AlsoIfItsStoreMadeNoClaimEither) {
  script.exported["HOLDFAST_SNAPSHOT_DIR"] = "";
  die_unsaved(launch());
  script.requeue();
  remove_all(folder.path() / "meet");
  remove_all(folder.path() / "holdfast-1");
  EXPECT_THAT([&] { launch(); }, refuses("has no snapshot"));
}

TEST_F(GoingBack, AlsoIfItsSnapshotDirectoryHasGoneToo) {
  save(launch(), false);
  script.requeue();
  for (const char* name : {"meet", "holdfast-1", "saved"}) remove_all(folder.path() / name);
  EXPECT_THAT([&] { launch(); }, refuses("has no snapshot"));
}

TEST_F(GoingBack, ATokenMayShowThatNoLaunchHasRun) {
  script.requeue();
  script.token.shows_no_earlier_launch = true;
  EXPECT_EQ(seal(launch("land")), 0);
  EXPECT_EQ(seal(launch("sea")), 0);
}

TEST_F(GoingBack, AStoreThatWasSealedInItsRestoreHasLostNothing) {
  seal(launch());
  script.requeue();
  const Variables ranks = launch();
  note_unwritten(ranks.at(core::kLaunchNotesVariable), script.open(ranks).plan);
  script.requeue();
  EXPECT_EQ(seal(launch()), 1);
}

TEST_F(GoingBack, ARunThatOpenedNoStoreHasLostNothing) {
  launch();
  script.requeue();
  const uint64_t sealed = FakeScript::save(script.open(launch()), true);
  script.requeue();
  launch();
  script.requeue();
  EXPECT_EQ(seal(launch()), sealed);
}

TEST_F(GoingBack, NorHasOneThatFailedBeforeAnotherStepOpenedOne) {
  launch();
  script.fail();
  die_unsaved(script.step());
  script.requeue();
  EXPECT_EQ(seal(launch()), 0);
}

TEST_F(GoingBack, AFinishedStageNeedsNoConsentForALaterOne) {
  seal(launch("spinup"));
  save(launch(), false);
  script.requeue();
  EXPECT_EQ(seal(launch("spinup")), 1);
  EXPECT_THAT([&] { launch(); }, refuses(2));
}

TEST_F(GoingBack, AStageThatSucceededWithoutSavingRunsAgain) {
  script.exported["HOLDFAST_SNAPSHOT_DIR"] = "";
  die_unsaved(launch());
  script.succeed();
  script.requeue();
  EXPECT_EQ(die_unsaved(launch()), 0);
}

using Token = GoingBack;

TEST_F(Token, AFolderWithAnotherOrNoneIsRefused) {
  seal(launch());
  script.submit_again();
  script.requeue();
  for (const char* text : {"second", ""}) {
    script.token.text = text;
    EXPECT_THAT([&] { launch(); }, refuses("lacks its token"));
  }
}

TEST_F(Token, TwoJobsWithNoneAreNotTheSame) {
  script.token = {};
  seal(launch());
  EXPECT_THAT(script.news, Contains(HasSubstr("HOLDFAST_SUBMISSION")));
  script.requeue();
  EXPECT_THAT([&] { launch(); }, refuses("lacks its token"));
}

TEST_F(Token, RequeueNeedsOneFromTheStart) {
  script.token = {};
  EXPECT_THAT([&] { script.launch({.command = {"model"}, .requeues = true}); },
              refuses("HOLDFAST_SUBMISSION"));
}

TEST_F(Token, AJobWithNoneAndNoEarlierWorkRunsAllItsStagesIfItMayGoBack) {
  script.token = {};
  script.requeue();
  EXPECT_THAT([&] { launch("land"); }, refuses("has no snapshot"));
  script.exported["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
  EXPECT_EQ(seal(launch("land")), 0);
  EXPECT_EQ(seal(launch("sea")), 0);
}

TEST_F(Token, WithoutTheFolderASnapshotMustBearIt) {
  seal(launch());
  script.submit_again();
  script.requeue();
  remove_all(folder.path() / "holdfast-1");
  script.token.text = "second";
  EXPECT_THAT([&] { launch(); }, refuses("may be this stage's snapshot or another store's"));
}

class Cron : public GoingBack {
 protected:
  Cron() {
    script.token.is_cron = true;
    script.exported["HOLDFAST_SNAPSHOT_EVERY"] = "1800";
  }
};

TEST_F(Cron, ARunAfterOneThatSucceededOrFailedStartsAfresh) {
  seal(launch());
  script.succeed();
  script.requeue();
  EXPECT_EQ(save(launch(), false), 0);
  script.fail();
  script.requeue();
  EXPECT_EQ(seal(launch()), 0);
}

TEST_F(Cron, EveryStageOfItDoesWhateverItsArguments) {
  for (const char* day : {"monday", "tuesday", "wednesday"}) {
    EXPECT_EQ(seal(script.launch({{"land", day}})), 0);
    EXPECT_EQ(seal(launch("sea")), 0);
    script.succeed();
    script.requeue();
  }
}

TEST_F(Cron, AnInterruptedRunResumesOnlyFromItsOwnWork) {
  seal(launch());
  script.succeed();
  script.requeue();
  die_unsaved(launch());
  script.requeue();
  const FakeScript::Store store = script.open(launch());
  EXPECT_EQ(store.source(), 0);
  const uint64_t own = FakeScript::save(store);
  script.requeue();
  EXPECT_EQ(seal(launch()), own);
}

TEST_F(Cron, InterruptedWorkWaitsForTheNextRunThatReachesALaunch) {
  seal(launch());
  script.requeue();
  script.requeue();
  EXPECT_EQ(seal(launch()), 1);
}

TEST_F(Cron, ARefusedRunHasEndedToo) {
  script.exported.clear();
  save(launch(), false);
  script.requeue();
  EXPECT_THAT([&] { launch(); }, refuses(1));
  script.requeue();
  EXPECT_EQ(seal(launch()), 0);
}

}  // namespace
}  // namespace holdfast::tools
