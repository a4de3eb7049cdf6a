#include "snapshot/restore.h"

#include <gmock/gmock.h>

#include "fake_job.h"
#include "snapshot/save.h"

namespace holdfast::core {
namespace {

using testing::Each;
using testing::HasSubstr;

constexpr Duration kShortly = std::chrono::milliseconds(50);

class Load : public SnapshotTest {
 protected:
  Load() {
    FakeJob source(saved);
    source.generation = {4};
    take_snapshot(source, path);
  }

  void launch(uint32_t size, bool restoring = true) {
    layout = std::make_shared<Layout>(uniform_sites(size, 1, 0), 0);
    job.view = View::launch(layout, std::vector<Address>(size), {5}, restoring);
  }

  // Returns each rank's error. A rank that returns must see the whole store and nothing else.
  std::vector<std::string> restore_on(uint32_t size) {
    launch(size);
    std::vector<std::string> errors(size);
    std::vector<std::jthread> ranks;
    for (uint32_t rank = 0; rank < size; ++rank) {
      ranks.emplace_back([&, rank] {
        FakeJob::caller = {rank};
        errors[rank] = thrown([&] {
          Restore(path).run(job, *layout, {rank});
          EXPECT_TRUE(job.contents() == saved);
        });
      });
    }
    ranks.clear();
    return errors;
  }

  const Contents saved = sample_contents(1'500);
  std::shared_ptr<const Layout> layout;
  FakeJob job;
};

TEST_F(Load, StartsAboveEverySavedGeneration) {
  EXPECT_EQ(Restore(path).first_generation(), Generation{5});
}

TEST_F(Load, FillsASmallerJob) { EXPECT_THAT(restore_on(1), Each(kNoError)); }

TEST_F(Load, FillsALargerJobThroughFailingWrites) {
  job.fault_percent = 30;
  EXPECT_THAT(restore_on(12), Each(kNoError));
}

TEST_F(Load, EveryRankNamesTheDamagedFile) {
  const std::filesystem::path file = path / read_manifest(path).parts[2].name;
  resize_file(file, file_size(file) - 1);
  job.fault_percent = 30;
  EXPECT_THAT(restore_on(7), Each(HasSubstr(file.native() + "\" is damaged")));
}

TEST_F(Load, EveryRankNamesAMissingManifest) {
  remove(path / kManifestName);
  EXPECT_THAT(restore_on(3), Each(HasSubstr("saved/manifest\": No such file")));
}

TEST_F(Load, EveryRankHearsThatItDoesNotFit) {
  job.intercept = [](const Call& call) -> std::optional<Outcome> {
    if (call.key == "block") return Outcome{Status::kFull};
    return std::nullopt;
  };
  EXPECT_THAT(restore_on(3), Each(HasSubstr("HOLDFAST_MEMORY")));
}

TEST_F(Load, ARejoiningRankLoadsNothingAndNeedsNoSnapshot) {
  launch(2, /*restoring=*/false);
  Restore(path).run(job, *layout, {});
  Restore(root / "deleted").run(job, *layout, {});
  EXPECT_TRUE(job.contents().empty());
}

TEST_F(Load, NobodyOpensAHalfLoadedStore) {
  launch(2);
  const Restore restore(path);
  EXPECT_THAT(thrown([&] {
                restore.run(job, *layout, {0, kShortly});
              }),
              HasSubstr("only 1 of 2 shares"));
  // A restart of that rank finds its share loaded, and must wait all the same.
  EXPECT_THAT(thrown([&] {
                restore.run(job, *layout, {0, kShortly});
              }),
              HasSubstr("only 1 of 2 shares"));
}

TEST_F(Load, TheLastRankLeftLoadsEveryShare) {
  launch(3);
  job.view = View::advance(job.view, {.silent = {{{1}}}, .dead = {{{2}}}});
  Restore(path).run(job, *layout, {0, kShortly});
  EXPECT_TRUE(job.contents() == saved);
}

TEST_F(Load, AFailureIsFinalEvenIfAnotherRankLoadsThatShare) {
  launch(1);
  job.view = View::advance(job.view, {.loads = {{{0}, "bad disk"}, {{0}}}});
  EXPECT_TRUE(job.view->restoring());
  EXPECT_EQ(thrown([&] { Restore(path).run(job, *layout, {}); }), "bad disk");
}

TEST_F(Load, CanBeInterrupted) {
  launch(2);
  int polls = 0;
  const RestoreRole role{.interrupted = [&] { return ++polls > 8; }};
  EXPECT_THAT(thrown([&] { Restore(path).run(job, *layout, role); }), HasSubstr("interrupted"));
}

}  // namespace
}  // namespace holdfast::core
