// Holders that go on without a late one, and the survivors that have to find that out.
#include <gtest/gtest.h>

#include "protocol/replication/replica.h"
#include "testing/sim/checks/players.h"
#include "tests/sim/script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

Job benching_job() {
  Job job = Script::job(40, 5);
  job.settings.repair_delay = 30s;
  return job;
}

class BenchScript : public Script {
 public:
  explicit BenchScript(const Job& job = benching_job()) : Script(job) { put("old"); }

  [[nodiscard]] RangeId id() const { return view().layout().range_of(kKey); }
  [[nodiscard]] const RangeState& range() const { return view().range(id()); }
  [[nodiscard]] Ranks holders(std::initializer_list<size_t> places) const {
    Ranks ranks;
    for (const size_t place : places) ranks.push_back(holder(place));
    return ranks;
  }
  [[nodiscard]] Ranks notaries(size_t count) const {
    Ranks ranks;
    for (const Member each : std::span(notaries_).first(count)) ranks.push_back(each.rank);
    return ranks;
  }
  [[nodiscard]] const Replica& replica(size_t place) {
    return *cluster.process(holder(place)).peer().replica(id());
  }
  [[nodiscard]] size_t players() { return players_of(cluster, id()).size(); }

  Span time_of_put(std::string_view value) {
    const Instant began = cluster.now();
    EXPECT_EQ(put(value).status, Status::kOk);
    return cluster.now() - began;
  }
  // They hear nothing of the write, and are back before the detector acts.
  void write_without(const Ranks& late) {
    faults.obstruct(holders({0, 1, 2, 3, 4}), late, {}, kForGood);
    EXPECT_LT(time_of_put("new"), 60ms);
  }
  void expect_waiting(const Pending& call) {
    pass(150ms);
    EXPECT_FALSE(call->has_value());
  }
  Outcome recover(const Recovery& recovery) {
    return finish(start(client(), {.op = Op::kRecover, .value = encode_value(recovery)}));
  }

 private:
  Members notaries_ = range().roster.notaries;
};

TEST(Bench, AFreezeOfAnyTwoHoldersStallsNoCallForLongAndCostsNoView) {
  for (size_t first = 0; first < 5; ++first) {
    for (size_t second = first; second < 5; ++second) {
      BenchScript job;
      job.faults.pause_with_clock_stopped(job.holders({first}), 500ms);
      if (second != first) job.faults.apply(FaultKind::kPause, job.holders({second}), 500ms);
      for (int puts = 0; puts < 30; ++puts, job.pass(40ms)) {
        EXPECT_LT(job.time_of_put(std::to_string(puts)), 60ms) << first << second;
        EXPECT_EQ(job.get(job.client()), std::to_string(puts));
      }
      EXPECT_EQ(job.view().epoch().value, 0);
      EXPECT_EQ(job.players(), 5);
      job.pass(1s);
      check_copies_agree(job.cluster);
      for (size_t place = 0; place < 5; ++place) EXPECT_EQ(job.replica(place).kept_bytes(), 0);
    }
  }
}

TEST(Bench, NoWriteIsAcknowledgedOnTwoCopies) {
  BenchScript job;
  job.faults.apply(FaultKind::kPause, job.holders({2, 3, 4}), 200ms);
  job.expect_waiting(job.start(job.client(), Op::kPut, "new"));
}

TEST(Bench, NobodyIsSkippedWhileTwoNotariesAreLate) {
  BenchScript job;
  job.faults.apply(FaultKind::kPause, job.notaries(2), 200ms);
  job.faults.apply(FaultKind::kPause, job.holders({4}), 200ms);
  job.expect_waiting(job.start(job.client(), Op::kPut, "new"));
}

TEST(Bench, NorWhileAPlayerLacksTheLineup) {
  BenchScript job;
  job.faults.apply(FaultKind::kPause, job.holders({3, 4}), 200ms);
  job.faults.obstruct(job.holders({0}), job.holders({1}), 1ms, 200ms);
  const Script::Pending put = job.start(job.primary(), Op::kPut, "new");
  job.until_sent(job.primary(), "LineupNote");
  job.cluster.process(job.holder(1)).pause(/*clock_stops=*/false);
  job.expect_waiting(put);
  job.cluster.process(job.holder(1)).resume();
}

TEST(Bench, ARangeThatCanBenchNobodyGetsTheQuickVerdict) {
  BenchScript job;
  job.faults.apply(FaultKind::kPause, job.notaries(2), 5s);
  job.faults.apply(FaultKind::kPause, job.holders({4}), 5s);
  EXPECT_LT(job.time_of_put("new"), 350ms);
}

TEST(Bench, AFollowerThatStaysSilentIsSuspended) {
  BenchScript job;
  job.faults.apply(FaultKind::kPause, job.holders({4}), 5s);
  job.put("new");
  EXPECT_EQ(job.cluster.process(job.primary()).stats().benched_copies, 1);
  job.pass(700ms);
  EXPECT_FALSE(job.is_listed(job.holder(4)));
}

TEST(Bench, AFollowerIsLevelBeforeItPlaysAgain) {
  BenchScript job;
  job.faults.apply(FaultKind::kPause, job.holders({4}), 100ms);
  for (int puts = 0; puts < 400; ++puts, job.pass(500us)) job.put(std::to_string(puts));
  EXPECT_EQ(job.count("follower_skipped"), 1);
  EXPECT_EQ(job.players(), 5);
}

TEST(Bench, WhatIsKeptForTheBenchedIsBounded) {
  Job plan = benching_job();
  plan.settings.memory_budget = 4 << 20;
  BenchScript job(plan);
  job.faults.apply(FaultKind::kPause, job.holders({4}), 200ms);
  for (int puts = 0; puts < 100; ++puts) {
    job.put(std::string(4000, static_cast<char>(puts)));
    EXPECT_LT(job.replica(1).kept_bytes(), 80'000);
  }
  EXPECT_GT(job.count("bench_out_of_room"), 0);
}

TEST(Takeover, APrimaryThatWakesGivesNoOldValue) {
  BenchScript job;
  const Script::Pending early = job.start(job.primary(), Op::kGet);
  job.until_sent(job.primary(), "Append");
  job.faults.pause_with_clock_stopped({job.primary()}, 100ms);
  job.faults.obstruct(job.faults.all_but({job.primary()}), {job.primary()}, {}, 120ms);
  EXPECT_LT(job.time_of_put("new"), 60ms);
  job.pass(100ms);
  EXPECT_EQ(job.get(job.primary()), "new");
}

// Its entry is in the place that the deputy's write then takes.
TEST(Takeover, APrimaryThatWakesGivesUpTheEntryThatOnlyItHad) {
  BenchScript job;
  job.faults.obstruct({job.primary()}, job.faults.all_but({job.primary()}), {}, 150ms);
  const Script::Pending lost = job.start(job.primary(), Op::kPut, "lost");
  job.pass(1ms);
  job.faults.apply(FaultKind::kPause, {job.primary()}, 150ms);
  EXPECT_LT(job.time_of_put("new"), 60ms);
  job.finish(job.start(job.client(), Op::kAdd, "", 0));
  job.finish(lost);
  job.pass(1s);
  EXPECT_GT(job.count("tail_replaced") + job.count("tail_truncated"), 0);
  check_copies_agree(job.cluster);
}

// A recovery that accepts old values may yet commit the primary's.
TEST(Takeover, ADeputyGivesNoVersionThatThePrimaryMayHaveGiven) {
  BenchScript job;
  job.faults.obstruct({job.primary()}, job.faults.all_but({job.primary()}), {}, 150ms);
  const Script::Pending lost = job.start(job.primary(), Op::kPut, "lost");
  job.pass(1ms);
  job.faults.apply(FaultKind::kPause, {job.primary()}, 150ms);
  const Version primarys = job.replica(0).tail().back().result.version;
  EXPECT_GT(job.put("new").version, primarys);
  job.finish(lost);
}

TEST(Takeover, ThePrimaryLeadsAgainAndItsSnapshotHasTheDeputysWrite) {
  BenchScript job;
  job.faults.apply(FaultKind::kPause, {job.primary()}, 200ms);
  const Version version = job.put("new").version;
  const Outcome cut = job.finish(job.start(
      job.client(), {.op = Op::kCut, .key = "/cut", .argument = 1, .target = job.id().value}));
  EXPECT_EQ(cut.status, Status::kOk);
  EXPECT_GE(cut.version, version);
  EXPECT_EQ(job.count("lead_taken_back"), 1);
}

TEST(Takeover, TheSaveOfASealedJobHasAWriteThatThePrimaryNeverGot) {
  for (const bool loses_players : {false, true}) {
    BenchScript job;
    job.faults.obstruct(job.holders({1, 2, 3, 4}), job.holders({0}), {}, 150ms);
    job.faults.apply(FaultKind::kPause, {job.primary()}, 50ms);
    job.put("new");
    if (loses_players) job.faults.apply(FaultKind::kKill, job.holders({1, 2, 3}), kForGood);
    job.finish(job.start(job.client(), {.op = Op::kSeal}));
    job.until([&] { return job.view().is_sealed(); });
    const Outcome read =
        job.finish(job.start(job.client(), {.op = Op::kExport, .target = job.id().value}));
    const Page page = decode_value<Page>(read.value).value_or(Page{});
    ASSERT_EQ(page.items.size(), 1) << loses_players;
    EXPECT_EQ(page.items.front().value.bytes(), "new") << loses_players;
  }
}

TEST(Takeover, AWaitThatThePrimaryHeldHearsOfTheDeputysWrite) {
  BenchScript job;
  const Version old = job.finish(job.start(job.client(), Op::kGet)).version;
  const Script::Pending wait = job.start(
      job.outsider(), {.op = Op::kWait, .key = Script::kKey, .argument = old, .timeout = 10s});
  job.pass(20ms);
  job.faults.apply(FaultKind::kPause, {job.primary()}, 100ms);
  job.put("new");
  job.pass(150ms);
  EXPECT_TRUE(wait->has_value());
}

TEST(Takeover, ABenchedPrimaryDoesNotLeadTheNextGeneration) {
  BenchScript job;
  job.faults.obstruct(job.holders({1, 2, 3, 4}), job.holders({0}), {}, 100ms);
  job.faults.apply(FaultKind::kPause, {job.primary()}, 50ms);
  job.put("new");
  job.faults.apply(FaultKind::kKill, job.holders({4}), kForGood);
  job.until([&] { return !job.is_listed(job.holder(4)); });
  EXPECT_EQ(job.get(job.primary()), "new");
  EXPECT_GT(job.count("candidate_was_benched"), 0);
}

// The promotion is under way when the primary freezes.
TEST(Takeover, NoDeputyCommitsWithoutTheMembersOfTheNextList) {
  Job plan = benching_job();
  plan.settings.repair_delay = 1ms;
  BenchScript job(plan);
  job.faults.apply(FaultKind::kKill, job.holders({4}), kForGood);
  job.until([&] { return job.replica(1).committed() > 0 && job.range().holders.size() == 4; });
  job.until_sent(job.primary(), "CopyStart");
  job.until_sent(job.primary(), "Petition");
  job.faults.apply(FaultKind::kPause, {job.primary()}, 150ms);
  Ranks seats;
  for (const Member seat : job.view().council()) seats.push_back(seat.rank);
  job.faults.obstruct(seats, seats, 20ms, 150ms);
  EXPECT_EQ(job.put("new").status, Status::kOk);
  job.pass(1s);
  EXPECT_EQ(job.range().holders.size(), 5);
  check_copies_agree(job.cluster);
}

TEST(Survivor, ALonePlayerCarriesOn) {
  for (const auto& dead : {std::vector<size_t>{0, 1, 3, 4}, {0, 1, 3}}) {
    BenchScript job;
    job.write_without(job.holders({3, 4}));
    for (const size_t place : dead)
      job.faults.apply(FaultKind::kKill, job.holders({place}), kForGood);
    job.faults.heal();
    EXPECT_EQ(job.get(job.client()), "new");
  }
}

TEST(Survivor, TheBenchedGiveNoOldValueAndAllReturnsWithThePlayers) {
  BenchScript job;
  job.write_without(job.holders({3, 4}));
  job.faults.apply(FaultKind::kPause, job.holders({0, 1}), kForGood);
  job.pass(100ms);
  job.faults.apply(FaultKind::kKill, job.holders({2}), kForGood);
  EXPECT_EQ(job.get(job.client()), "unavailable");
  EXPECT_FALSE(job.is_listed(job.holder(3)));
  job.faults.heal();
  EXPECT_EQ(job.get(job.client()), "new");
}

TEST(Survivor, AWriteWhosePlayersAreAllGoneIsCalledLost) {
  BenchScript job;
  job.write_without(job.holders({3, 4}));
  job.faults.apply(FaultKind::kKill, job.holders({0, 1, 2}), kForGood);
  job.pass(1s);
  EXPECT_EQ(job.recover({.dead = job.holders({0, 1, 2})}).status, Status::kOk);
  job.pass(100ms);
  EXPECT_TRUE(job.finish(job.start(job.client(), Op::kGet)).is_lost);
}

TEST(Survivor, WithoutNotariesItWaitsForTheUsersWord) {
  BenchScript job;
  job.pass(500ms);
  Ranks dead = job.notaries(4);
  std::ranges::copy(job.holders({0, 1, 2}), std::back_inserter(dead));
  job.faults.apply(FaultKind::kKill, dead, kForGood);
  job.pass(1s);
  job.recover({.dead = dead});
  EXPECT_EQ(job.get(job.client()), "unavailable");
  EXPECT_EQ(job.recover({.dead = dead, .accept_old_values = true}).status, Status::kOk);
  EXPECT_EQ(job.get(job.client()), "old");
}

}  // namespace
}  // namespace holdfast::sim
