#include <gmock/gmock.h>
#include <sys/resource.h>

#include <thread>

#include "fake_job.h"
#include "protocol/flow/timing.h"
#include "snapshot/save.h"
#include "snapshot/series.h"
#include "snapshot/series_entries.h"
#include "wire/codec.h"
#include "wire/cut_terms.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using Save = SnapshotTest;

size_t count_files(const fs::path& directory) {
  return std::distance(fs::directory_iterator(directory), {});
}

TEST_F(Save, HoldsEveryKeyThoughCallsFail) {
  FakeJob job(sample_contents(500));
  job.fault_percent = 30;
  const SnapshotSummary summary = take_snapshot(job, path.native() + "/");
  EXPECT_EQ(summary.path, path);
  EXPECT_EQ(summary.keys, job.contents().size());
  EXPECT_TRUE(contents_of(path) == job.contents());
  EXPECT_EQ(count_files(root), 1);
}

TEST_F(Save, ANewPrimaryStartsAfreshAndTheOldOnesFilesGo) {
  FakeJob job(sample_contents(500));
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    if (call.op != Op::kExport || call.argument == 0 || job.primary == 1) return std::nullopt;
    job.primary = 1;
    return Outcome{Status::kClosed};
  };
  take_snapshot(job, path);
  EXPECT_EQ(job.primary, 1);
  EXPECT_TRUE(contents_of(path) == job.contents());
  EXPECT_FALSE(std::ranges::any_of(fs::directory_iterator(path), [](const fs::path& file) {
    return file_size(file) < 100;
  })) << "the half-written file is still there";
}

TEST_F(Save, BeginsAgainIfARangeChangesBetweenThePassesOrLosesItsCut) {
  for (const Op op : {Op::kCheckCut, Op::kExport}) {
    FakeJob job(sample_contents(100));
    int cuts = 0;
    job.intercept = [&](const Call& call) -> std::optional<Outcome> {
      if (call.target != 3) return std::nullopt;
      if (call.op == Op::kCut) ++cuts;
      return call.op == op && cuts == 1 ? std::optional(Outcome{Status::kConflict}) : std::nullopt;
    };
    take_snapshot(job, path);
    EXPECT_EQ(cuts, 2);
    EXPECT_TRUE(contents_of(path) == job.contents());
    EXPECT_EQ(count_files(root), 1);
    remove_all(path);
  }
}

// Every attempt takes longer than the usual hold, and one write lands as soon as a hold has ended.
TEST_F(Save, HoldsWritesLongerOnlyInAJobThatIsAlwaysTooSlowToSaveOtherwise) {
  constexpr Duration kSlowest = milliseconds(250);
  FakeJob job(sample_contents(100));
  std::vector<Duration> holds;
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    if (call.target != 3) return std::nullopt;
    if (call.op == Op::kCut) {
      holds.push_back(decode_value<CutTerms>(call.value).value().hold);
      std::this_thread::sleep_for(kSlowest);
    }
    const bool is_spoilt = call.op == Op::kCheckCut && !holds.empty() && holds.back() < kSlowest;
    return is_spoilt ? std::optional(Outcome{Status::kConflict}) : std::nullopt;
  };
  take_snapshot(job, path);
  EXPECT_TRUE(contents_of(path) == job.contents());
  EXPECT_THAT(holds,
              testing::ElementsAre(kCutHold, kCutHold, kCutHold, kCutHold, testing::Gt(kSlowest)));
}

TEST_F(Save, WaitsPastItsPatienceWhileOtherSavesHaveAllCuts) {
  FakeJob job(sample_contents(100));
  const auto until = std::chrono::steady_clock::now() + milliseconds(500);
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    const bool is_full = call.op == Op::kCut && std::chrono::steady_clock::now() < until;
    return is_full && call.target == 3 ? std::optional(Outcome{Status::kFull}) : std::nullopt;
  };
  take_snapshot(job, path, milliseconds(200));
  EXPECT_TRUE(contents_of(path) == job.contents());
}

TEST_F(Save, ASeriesKeepsItsNewestAndRefusesOneThatIsNotWhole) {
  FakeJob job(sample_contents(100));
  EXPECT_EQ(newest_in_series(path), std::nullopt);
  create_directories(path / "snapshot-000001.partial-1234");
  create_directories(path / "notes");
  for (int count = 0; count < 3; ++count) extend_series(job, {.directory = path, .keep = 2});
  EXPECT_EQ(count_files(path), 3);
  for (const char* name : {"snapshot-000004", "snapshot-000003"}) {
    ASSERT_EQ(newest_in_series(path), path / name);
    resize_file(path / name / read_manifest(path / name).parts[2].name, 20);
    EXPECT_THAT(thrown([&] { newest_in_series(path); }), HasSubstr("has the wrong length"));
    remove_all(path / name);
  }
}

TEST_F(Save, TheAskerWritesARangeWhosePrimaryHasStalledAndSaysSo) {
  FakeJob job(sample_contents(100));
  job.intercept = [](const Call& call) -> std::optional<Outcome> {
    if (call.op != Op::kSnapshot || call.target != 3) return std::nullopt;
    return Outcome{.value = encode_value(PartReport{})};
  };
  std::string log;
  take_snapshot(job, path, seconds(2), {.log = [&](std::string_view line) { log += line; }});
  EXPECT_TRUE(contents_of(path) == job.contents());
  EXPECT_THAT(log, HasSubstr("the save has stalled"));
}

TEST_F(Save, AStalledOrFailingPrimaryCostsNoNewCut) {
  for (const PartState state : {PartState::kWriting, PartState::kFailed}) {
    FakeJob job(sample_contents(100));
    int cuts = 0;
    job.intercept = [&](const Call& call) -> std::optional<Outcome> {
      if (call.target != 3) return std::nullopt;
      if (call.op == Op::kCut) ++cuts;
      if (call.op != Op::kSnapshot) return std::nullopt;
      return Outcome{.value = encode_value(PartReport{state})};
    };
    take_snapshot(job, path, seconds(2));
    EXPECT_EQ(cuts, 1);
    EXPECT_TRUE(contents_of(path) == job.contents());
    remove_all(path);
  }
}

TEST_F(Save, AStalledPrimarysFileIsUsedIfItIsFinishedFirst) {
  FakeJob job(sample_contents(100));
  int readers = 0;
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    if (call.target != 3 || call.op != Op::kExport) return std::nullopt;
    // The second reader, which is the asker, never gets its first page.
    if (call.argument == 0 && ++readers > 1) return Outcome{Status::kUnavailable};
    return std::nullopt;
  };
  job.amend = [&](const Call& call, Outcome& outcome) {
    if (call.target == 3 && call.op == Op::kSnapshot && readers < 2) {
      outcome.value = encode_value(PartReport{});
    }
  };
  take_snapshot(job, path, seconds(2));
  EXPECT_TRUE(contents_of(path) == job.contents());
  EXPECT_EQ(count_files(path), FakeJob::kRanges + 1);
}

TEST_F(Save, ALastSnapshotWritesAgainOnlyTheRangesThatChangedWhenItsCutIsLost) {
  FakeJob job(sample_contents(100));
  job.last_save.stage = LastSave::Stage::kSealed;
  int cuts = 0;
  std::vector<int> files(FakeJob::kRanges);
  job.amend = [&](const Call& call, Outcome& outcome) {
    if (call.op == Op::kCut && call.target == 0) ++cuts;
    if (call.op == Op::kExport && call.argument == 0) ++files[call.target];
    if (call.op == Op::kExport && call.target == 3 && cuts == 1) outcome = {Status::kConflict};
    outcome.version = make_version(job.generation, call.target == 1 ? cuts : 0);
  };
  take_snapshot(job, path);
  EXPECT_THAT(files, testing::ElementsAre(1, 2, 1, 2, 1));
  EXPECT_TRUE(contents_of(path) == job.contents());
  EXPECT_EQ(count_files(path), FakeJob::kRanges + 1);
}

TEST_F(Save, ALastSnapshotAcceptsNoCutFromBeforeTheSeal) {
  FakeJob job(sample_contents(100));
  job.last_save.stage = LastSave::Stage::kSealed;
  int cuts = 0;
  job.amend = [&](const Call& call, Outcome& outcome) {
    if (call.op == Op::kCut && call.target == 0) ++cuts;
    const uint32_t behind = call.target == 2 && cuts == 1 ? 1 : 0;
    outcome.version = make_version({job.generation.value - behind}, 0);
  };
  take_snapshot(job, path);
  EXPECT_EQ(cuts, 2);
  EXPECT_TRUE(contents_of(path) == job.contents());
}

TEST_F(Save, OnlyTheNextSaverRemovesThePartialOfASaverThatSeemsStuck) {
  FakeJob job(sample_contents(10));
  const fs::path partial = path / "snapshot-000001.partial-1234";
  create_directories(partial);
  write_origin(partial, {.number = 1, .by_jobs_saver = true});
  last_write_time(partial, fs::file_time_type::clock::now() - std::chrono::minutes(2));
  extend_series(job, {.directory = path});
  EXPECT_TRUE(exists(partial));
  extend_series(job, {.directory = path}, {.is_jobs_saver = true});
  EXPECT_FALSE(exists(partial));
}

TEST_F(Save, WaitsForACutsOwnerThatIsSuspendedForAMoment) {
  FakeJob job(sample_contents(100));
  int cuts = 0;
  int polls = 0;
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    if (call.target != 3) return std::nullopt;
    // This makes the save worth a wait.
    if (call.op == Op::kCut && ++cuts == 1) std::this_thread::sleep_for(seconds(1));
    if (call.op != Op::kSnapshot || ++polls > 3) return std::nullopt;
    return Outcome{Status::kTimeout};
  };
  take_snapshot(job, path, seconds(10));
  EXPECT_EQ(contents_of(path), job.contents());
  EXPECT_EQ(cuts, 1);
}

TEST_F(Save, BeginsAgainIfACutsOwnerIsDeadOrStaysAway) {
  for (const Status status : {Status::kConflict, Status::kTimeout}) {
    FakeJob job(sample_contents(100));
    int cuts = 0;
    job.intercept = [&](const Call& call) -> std::optional<Outcome> {
      if (call.target != 3) return std::nullopt;
      if (call.op == Op::kCut) ++cuts;
      return call.op == Op::kSnapshot && cuts == 1 ? std::optional(Outcome{status}) : std::nullopt;
    };
    take_snapshot(job, path, seconds(10));
    EXPECT_EQ(contents_of(path), job.contents());
    EXPECT_EQ(cuts, 2);
    remove_all(path);
  }
}

TEST_F(Save, FailsInTheEndIfNoFileGrows) {
  FakeJob job(sample_contents(100));
  job.intercept = [](const Call& call) -> std::optional<Outcome> {
    if (call.op != Op::kSnapshot) return std::nullopt;
    return Outcome{.value = encode_value(PartReport{})};
  };
  EXPECT_THAT(thrown([&] { take_snapshot(job, path, milliseconds(50)); }),
              HasSubstr("nothing has been written"));
  EXPECT_TRUE(is_empty(root));
}

TEST_F(Save, OutlastsAnyNumberOfFailoversButNotCutsThatAreLostWithoutOne) {
  for (const bool fails_over : {true, false}) {
    FakeJob job(sample_contents(10));
    int cuts = 0;
    job.intercept = [&](const Call& call) -> std::optional<Outcome> {
      if (call.target != 3) return std::nullopt;
      if (call.op == Op::kCut && ++cuts <= 40 && fails_over) job.generation = job.generation.next();
      if (call.op != Op::kSnapshot || cuts > 40) return std::nullopt;
      return Outcome{.value = encode_value(PartReport{PartState::kCutLost})};
    };
    EXPECT_THAT(thrown([&] { take_snapshot(job, path); }),
                HasSubstr(fails_over ? kNoError : "began again 32 times"));
    remove_all(path);
  }
}

TEST_F(Save, RecordsGenerationsThatNoSurvivingKeyShows) {
  FakeJob job(sample_contents(3));
  job.generation = {9};
  take_snapshot(job, path);
  EXPECT_EQ(read_manifest(path).generation, Generation{9});
}

TEST_F(Save, GivesPrimariesAnAbsolutePath) {
  FakeJob job;
  job.intercept = [](const Call& call) -> std::optional<Outcome> {
    EXPECT_TRUE(call.op != Op::kSnapshot || call.key.starts_with('/'));
    return std::nullopt;
  };
  take_snapshot(job, relative(path));
  EXPECT_TRUE(contents_of(path).empty());
}

TEST_F(Save, RefusesUnusablePathsAndLeavesThemAlone) {
  FakeJob job;
  create_directory(path);
  EXPECT_THAT(thrown([&] { take_snapshot(job, path); }), HasSubstr("saved\" exists"));
  EXPECT_THAT(thrown([&] { take_snapshot(job, path / "no\n" / "such"); }),
              AllOf(HasSubstr("no\\n\""), HasSubstr("No such file")));
  EXPECT_THROW(take_snapshot(job, ""), std::invalid_argument);
  EXPECT_THAT(thrown([&] { take_snapshot(job, path / std::string(1'100, 'x')); }),
              HasSubstr("at most 999 bytes"));
  EXPECT_TRUE(is_empty(path));
}

TEST_F(Save, DoesNotReplaceWhatAppearsMeanwhile) {
  FakeJob job;
  job.intercept = [&](const Call&) -> std::optional<Outcome> {
    create_directories(path / "theirs");
    return std::nullopt;
  };
  EXPECT_THAT(thrown([&] { take_snapshot(job, path); }), HasSubstr("exists"));
  EXPECT_EQ(count_files(path), 1);
  EXPECT_EQ(count_files(root), 1);
}

TEST_F(Save, LeavesNothingIfARangeStaysUnavailableOrTheJobCloses) {
  for (const auto& [status, text] : {std::pair(Status::kUnavailable, "range 3 stayed unavailable"),
                                     std::pair(Status::kClosed, "the job closed")}) {
    FakeJob job(sample_contents(100));
    job.intercept = [status = status](const Call& call) -> std::optional<Outcome> {
      if (call.op == Op::kSnapshot && call.target == 3) return Outcome{status};
      return std::nullopt;
    };
    EXPECT_THAT(thrown([&] { take_snapshot(job, path, std::chrono::milliseconds(50)); }),
                HasSubstr(text));
    EXPECT_TRUE(is_empty(root));
  }
}

// A limit on file size fails a write as a full disk does, and raises a fatal signal besides.
TEST_F(Save, LeavesNothingIfAWriteFails) {
  FakeJob job(sample_contents(100));
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit small{10'000, before.rlim_max};
  setrlimit(RLIMIT_FSIZE, &small);
  const std::string error = thrown([&] { take_snapshot(job, path); });
  setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_THAT(error, AllOf(HasSubstr("cannot write"), HasSubstr("File too large")));
  EXPECT_TRUE(is_empty(root));
}

}  // namespace
}  // namespace holdfast::core
