#include "snapshot/series.h"

#include <gmock/gmock.h>

#include <atomic>
#include <list>

#include "fake_job.h"
#include "snapshot/series_entries.h"
#include "snapshot/series_fence.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Series : public SnapshotTest {
 protected:
  // A launch that saves in `path`, and resumes from snapshot `from` there unless that is 0.
  FakeJob& launch(uint64_t from = 0, const BatchJob& batch_job = {}) {
    FakeJob& job = jobs.emplace_back(sample_contents(20));
    job.plan.lineage = {jobs.size(), batch_job};
    claim_series(path, batch_job);
    trace_lineage(job.plan.lineage, path, {from, path / series_name(from)});
    return job;
  }

  // The same for a store that saves itself, and so takes the series.
  FakeJob& claim(uint64_t from = 0) {
    const Tenant own{std::string(kClaimPrefix) + std::to_string(jobs.size()), root};
    create_directories(path / own.claim / kHeldName);
    oust_others(path, claims_in(path), own);
    FakeJob& job = launch(from);
    job.plan.series.directory = path;
    job.plan.tenant = own;
    return job;
  }

  [[nodiscard]] std::filesystem::path detached(const FakeJob& job) const {
    return detached_series(path, job.plan.lineage.launch);
  }

  [[nodiscard]] std::string refusal() const {
    return thrown([&] { newest_of_all(path, {}); });
  }

  void save(FakeJob& job, int times = 1) {
    for (int count = 0; count < times; ++count) {
      extend_series(job, {.directory = path, .keep = 2}, {.is_jobs_saver = true});
    }
  }

  // Those of partial directories are negative.
  [[nodiscard]] std::vector<int> numbers() const {
    std::vector<int> found;
    for (const SeriesEntry& entry : list_series(path)) {
      found.insert(found.begin(), static_cast<int>(entry.number) * (entry.is_partial ? -1 : 1));
    }
    return found;
  }

  void lose_a_file(uint64_t number) const {
    const std::filesystem::path snapshot = path / series_name(number);
    remove(snapshot / read_manifest(snapshot).parts[1].name);
  }

  // Reading the file then fails, though it is neither missing nor damaged.
  void make_unreadable(uint64_t number, std::string_view name) const {
    const std::filesystem::path file = path / series_name(number) / name;
    remove(file);
    create_symlink(file, file);
  }

  std::list<FakeJob> jobs;
};

TEST_F(Series, AJobRemovesOnlyWhatItSavedOrDescendsFrom) {
  save(launch(), 2);
  save(launch(), 3);
  EXPECT_THAT(numbers(), ElementsAre(1, 2, 4, 5));
  save(launch(4));
  save(launch(6), 2);
  EXPECT_THAT(numbers(), ElementsAre(1, 2, 5, 7, 8)) << "5 came after the branch";
}

TEST_F(Series, ASnapshotWithNoOriginIsRotatedOnlyByThoseThatResumedFromIt) {
  save(launch(), 2);
  for (const uint64_t number : {1, 2}) remove(path / series_name(number) / kOriginName);
  save(launch(), 3);
  EXPECT_THAT(numbers(), ElementsAre(1, 2, 4, 5));
  save(launch(2));
  EXPECT_THAT(numbers(), ElementsAre(1, 2, 4, 5, 6));
  save(launch(6));
  EXPECT_THAT(numbers(), ElementsAre(1, 4, 5, 6, 7));
}

TEST_F(Series, RotationRemovesALinkAndNotWhatItPointsTo) {
  save(launch());
  rename(path / series_name(1), root / "archive");
  create_symlink(root / "archive", path / series_name(1));
  save(launch(1), 2);
  EXPECT_THAT(numbers(), ElementsAre(2, 3));
  EXPECT_TRUE(contents_of(root / "archive") == jobs.front().contents());
}

TEST_F(Series, NeitherABrokenSnapshotNorAnUnreadableOneCountsAsKept) {
  FakeJob& job = launch();
  save(job, 2);
  lose_a_file(2);
  save(job);
  EXPECT_THAT(numbers(), ElementsAre(1, 2, 3));
  make_unreadable(3, kManifestName);
  save(job, 3);
  EXPECT_THAT(numbers(), ElementsAre(3, 5, 6));
}

TEST_F(Series, ANewestSnapshotThatIsNotWholeIsAnError) {
  save(launch(), 2);
  const auto any = [](const SeriesEntry&) { return true; };
  lose_a_file(1);
  EXPECT_EQ(newest_in_series(path), path / series_name(2));
  save(launch(), 2);
  lose_a_file(4);
  EXPECT_THAT(refusal(), HasSubstr("snapshot-000004\", is not whole"));
  EXPECT_THAT(thrown([&] { newest_in_series(path, {any}); }), HasSubstr("is not whole"));
  make_unreadable(4, kManifestName);
  EXPECT_THAT(refusal(), HasSubstr("snapshot-000004/manifest"));
  remove_all(path / series_name(4));
  create_symlink(root / "gone", path / series_name(4));
  EXPECT_THAT(refusal(), HasSubstr("is not whole"));
}

TEST_F(Series, ASnapshotThatHasLostALabelIsNotTakenForAnothers) {
  FakeJob& job = claim();
  job.plan.owner = {.turn = "turn"};
  save(job, 2);
  const auto is_own = [](const SeriesEntry& entry) { return entry.owner.has_value(); };
  for (const std::string_view label : {kOwnerName, kOriginName}) {
    remove(path / series_name(2) / label);
    EXPECT_THAT(thrown([&] { newest_in_series(path, {is_own}); }),
                HasSubstr(std::string(label) + "\" is missing"));
    EXPECT_EQ(newest_in_series(path), path / series_name(2)) << "it has all its keys";
  }
}

TEST_F(Series, ANamedSnapshotThatHasLostItsManifestIsNotPassedOver) {
  FakeJob& job = claim();
  save(job);
  take_snapshot(job, path / "named");
  remove(path / "named" / kManifestName);
  EXPECT_THAT(refusal(), HasSubstr("named\" may be the newest"));
}

TEST_F(Series, AnOustedStoreSavesApartAndTheUserMustChoose) {
  FakeJob& first = claim();
  save(first);
  save(claim(1));
  EXPECT_EQ(newest_of_all(path, {}), path / series_name(2));
  save(first, 3);
  EXPECT_THAT(numbers(), ElementsAre(1, 2));
  EXPECT_EQ(list_series(detached(first)).size(), 2);
  EXPECT_EQ(snapshots_of(path, first.plan.lineage.launch).size(), 3);
  EXPECT_TRUE(contents_of(*newest_of_all(detached(first), {})) == first.contents());
  EXPECT_THAT(refusal(), HasSubstr(detached(first).native()));
  EXPECT_THAT(thrown([&] { newest_in_series(path, {[](const auto&) { return false; }}); }),
              HasSubstr(detached(first).native()));
  rename(detached(first), root / "aside");
  EXPECT_EQ(newest_of_all(path, {}), path / series_name(2));
}

TEST_F(Series, AnEmptyDirectoryGivesNoStoreARight) {
  FakeJob& job = claim();
  save(job);
  rename(path, root / "archive");
  EXPECT_NO_THROW(refuse_if_taken_over(path, job.plan)) << "it may yet recover, and save";
  save(job);
  EXPECT_THAT(numbers(), ElementsAre());
  EXPECT_THAT(claims_in(path), ElementsAre());
  EXPECT_THAT(refusal(), HasSubstr(detached(job).native()));
  claim();
  EXPECT_THAT(thrown([&] { refuse_if_taken_over(path, job.plan); }), HasSubstr("taken over"));
}

TEST_F(Series, ASaveThatLosesItsClaimHalfwayEndsInTheDetachedSeries) {
  for (const bool is_ousted : {true, false}) {
    FakeJob& job = claim();
    std::atomic<bool> has_lost = false;
    job.intercept = [&](const Call& call) -> std::optional<Outcome> {
      if (call.op != Op::kCut || has_lost.exchange(true)) return std::nullopt;
      if (is_ousted) oust_others(path, claims_in(path), {"another"});
      if (!is_ousted) remove_all(path / job.plan.tenant->claim);
      return std::nullopt;
    };
    save(job);
    job.intercept = nullptr;
    EXPECT_THAT(numbers(), ElementsAre());
    EXPECT_TRUE(contents_of(*newest_in_series(detached(job))) == job.contents());
  }
}

TEST_F(Series, AnOustedStoreMayNameASnapshotButNotNumberIt) {
  FakeJob& first = claim();
  save(first);
  save(claim(1));
  EXPECT_THAT(thrown([&] { take_snapshot(first, path / series_name(9)); }),
              HasSubstr("moved or taken over"));
  take_snapshot(first, path / "named");
  EXPECT_THAT(refusal(), HasSubstr("named\" may be the newest"));
}

TEST_F(Series, AClaimThatCannotBeReadGivesNoRight) {
  FakeJob& job = claim();
  const std::filesystem::path held = path / job.plan.tenant->claim / kHeldName;
  remove(held);
  create_symlink(held, held);
  EXPECT_THAT(thrown([&] { save(job); }), HasSubstr("cannot read"));
  EXPECT_THAT(numbers(), ElementsAre());
}

TEST_F(Series, AnEarlierRunNeitherSavesNorRemovesOnceALaterOneHasBegun) {
  FakeJob& earlier = launch(0, {"7", 1});
  save(earlier, 2);
  FakeJob& later = launch(2, {"7", 2});
  EXPECT_THAT(thrown([&] { save(earlier); }), HasSubstr("has been requeued"));
  save(later);
  EXPECT_THAT(numbers(), ElementsAre(2, 4));
  EXPECT_THAT(thrown([&] { save(earlier); }), HasSubstr("has been requeued"));
  save(launch(4, {"7", 1}));  // Another job, which has been given the same ID.
  EXPECT_EQ(newest_in_series(path), path / series_name(5));
}

TEST_F(Series, WhatADeadSaverLeftGoesBeforeTheNextSaveNeedsTheRoom) {
  FakeJob& job = launch();
  const auto leave = [&](const char* name, bool by_jobs_saver) {
    create_directories(path / name);
    write_origin(path / name, {job.plan.lineage, 1, by_jobs_saver});
  };
  leave("snapshot-000001.partial-rank", true);
  leave("snapshot-000002.partial-idle", false);
  leave("snapshot-000003.partial-busy", false);
  last_write_time(path / "snapshot-000002.partial-idle",
                  std::filesystem::file_time_type::clock::now() - std::chrono::minutes(1));
  std::vector<int> while_saving;
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    if (call.op == Op::kCut) while_saving = numbers();
    return std::nullopt;
  };
  save(job);
  EXPECT_THAT(while_saving, ElementsAre(-3, -4));
}

TEST_F(Series, ASaverWithAnOldViewSparesTheSaveThatItFinds) {
  FakeJob& job = launch();
  const std::filesystem::path successors = path / "snapshot-000001.partial-rank";
  create_directories(successors);
  write_origin(successors, {job.plan.lineage, 1, true});
  job.amend = [](const Call&, Outcome& outcome) { outcome.epoch = Epoch{1}; };
  bool was_spared = false;
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    if (call.op == Op::kCut) was_spared = exists(successors);
    return std::nullopt;
  };
  save(job);
  EXPECT_TRUE(was_spared);
}

TEST_F(Series, ASaverWhoseNumberIsTakenDrawsAnother) {
  FakeJob& job = launch();
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    if (call.op == Op::kCut) create_directories(path / series_name(1) / "theirs");
    return std::nullopt;
  };
  save(job);
  EXPECT_EQ(newest_in_series(path), path / series_name(2));
}

TEST_F(Series, ANumberIsNotUsedAgainOnceItsSnapshotHasBeenMovedAway) {
  const auto saves_after_a_move = [&](FakeJob& job, const std::filesystem::path& folder) {
    save(job, 2);
    const uint64_t highest = newest_published(folder);
    for (const SeriesEntry& entry : list_series(folder)) remove_all(entry.path);
    save(job);
    EXPECT_EQ(newest_published(folder), highest + 1) << folder;
  };
  saves_after_a_move(launch(), path);
  FakeJob& ousted = claim();
  saves_after_a_move(ousted, path);
  claim();
  saves_after_a_move(ousted, detached(ousted));
}

TEST_F(Series, NumbersGoOnAboveASnapshotThatWasRestoredFromElsewhere) {
  save(launch(), 3);
  for (const char* name : {"snapshot-000003", "renamed"}) {
    std::filesystem::copy(path / series_name(3), root / name);
  }
  for (const char* name : {"snapshot-000003", "renamed/"}) {
    remove_all(path);
    FakeJob& job = claim();
    trace_lineage(job.plan.lineage, path, {1, root / name});
    save(job);
    EXPECT_THAT(numbers(), ElementsAre(4)) << name;
  }
}

TEST_F(Series, AProgramsNumberMustBeAboveAllThatTheSeriesHasHad) {
  FakeJob& job = claim();
  save(job, 3);
  remove_all(path / series_name(3));
  for (const char* name : {"snapshot-0", "snapshot-1", "snapshot-2", "snapshot-3"}) {
    EXPECT_THAT(thrown([&] { take_snapshot(job, path / name); }), HasSubstr("has had snapshot 3"));
  }
  take_snapshot(job, path / "snapshot-7");
  remove_all(path / "snapshot-7");
  save(job);
  EXPECT_THAT(numbers(), ElementsAre(2, 8));
}

TEST_F(Series, OfTwoSavesWithOneNumberTheJobsDrawsAnother) {
  FakeJob& job = launch();
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    if (call.op == Op::kCut) create_directories(path / "snapshot-1");
    return std::nullopt;
  };
  save(job);
  EXPECT_THAT(numbers(), ElementsAre(1, 2));
}

TEST_F(Series, TwoSnapshotsWithTheHighestNumberAreAnErrorUnlessOneIsACopy) {
  FakeJob& job = launch();
  save(job, 2);
  std::filesystem::copy(path / series_name(2), path / "snapshot-2");
  EXPECT_EQ(refusal(), kNoError);
  remove_all(path / "snapshot-2");
  rename(path / series_name(1), path / "snapshot-2");
  EXPECT_THAT(refusal(), HasSubstr("have the same number"));
}

TEST_F(Series, AFinishedSnapshotIsNotTakenForAPartialOneByItsName) {
  FakeJob& job = claim();
  save(job);
  EXPECT_THAT(thrown([&] { take_snapshot(job, path / "run.partial-7"); }),
              HasSubstr("marks a save as unfinished"));
  take_snapshot(job, path / "named");
  rename(path / "named", path / "run.partial-7");
  EXPECT_THAT(refusal(), HasSubstr("run.partial-7\" may be the newest"));
  take_snapshot_of_prefix(job, root / "archive", "k");
  rename(root / "archive", path / "snapshot-7.partial-cycle7");
  save(job, 9);
  save(claim());
  EXPECT_TRUE(exists(path / "snapshot-7.partial-cycle7" / kManifestName));
}

TEST_F(Series, RotationSparesASnapshotInWhichTheUserHasSavedAnother) {
  FakeJob& job = launch();
  save(job);
  take_snapshot_of_prefix(job, path / series_name(1) / "archive", "k");
  save(job, 3);
  EXPECT_THAT(numbers(), ElementsAre(1, 3, 4));
}

TEST_F(Series, OnlyAMainStoreRemovesTheNewestSnapshotOfItsBatchJobsMainStore) {
  const StoreOwner main{.stage = "sea", .turn = "first", .is_main = true};
  FakeJob& first = launch(0, {"7", 1});
  first.plan.owner = main;
  save(first, 2);
  save(launch(2), 3);  // A wrapper hides the batch job and the launch.
  EXPECT_THAT(numbers(), ElementsAre(2, 4, 5));
  FakeJob& resumed = launch(2, {"7", 1});
  resumed.plan.owner = main;
  save(resumed, 2);
  EXPECT_THAT(numbers(), ElementsAre(4, 5, 6, 7));
}

TEST_F(Series, AStartDiscardsTheSaveThatAnOustedStoreBeganAfterTheClaimsWereListed) {
  const Tenant old = *claim().plan.tenant;
  const std::vector<std::filesystem::path> listed = claims_in(path);
  const Tenant later{std::string(kClaimPrefix) + "later", root};
  create_directories(path / later.claim / kHeldName);
  for (const auto& [name, saver] :
       {std::pair("snapshot-1.partial-old", old), std::pair("snapshot-2.partial-later", later)}) {
    create_directories(path / name);
    write_tenant(path / name, saver);
  }
  oust_others(path, listed, {"woken"});
  EXPECT_THAT(numbers(), ElementsAre(-2));
}

}  // namespace
}  // namespace holdfast::core
