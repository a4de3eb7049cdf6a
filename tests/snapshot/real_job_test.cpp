#include <gmock/gmock.h>

#include <future>

#include "command/launcher/job.h"
#include "fake_job.h"
#include "node/guest/attach.h"
#include "snapshot/save.h"
#include "testing/sim/whole_page.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::Each;
using testing::HasSubstr;

bool in_time(const std::function<bool()>& holds) { return eventually(holds, 60s, 2ms); }

using Role = decltype(tools::JobOptions::adjust);

// A first process holds back its part of the restore. A restarted one restores PATH-restart, if
// that exists.
void held(NodeId /*node*/, tools::Launch& launch) {
  std::string& path = launch.environment["HOLDFAST_RESTORE"];
  if (launch.environment["HOLDFAST_RESTARTS"] == "0") {
    launch.command[1] = "held";
  } else if (fs::exists(path + "-restart")) {
    path += "-restart";
  }
}

// Real processes, one a node, and a guest that talks to them.
class RealJob {
 public:
  explicit RealJob(uint32_t size, const std::string& restore = "", const Role& role = nullptr)
      : size_(size),
        processes_({.shape = {.nodes = size},
                    .command = {fs::read_symlink("/proc/self/exe"), "rank", reports_.path()},
                    .environment = {{"HOLDFAST_RESTORE", restore}, {"HOLDFAST_LOG", "off"}},
                    .adjust = role}) {}

  // Each rank's "open", or its error.
  std::vector<std::string> reports() {
    std::vector<std::string> lines(size_);
    for (uint32_t rank = 0; rank < size_; ++rank) {
      EXPECT_TRUE(in_time([&] { return !(lines[rank] = report_of({rank})).empty(); }));
    }
    return lines;
  }

  [[nodiscard]] std::string report_of(Rank rank) const {
    return first_line(reports_.path() / std::to_string(rank.value));
  }

  [[nodiscard]] bool opens(Rank rank) const {
    return in_time([&] { return report_of(rank) == "open"; });
  }

  void release_held_ranks() { std::ofstream(reports_.path() / "go").put('\n'); }
  void signal(Rank rank, int number) { processes_.signal(rank, number); }

  void kill(Rank rank) { processes_.signal(rank, SIGKILL); }

  void restart(Rank rank) {
    remove(reports_.path() / std::to_string(rank.value));
    processes_.restart(rank);
  }

  Endpoint& guest() {
    if (!guest_) guest_ = attach(processes_.directory());
    return *guest_;
  }

  Outcome run(const Call& call) {
    Outcome outcome;
    EXPECT_TRUE(in_time([&] {
      outcome = guest().run(call);
      return outcome.status != Status::kUnavailable && outcome.status != Status::kUnknown;
    }));
    return outcome;
  }

  void put(Contents& contents, const std::string& key, const std::string& bytes) {
    contents[key] = {run({Op::kPut, key, Value::copy_of(bytes)}).version, bytes};
  }

  Location locate(const std::string& key) {
    return decode_value<Location>(run({Op::kLocate, key}).value).value();
  }

  Contents contents() {
    Contents found;
    for (uint32_t range = 0; range < size_; ++range) {
      const auto ask = [&](Op op, uint64_t argument, const Value& value) {
        return run({.op = op, .value = value, .argument = argument, .target = range});
      };
      for (Page page; !page.last;) {
        page = decode_value<Page>(read_whole_page(ask, page).value).value();
        for (const Item& item : page.items)
          found.try_emplace(item.key, item.version, item.value.bytes());
      }
    }
    return found;
  }

 private:
  uint32_t size_;
  tools::ScratchDirectory reports_;
  tools::Job processes_;
  std::unique_ptr<Endpoint> guest_;
};

class RealSnapshot : public SnapshotTest {
 protected:
  RealSnapshot() {
    EXPECT_THAT(source.reports(), Each("open"));
    for (const auto& [key, stored] : sample_contents(300)) source.put(saved, key, stored.second);
  }

  // The name of a file of `range` that has begun to fill; empty if there is none yet.
  [[nodiscard]] std::string file_under_way(RangeId range) const {
    std::error_code gone;
    for (fs::recursive_directory_iterator file(root, gone); file != end(file);
         file.increment(gone)) {
      std::string name = file->path().filename();
      if (name.starts_with("range-" + std::to_string(range.value) + "-") &&
          file->file_size(gone) > kLargeValueBytes) {
        return name;
      }
    }
    return "";
  }

  RealJob source{6};
  Contents saved;
};

TEST_F(RealSnapshot, OutlivesAPrimaryKilledInTheMiddleOfItsFile) {
  const Location heavy = source.locate("block/0");
  for (size_t index = 0, blocks = 0; blocks < 32; ++index) {
    const std::string key = "block/" + std::to_string(index);
    if (source.locate(key).range != heavy.range) continue;
    source.put(saved, key, std::string(size_t{2} << 20, static_cast<char>(++blocks)));
  }
  auto snapshot = std::async([&] { return take_snapshot(source.guest(), path); });
  std::string interrupted;
  ASSERT_TRUE(in_time([&] { return !(interrupted = file_under_way(heavy.range)).empty(); }));
  source.kill(heavy.holders[0].rank);
  EXPECT_EQ(snapshot.get().keys, saved.size());
  EXPECT_TRUE(contents_of(path) == saved);
  EXPECT_EQ(std::distance(fs::directory_iterator(path), {}), 6 + 1 + 1);  // And one pack.
  if (exists(path / interrupted)) GTEST_SKIP() << "the file was complete before the kill";

  RealJob restored(4, path);
  ASSERT_THAT(restored.reports(), Each("open"));
  EXPECT_TRUE(restored.contents() == saved);
}

TEST_F(RealSnapshot, RestoresAtOtherSizesAndVersionsNeverGoBack) {
  // After a failover, so that the erased key's generation is above every saved key's.
  const Location before = source.locate("erased");
  source.kill(before.holders[0].rank);
  ASSERT_TRUE(in_time([&] { return source.locate("erased").generation > before.generation; }));
  const Version erased = source.run({Op::kPut, "erased"}).version;
  source.run({Op::kErase, "erased"});
  take_snapshot(source.guest(), path);

  for (const uint32_t size : {1, 3, 9}) {
    RealJob restored(size, path);
    ASSERT_THAT(restored.reports(), Each("open"));
    EXPECT_TRUE(restored.contents() == saved) << size;
    EXPECT_GT(restored.run({Op::kPut, "erased"}).version, erased);
    EXPECT_EQ(restored.run({Op::kPutIf, "k", {}, saved["k"].first}).status, Status::kOk);
  }
}

TEST_F(RealSnapshot, ARestartedRankDoesNotBringErasedKeysBack) {
  take_snapshot(source.guest(), path);
  RealJob restored(6, path);
  ASSERT_THAT(restored.reports(), Each("open"));
  for (const auto& [key, stored] : saved) restored.run({Op::kErase, key});
  restored.restart({2});
  ASSERT_THAT(restored.reports(), Each("open"));
  EXPECT_TRUE(restored.contents().empty());

  remove_all(path);
  restored.restart({3});
  EXPECT_THAT(restored.reports(), Each("open"));
}

TEST_F(RealSnapshot, NeitherAnEarlyRestartNorAGuestSeesAPartlyLoadedStore) {
  take_snapshot(source.guest(), path);
  RealJob restored(6, path, held);
  ASSERT_THAT(restored.reports(), Each("held"));
  restored.restart({2});
  ASSERT_TRUE(in_time([&] {
    const auto view = decode_value<ViewImage>(restored.guest().run({Op::kView}).value);
    return view && view->restore.shares.size() == 5;
  })) << "the restarted rank should load its own share";
  EXPECT_EQ(restored.guest().run({.op = Op::kGet, .key = "k", .timeout = 300ms}).status,
            Status::kUnavailable);
  EXPECT_EQ(restored.guest().run({.op = Op::kScan, .timeout = 300ms}).status, Status::kUnavailable);
  EXPECT_EQ(restored.report_of({2}), "");

  restored.release_held_ranks();
  ASSERT_TRUE(restored.opens({2}));
  EXPECT_TRUE(restored.contents() == saved);
}

TEST_F(RealSnapshot, ARankRestartedWithAnotherSnapshotLoadsNoneOfIt) {
  take_snapshot(source.guest(), path);
  Contents later = saved;
  for (const auto& [key, stored] : saved) source.put(later, key, "later");
  take_snapshot(source.guest(), path.native() + "-restart");
  RealJob restored(6, path, held);
  ASSERT_THAT(restored.reports(), Each("held"));
  restored.restart({2});
  std::this_thread::sleep_for(1s);  // Time enough to rejoin and load its share.
  restored.release_held_ranks();
  ASSERT_TRUE(restored.opens({2}));
  EXPECT_TRUE(restored.contents() == saved);
}

TEST_F(RealSnapshot, OthersLoadForDeadAndPausedRanksWhoseLateWritesAreRefused) {
  take_snapshot(source.guest(), path);
  RealJob restored(6, path, held);
  ASSERT_THAT(restored.reports(), Each("held"));
  restored.kill({1});
  restored.signal({4}, SIGSTOP);
  restored.release_held_ranks();
  ASSERT_TRUE(restored.opens({0}));
  EXPECT_TRUE(restored.contents() == saved);

  for (const auto& [key, stored] : saved) restored.run({Op::kErase, key});
  restored.signal({4}, SIGCONT);
  ASSERT_TRUE(restored.opens({4}));
  for (const std::string key : {"k", "block"}) {
    const auto& [version, bytes] = saved[key];
    EXPECT_EQ(restored.run({Op::kRestore, key, Value::copy_of(bytes), version}).status,
              Status::kConflict);
  }
  EXPECT_TRUE(restored.contents().empty());
}

TEST_F(RealSnapshot, ARankRestartsWhileARangeIsLost) {
  take_snapshot(source.guest(), path);
  RealJob restored(12, path);
  ASSERT_THAT(restored.reports(), Each("open"));
  const Location doomed = restored.locate("");
  for (const Member holder : doomed.holders) restored.signal(holder.rank, SIGSTOP);
  for (const Member holder : doomed.holders) restored.kill(holder.rank);
  restored.restart(doomed.holders[0].rank);
  EXPECT_TRUE(restored.opens(doomed.holders[0].rank));
  EXPECT_EQ(restored.guest()
                .run({.op = Op::kScan, .target = doomed.range.value, .timeout = 300ms})
                .status,
            Status::kUnavailable);
}

TEST_F(RealSnapshot, RanksMayNameCopiesOfOneSnapshotButNotTwo) {
  take_snapshot(source.guest(), path);
  const auto of_rank = [&](uint32_t rank) { return path.native() + "-" + std::to_string(rank); };
  const auto own_copy = [&](NodeId node, tools::Launch& launch) {
    launch.environment["HOLDFAST_RESTORE"] = of_rank(node.value);
  };
  for (const int rank : {0, 1, 2}) fs::copy(path, of_rank(rank));
  {
    RealJob restored(3, path, own_copy);
    ASSERT_THAT(restored.reports(), Each("open"));
    EXPECT_TRUE(restored.contents() == saved);
  }
  fs::remove_all(of_rank(1));
  source.put(saved, "k", "later");
  take_snapshot(source.guest(), of_rank(1));
  EXPECT_THAT(RealJob(3, path, own_copy).reports(),
              Each(HasSubstr("rank 1 and rank 0 do not restore the same snapshot")));
}

TEST_F(RealSnapshot, EveryRankRefusesADamagedOneByName) {
  take_snapshot(source.guest(), path);
  const fs::path file = path / read_manifest(path).parts[4].name;
  std::fstream(file, std::ios::in | std::ios::out).seekp(40).write("damage", 6);
  EXPECT_THAT(RealJob(5, path).reports(), Each(HasSubstr(file.native() + "\" is damaged")));
  EXPECT_THAT(RealJob(3, root / "typo").reports(), Each(HasSubstr("typo/manifest")));
}

}  // namespace
}  // namespace holdfast::core
