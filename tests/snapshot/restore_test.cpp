#include "client/restore.h"

#include <gmock/gmock.h>

#include "client/snapshot.h"
#include "fake_job.h"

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

  // Returns each rank's error. A rank that returns must see the whole store and nothing else.
  std::vector<std::string> restore_on(uint32_t size) {
    std::vector<std::string> errors(size);
    std::vector<std::jthread> ranks;
    for (uint32_t rank = 0; rank < size; ++rank) {
      ranks.emplace_back([&, rank] {
        errors[rank] = error_of([&] {
          Restore(path).run(job, {rank, size});
          EXPECT_TRUE(job.contents() == saved);
        });
      });
    }
    ranks.clear();
    return errors;
  }

  const Contents saved = sample_contents(1'500);
  FakeJob job;
};

TEST_F(Load, StartsAboveEverySavedGeneration) {
  EXPECT_EQ(Restore(path).first_generation(), Generation{5});
}

TEST_F(Load, FillsASmallerJob) { EXPECT_THAT(restore_on(1), Each("")); }

TEST_F(Load, FillsALargerJobAndSettlesEveryUnknownWrite) {
  job.fault_percent = 30;
  EXPECT_THAT(restore_on(12), Each(""));
  EXPECT_EQ(job.writes_in_the_air(), 0);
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
  Restore(path).run(job, {.size = 2, .rejoined = true});
  Restore(root / "deleted").run(job, {.size = 2, .rejoined = true});
  EXPECT_TRUE(job.contents().empty());
}

TEST_F(Load, NobodyOpensAHalfLoadedStore) {
  const Restore restore(path);
  EXPECT_THAT(error_of([&] {
                restore.run(job, {0, 2, false, kShortly});
              }),
              HasSubstr("only 1 of 2 ranks"));
  EXPECT_THAT(error_of([&] {
                restore.run(job, {1, 2, true, kShortly});
              }),
              HasSubstr("only 1 of 2 ranks"));
}

TEST_F(Load, CanBeInterrupted) {
  int polls = 0;
  const RestoreRole role{.size = 2, .interrupted = [&] { return ++polls > 8; }};
  EXPECT_THAT(error_of([&] { Restore(path).run(job, role); }), HasSubstr("interrupted"));
}

}  // namespace
}  // namespace holdfast::core
