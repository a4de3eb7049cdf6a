// Snapshots that share blocks with earlier ones.
#include <gmock/gmock.h>

#include <fstream>

#include "fake_job.h"
#include "snapshot/block_packs.h"
#include "snapshot/save.h"
#include "snapshot/saved_store.h"
#include "snapshot/series.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr size_t kBlocks = 40;

class Sharing : public SnapshotTest {
 protected:
  Sharing() {
    job.plan.lineage.launch = 7;
    job.page_items = 100;
    job.amend = [&](const Call& call, Outcome& outcome) {
      if (call.op == Op::kExportBlock && outcome.status == Status::kOk) ++fetched;
    };
  }

  // Returns how many blocks it wrote.
  size_t save(const std::string& name) {
    fetched = 0;
    take_snapshot(job, root / name);
    EXPECT_TRUE(contents_of(root / name) == job.contents()) << name;
    return fetched;
  }

  void overwrite(size_t blocks) { job.set_contents(with_blocks(job.contents(), blocks, ++seed)); }

  [[nodiscard]] fs::path a_pack_of(const std::string& name) const {
    return root / name / read_manifest(root / name).parts[0].packs.at(0).name;
  }

  // All ranges lose the cut at the call for which `is_due` first holds.
  void lose_first_cut(std::function<bool(const Call&)> is_due) {
    job.intercept = [this, is_due = std::move(is_due)](const Call& call) -> std::optional<Outcome> {
      if (lost_cut.empty() && is_due(call)) lost_cut = call.key;
      const bool is_lost = call.key == lost_cut && is_export(call.op);
      return is_lost ? std::optional(Outcome{Status::kConflict}) : std::nullopt;
    };
  }

  void seal() {
    job.last_save.stage = LastSave::Stage::kSealed;
    job.intercept = [&](const Call& call) -> std::optional<Outcome> {
      if (call.op != Op::kView) return std::nullopt;
      ViewImage view{.ranges = std::vector<RangeState>(FakeJob::kRanges), .plan = job.plan};
      view.last_save = job.last_save;
      view.seals_for_good = true;
      return Outcome{.value = encode_value(view)};
    };
  }

  static void damage(const fs::path& pack) {
    std::fstream(pack, std::ios::in | std::ios::out).seekp(99).put('!');
  }

  std::atomic<size_t> fetched = 0;
  uint32_t seed = 0;
  std::string lost_cut;
  FakeJob job{with_blocks(sample_contents(20), kBlocks)};
};

TEST_F(Sharing, WritesOnlyWhatChangedAndNeedsNoOtherSnapshot) {
  EXPECT_EQ(save("first"), kBlocks);
  const Contents first = job.contents();
  overwrite(2);
  Contents contents = job.contents();
  contents.erase("block/9");
  job.set_contents(contents);
  EXPECT_EQ(save("second"), 2);
  EXPECT_EQ(hard_link_count(a_pack_of("first")), 2);
  EXPECT_TRUE(contents_of(root / "first") == first);
  fs::remove_all(root / "first");
  EXPECT_EQ(save("third"), 0);
  fs::remove_all(root / "second");
  fs::copy(root / "third", root / "copy");
  fs::remove_all(root / "third");
  EXPECT_TRUE(contents_by_calls(*open_saved_store(root / "copy")) == contents);
}

TEST_F(Sharing, ASeriesThatKeepsOneSharesAndRenewsItsPacks) {
  std::vector<size_t> written;
  for (uint32_t count = 0; count < BlockPacks::kMostShares + 3; ++count) {
    fetched = 0;
    const SnapshotSummary saved = extend_series(job, {.directory = path, .keep = 1});
    EXPECT_TRUE(contents_of(saved.path) == job.contents());
    written.push_back(fetched);
  }
  EXPECT_THAT(written, testing::ElementsAre(kBlocks, 0, 0, 0, 0, 0, 0, 0, 0, kBlocks, 0));
}

TEST_F(Sharing, KeepsNoPackThatIsMostlyWaste) {
  save("first");
  overwrite(kBlocks * 3 / 4);
  save("second");
  const uint64_t bytes = summary_of(root, read_manifest(root / "second")).bytes;
  EXPECT_LT(bytes, (kBlocks + kBlocks / 4) * kMostLoggedBytes);
}

TEST_F(Sharing, TakesNothingFromAnotherStoreWithTheSameKeysAndVersions) {
  save("first");
  job.plan.lineage.launch = 8;
  EXPECT_EQ(save("other"), kBlocks);
  job.plan.lineage.launch = 7;
  fs::remove_all(root / "first");
  fs::rename(root / "other", root / "first");
  EXPECT_EQ(save("second"), kBlocks);
}

TEST_F(Sharing, AVersionThatIsUsedAgainIsNotTakenForTheOldValue) {
  save("first");
  Contents contents = job.contents();
  contents["block/1"].second.back() = '!';
  contents["block/2"].second += '.';
  ++contents["block/3"].first;
  job.set_contents(contents);
  EXPECT_EQ(save("second"), 3);
  ++job.draw;  // As if other bytes had the same checksums.
  EXPECT_EQ(save("third"), kBlocks);
}

TEST_F(Sharing, ADamagedOrMissingPackIsAnErrorAndIsNotSharedAgain) {
  const std::vector<std::function<void(const fs::path&)>> harms = {
      [](const fs::path& pack) { fs::remove(pack); },
      [](const fs::path& pack) { resize_file(pack, file_size(pack) - 1); },
      [](const fs::path& pack) {
        std::fstream(pack, std::ios::in | std::ios::out).seekp(99).put('!');
        last_write_time(pack, fs::file_time_type::clock::now());
      }};
  save("first");
  for (size_t index = 0; index < harms.size(); ++index) {
    const std::string name = std::to_string(index);
    save(name);
    const fs::path pack = a_pack_of(name);
    harms[index](pack);
    EXPECT_THAT(thrown([&] { contents_of(root / name); }), HasSubstr(pack.native()));
    EXPECT_THAT(thrown([&] { contents_by_calls(*open_saved_store(root / name)); }),
                HasSubstr(pack.native()));
    EXPECT_THAT(save(name + "-next"), testing::AllOf(testing::Gt(0), testing::Lt(kBlocks)));
  }
}

// A fault of the disk changes neither a file's length nor its date.
TEST_F(Sharing, UnseenDamageDoesNotPassIntoTheNextSnapshot) {
  save("first");
  const fs::path pack = a_pack_of("first");
  const fs::file_time_type written = last_write_time(pack);
  std::fstream(pack, std::ios::in | std::ios::out).seekp(99).put('!');
  last_write_time(pack, written);
  EXPECT_EQ(save("second"), 1);
  EXPECT_EQ(save("third"), 0);
}

TEST_F(Sharing, WritesWhatItCannotLink) {
  save("first");
  job.intercept = [&](const Call& call) -> std::optional<Outcome> {
    if (call.op == Op::kExport) fs::remove_all(root / "first");
    return std::nullopt;
  };
  EXPECT_EQ(save("second"), kBlocks);
}

TEST_F(Sharing, AHastySaveSharesAllThatItCanAndIsNotShared) {
  for (uint32_t count = 0; count <= BlockPacks::kMostShares; ++count) save(std::to_string(count));
  seal();
  overwrite(kBlocks * 3 / 4);
  fetched = 0;
  take_snapshot(job, root / "hasty", kSavePatience, {.is_hasty = true});
  EXPECT_EQ(fetched, kBlocks * 3 / 4);
  for (uint32_t count = 0; count <= BlockPacks::kMostShares; ++count) {
    fs::remove_all(root / std::to_string(count));
  }
  EXPECT_TRUE(contents_of(root / "hasty") == job.contents());
  EXPECT_EQ(save("later"), kBlocks);
}

TEST_F(Sharing, AHastySaveThatHasSharedDamageSavesAgain) {
  const SeriesOptions series{.directory = root};
  damage(a_pack_of(extend_series(job, series).path));
  seal();
  std::string log;
  const SnapshotSummary saved = extend_series(
      job, series, {.log = [&](std::string_view line) { log += line; }, .is_hasty = true});
  EXPECT_THAT(log, HasSubstr("saving again"));
  EXPECT_EQ(newest_in_series(root), saved.path);
  EXPECT_TRUE(contents_of(saved.path) == job.contents());
  EXPECT_EQ(list_series(root).size(), 2);
}

TEST_F(Sharing, AHastySaveRotatesButLeavesASeparateCopy) {
  for (const uint32_t keep : {1, 2, 3}) {
    const SeriesOptions series{.directory = root / std::to_string(keep), .keep = keep};
    for (int count = 0; count < 4; ++count) extend_series(job, series);
    seal();
    extend_series(job, series, {.is_hasty = true});
    const std::vector<SeriesEntry> kept = list_series(series.directory);
    ASSERT_EQ(kept.size(), keep == 1 ? 1 : 3);
    damage(a_pack_of(kept.front().path));
    EXPECT_EQ(thrown([&] { contents_of(kept.back().path); }) == kNoError, keep > 1);
  }
}

TEST_F(Sharing, TheTwoNewestOfASeriesHaveNoFileInCommon) {
  std::vector<size_t> written;
  while (written.size() < 6) {
    fetched = 0;
    const fs::path saved = extend_series(job, {.directory = path, .keep = 2}).path;
    written.push_back(fetched);
    EXPECT_TRUE(contents_of(saved) == job.contents());
    for (const fs::path& file : fs::directory_iterator(saved)) EXPECT_EQ(hard_link_count(file), 1);
    take_snapshot(job, path / "named");
    fs::remove_all(path / "named");
  }
  EXPECT_THAT(written, testing::ElementsAre(kBlocks, kBlocks, 0, 0, 0, 0));
}

TEST_F(Sharing, ASaveThatMeetsDamageSaysSo) {
  save("first");
  damage(a_pack_of("first"));
  std::string log;
  take_snapshot(job, path, kSavePatience, {.log = [&](std::string_view line) { log += line; }});
  EXPECT_THAT(log, HasSubstr("first\" are damaged"));
}

TEST_F(Sharing, ACopyOfAnyKindIsLeftAlone) {
  save("first");
  fs::copy(root / "first", root / "copy");
  fs::create_directory(root / "view");
  for (const fs::path& file : fs::directory_iterator(root / "first")) {
    create_symlink(file, root / "view" / file.filename());
  }
  EXPECT_EQ(save("second"), 0);
  EXPECT_EQ(hard_link_count(a_pack_of("copy")), 1);
  for (const char* name : {"first", "view"}) fs::remove_all(root / name);
  EXPECT_TRUE(contents_of(root / "second") == job.contents());
  fs::remove_all(root / "second");
  EXPECT_EQ(save("third"), kBlocks);
}

TEST_F(Sharing, APackThatIsALinkOrThatOthersMayWriteIsNotShared) {
  save("first");
  const fs::perms usual = status(root / "first").permissions() & fs::perms::others_write;
  fs::rename(a_pack_of("first"), root / "moved");
  fs::create_symlink(root / "moved", a_pack_of("first"));
  const size_t of_range = save("second");
  EXPECT_GT(of_range, 0);
  EXPECT_FALSE(is_symlink(a_pack_of("second")));
  fs::permissions(a_pack_of("second"), fs::perms::others_write, fs::perm_options::add);
  EXPECT_EQ(save("third"), usual == fs::perms::none ? of_range : 0);
}

TEST_F(Sharing, ASharedPackGetsANewDate) {
  save("first");
  const auto old = fs::file_time_type::clock::now() - std::chrono::hours(1000);
  last_write_time(a_pack_of("first"), old);
  EXPECT_EQ(save("second"), 0);
  EXPECT_GT(last_write_time(a_pack_of("second")), old + std::chrono::hours(999));
}

// The fake job writes one range at a time, so some are finished and one is under way.
TEST_F(Sharing, ASaveThatBeginsAgainKeepsItsWorkAndShowsTheLaterInstant) {
  for (size_t done = 3; done < kBlocks; done += 6) {
    fs::create_directory(root / std::to_string(done));
    lost_cut.clear();
    lose_first_cut([&](const Call& call) {
      if (call.op != Op::kExportBlock || fetched < done) return false;
      overwrite(1);
      return true;
    });
    const std::string name = std::to_string(done) + "/saved";
    EXPECT_LE(save(name), kBlocks + 1) << done;
    size_t files = 1;
    for (const SnapshotPart& part : read_manifest(root / name).parts) files += part.files().size();
    EXPECT_EQ(std::distance(fs::directory_iterator(root / name), {}), files);
  }
}

TEST_F(Sharing, APrefixKeepsToItsKeysThroughALostCutAndSharesNothing) {
  save("first");
  fetched = 0;
  lose_first_cut([&](const Call& call) { return call.op == Op::kExportBlock && fetched == 5; });
  take_snapshot_of_prefix(job, path, "block/1");
  Contents expected = job.contents();
  std::erase_if(expected, [](const auto& row) { return !row.first.starts_with("block/1"); });
  EXPECT_TRUE(contents_of(path) == expected);
  EXPECT_EQ(fetched, expected.size());
  EXPECT_EQ(read_manifest(path).prefix, "block/1");
  EXPECT_EQ(save("second"), 0);
}

}  // namespace
}  // namespace holdfast::core
