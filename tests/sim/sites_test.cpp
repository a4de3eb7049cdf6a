// Ranks that restart elsewhere, leave, or find no room.

#include <gmock/gmock.h>

#include "testing/sim/faults/departures.h"
#include "tests/sim/script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

Ranks launch_holders(const Script& job, size_t copies) {
  Ranks holders;
  for (size_t place = 0; place < copies; ++place) holders.push_back(job.holder(place));
  return holders;
}

bool all_gone(Script& job, const Ranks& ranks) {
  return std::ranges::all_of(ranks, [&](Rank rank) { return job.cluster.process(rank).dead(); });
}

TEST(Spares, ThreeHoldersRestartedOnOneSpareOutliveItAndAnotherNode) {
  Script job(Script::job(12, 4));
  job.put("kept");
  Ranks victims = launch_holders(job, 3);
  for (const Rank rank : victims) {
    job.faults.apply(FaultKind::kKill, {rank}, kForGood);
    job.pass(1s);
    job.cluster.restart(rank, {Site{"spare", "spares"}});
    job.pass(3s);
  }
  EXPECT_EQ(std::ranges::count_if(victims, [&](Rank rank) { return job.is_listed(rank); }), 1);
  EXPECT_LE(std::ranges::count_if(
                victims, [&](Rank rank) { return job.view().is_seated(job.view().member(rank)); }),
            1);
  victims.push_back(job.holder(3));
  job.faults.apply(FaultKind::kPowerLoss, victims, kForGood);
  job.pass(2s);
  EXPECT_EQ(job.get(job.client()), "kept");
}

TEST(Leave, EveryHolderAtOnceHandsOverFirst) {
  Script job(Script::job(9, 4));
  job.put("kept");
  const Ranks holders = launch_holders(job, 4);
  Departures departures(job.cluster);
  departures.leave(holders, kForGood);
  job.until([&] { return all_gone(job, holders); });
  EXPECT_EQ(job.get(job.client()), "kept");
  job.faults.apply(FaultKind::kPowerLoss, {job.outsider(0), job.outsider(1)}, kForGood);
  job.pass(2s);
  EXPECT_EQ(job.get(job.client()), "kept");
}

TEST(Leave, TheLastRankCarriesOnAloneOnlyAfterARecovery) {
  Script job(Script::job(9, 4));
  job.put("kept");
  const Ranks others = job.faults.all_but({job.client()});
  Departures departures(job.cluster);
  departures.leave(others, kForGood, /*after_error=*/true);
  job.until([&] { return all_gone(job, others); });
  EXPECT_EQ(job.get(job.client()), "kept");
  EXPECT_EQ(job.put("refused").status, Status::kUnavailable);
  EXPECT_EQ(job.finish(job.start(job.client(), Op::kRecover, encode(Recovery{}))).status,
            Status::kOk);
  EXPECT_EQ(job.put("more").status, Status::kOk);
}

// The silent may return, so the floor still counts on them.
TEST(Leave, RanksThatTheFloorNeedsServeOnUntilTheLastHasFinished) {
  Script job(Script::job(9, 4));
  job.put("kept");
  job.faults.apply(FaultKind::kPowerLoss, {job.outsider(0), job.holder(0)}, kForGood);
  job.pass(1s);
  const Ranks others = job.faults.all_but({job.client()});
  Departures departures(job.cluster);
  departures.leave(others, kForGood);
  job.pass(10min);
  EXPECT_EQ(job.get(job.client()), "kept");
  EXPECT_EQ(job.put("more").status, Status::kOk);
  job.cluster.process(job.client()).call({.op = Op::kClose, .timeout = 1min}, [](const auto&) {});
  job.until([&] { return all_gone(job, others); });
}

TEST(Leave, HoldersThatAreCutOffWaitForTheCable) {
  Script job(Script::job(9, 4));
  job.put("kept");
  const Ranks holders = launch_holders(job, 4);
  job.faults.apply(FaultKind::kPartition, holders, 50s);
  Departures departures(job.cluster);
  departures.leave({holders[0], holders[1]}, kForGood);
  departures.close({holders[2], holders[3]});
  job.pass(60s);
  EXPECT_TRUE(all_gone(job, {holders[0], holders[1]}));
  EXPECT_EQ(job.get(job.client()), "kept");
}

// A job of 17 ranks that has been filled up, and whose last rank is alone on its node.
class Filled : public testing::Test {
 protected:
  static Job on(std::vector<Site> sites) {
    Job job = Script::job(0, 4);
    job.sites = std::move(sites);
    job.sites.resize(17);
    job.settings.memory_budget = kBudget;
    return job;
  }

  explicit Filled(std::vector<Site> sites) : job(on(std::move(sites))) {
    for (int index = 0; index < 400; ++index) {
      const std::string key = std::to_string(index);
      if (run({Op::kPut, key, value}) == Status::kOk) keys.push_back(key);
    }
  }

  Status run(Call call) {
    std::optional<Outcome> answer;
    job.cluster.process({0}).call(std::move(call), [&](auto got) { answer = std::move(got); });
    job.until([&] { return answer.has_value(); });
    return answer.value_or(Outcome{}).status;
  }

  size_t keys_where(Op op, Status status) {
    return std::ranges::count_if(keys, [&](const std::string& key) {
      return run({op, key, op == Op::kPut ? value : Value()}) == status;
    });
  }

  void recover() {
    ASSERT_EQ(run({Op::kRecover, "", encode_value(Recovery{victims})}), Status::kOk);
  }

  static constexpr uint64_t kBudget = 1 << 20;
  Script job;
  Value value = Value::copy_of(std::string(10'000, 'v'));
  Ranks victims{{8}, {9}, {10}, {11}, {12}, {13}, {14}, {15}};
  std::vector<std::string> keys;
};

// The victims are two of five nodes.
struct UnevenNodes : Filled {
  UnevenNodes() : Filled(uniform_sites(5, 4, 0)) {}
};

TEST_F(UnevenNodes, AreFullInTimeToOutliveAnyTwo) {
  ASSERT_GT(keys.size(), 100U);
  job.faults.apply(FaultKind::kPowerLoss, victims, kForGood);
  job.pass(3s);
  EXPECT_EQ(keys_where(Op::kPut, Status::kOk), keys.size());
  EXPECT_LE(job.cluster.process({16}).stats().memory_bytes, 2 * kBudget);
}

struct EvenNodes : Filled {
  EvenNodes() : Filled(uniform_sites(17, 1, 1)) {}
};

TEST_F(EvenNodes, MakeNoCopyBeyondTheFloorWhereWritesWouldBeRefused) {
  const auto bytes_on = [&](Rank rank) { return job.cluster.process(rank).stats().memory_bytes; };
  std::vector<uint64_t> before;
  for (uint32_t rank = 0; rank < 16; ++rank) before.push_back(bytes_on({rank}));
  job.faults.apply(FaultKind::kKill, {{16}}, kForGood);
  job.pass(5s);
  EXPECT_GT(job.count("learner_full"), 0);
  for (uint32_t rank = 0; rank < 16; ++rank) {
    EXPECT_LE(bytes_on({rank}), std::max(before[rank], kBudget / 5 * 4)) << rank;
  }
}

// The victims are one of three domains, and the last rank is another.
struct NoRoom : Filled {
  NoRoom() : Filled(uniform_sites(17, 1, 8)) {}
};

TEST_F(NoRoom, KeysAreReadAndErasedButNotStoredOnTooFewNodes) {
  job.faults.apply(FaultKind::kKill, victims, kForGood);
  job.pass(3s);
  EXPECT_EQ(keys_where(Op::kGet, Status::kOk), keys.size());
  EXPECT_LE(job.cluster.process({16}).stats().memory_bytes, 2 * kBudget);
  EXPECT_GT(job.count("thin_list_asked"), 0);
  for (const std::string& key : keys) {
    if (!job.view().range(job.cluster.layout().range_of(key)).thin) continue;
    EXPECT_EQ(run({Op::kPut, key, value}), Status::kFull);
  }
  EXPECT_EQ(keys_where(Op::kErase, Status::kOk), keys.size());
  job.pass(15s);
  EXPECT_EQ(run({Op::kPut, keys.front(), value}), Status::kOk);
  for (RangeId id; id.value < 17; id = id.next()) EXPECT_FALSE(job.view().range(id).thin);
}

TEST_F(NoRoom, SilentHoldersKeepTheirCopiesUntilTheUserGivesThemUp) {
  const ViewPtr before = job.cluster.shared_view();
  job.faults.apply(FaultKind::kPowerLoss, victims, kForGood);
  job.pass(10s);
  size_t thin = 0;
  for (RangeId id; id.value < 17; id = id.next()) {
    const RangeState& range = job.view().range(id);
    if (!range.thin) continue;
    ++thin;
    Members with_rows;
    std::ranges::copy_if(before->range(id).holders, std::back_inserter(with_rows),
                         [&](Member who) { return range.counts_on(who); });
    EXPECT_TRUE(job.view().meets_floor(with_rows)) << describe(range);
  }
  EXPECT_GT(thin, 0U);
  EXPECT_EQ(keys_where(Op::kGet, Status::kOk), keys.size());
  EXPECT_GT(job.count("no_room_while_silent"), 0);
  const auto on_thin_list = std::ranges::find_if(keys, [&](const std::string& key) {
    return job.view().range(job.cluster.layout().range_of(key)).thin;
  });
  ASSERT_NE(on_thin_list, keys.end());
  EXPECT_EQ(run({Op::kErase, *on_thin_list}), Status::kOk);
  EXPECT_NE(run({Op::kPut, *on_thin_list, value}), Status::kOk);
  EXPECT_EQ(run({Op::kGet, *on_thin_list}), Status::kNotFound);
  recover();
  job.pass(3s);
  EXPECT_EQ(keys_where(Op::kPut, Status::kOk), keys.size());
}

}  // namespace
}  // namespace holdfast::sim
