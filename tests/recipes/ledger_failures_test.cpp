#include <gmock/gmock.h>

#include <list>

#include "client/recipes/hidden_keys.h"
#include "client/recipes/ledger.h"
#include "tests/recipes/fake_job.h"
#include "tests/recipes/older_ledger.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Sixteen nodes of one rank each, in domains of four: ranks 0 to 3, 4 to 7 and so on.
class CrashingTask : public testing::Test {
 protected:
  static constexpr Duration kLongLease = std::chrono::hours(10);

  Ledger& on(uint32_t rank, Duration lease = kLongLease, const std::string& name = "l") {
    return ledgers_.emplace_back(processes_.emplace_back(job_, job_.view().member({rank})), name,
                                 tasks_, lease);
  }
  void repair() {
    Change change;
    const View& view = job_.view();
    for (RangeId id; id.value < view.layout().size(); id = id.next()) {
      Promotion& promotion = change.promotions.emplace_back();
      promotion = {id, view.range(id).generation};
      for (const Rank rank : view.placement(id, [&](Rank at) { return view.takes_roles(at); })) {
        promotion.holders.push_back(view.member(rank));
      }
    }
    for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
      if (view.takes_roles(rank) && change.council.size() < 9) {
        change.council.push_back(view.member(rank));
      }
    }
    job_.change_view(change);
  }
  void crash(uint32_t rank) {
    job_.change_view({.dead = {job_.view().member({rank})}});
    repair();
  }
  // Finishes tasks until it is given task 0.
  static TaskClaim reach_first(Ledger& ledger) {
    while (true) {
      const TaskClaim claim = ledger.claim().value();
      if (claim.task == 0) return claim;
      ledger.finish(claim, "done");
    }
  }
  TaskClaim crash_in_first(std::initializer_list<uint32_t> ranks) {
    TaskClaim last;
    for (const uint32_t rank : ranks) {
      last = reach_first(on(rank));
      crash(rank);
    }
    return last;
  }
  static void work_off(Ledger& ledger) {
    while (const auto claim = ledger.claim()) ledger.finish(*claim, "done");
  }
  Duration time_to_claim(Ledger& ledger) const {
    const Time began = job_.time;
    EXPECT_TRUE(ledger.claim());
    return job_.time - began;
  }

  FakeJob job_{uniform_sites(16, 1, 4)};
  int64_t tasks_ = 1;
  std::list<FakeProcess> processes_;
  std::list<Ledger> ledgers_;
};

TEST_F(CrashingTask, ItIsSetAsideAfterTwoCrashesAndEveryoneIsTold) {
  tasks_ = 500;
  crash_in_first({0, 4});
  for (const uint32_t rank : {8, 9, 12}) EXPECT_THROW(work_off(on(rank)), TaskFailed);
  LedgerPages& pages = on(8).pages();
  EXPECT_EQ(pages.progress(), 499);
  EXPECT_THAT(pages.failed(), ElementsAre(0));
  EXPECT_THROW(pages.result(0), TaskFailed);
  EXPECT_THAT(job_.events, ElementsAre(HasSubstr("task 0 of the ledger \"l\" is set aside")));
}

TEST_F(CrashingTask, AFirstTryWaitsForRepairOnlyAfterDeathsInTwoDomains) {
  tasks_ = 500;
  const Members holders = job_.view().range({}).holders;
  const uint32_t needed = holders[2].rank.value;
  job_.change_view({.dead = {holders[0]}});
  EXPECT_EQ(time_to_claim(on(needed)), Duration{});
  job_.change_view({.dead = {holders[1]}});
  Ledger& ledger = on(needed);
  const Duration until_repair_is_stuck = time_to_claim(ledger);
  EXPECT_GE(until_repair_is_stuck, std::chrono::seconds(60));
  EXPECT_LT(until_repair_is_stuck, std::chrono::seconds(62));
  EXPECT_EQ(time_to_claim(ledger), Duration{});
  repair();
  EXPECT_EQ(time_to_claim(on(needed)), Duration{});
}

TEST_F(CrashingTask, OneCallPutsItBackWithItsCrashesForgotten) {
  tasks_ = 500;
  crash_in_first({0, 4});
  Ledger& ledger = on(8);
  EXPECT_THROW(work_off(ledger), TaskFailed);
  EXPECT_EQ(ledger.pages().retry_failed(), 1);
  EXPECT_THAT(ledger.pages().failed(), IsEmpty());
  crash_in_first({12});
  work_off(ledger);
  EXPECT_EQ(ledger.pages().progress(), 500);
  EXPECT_THAT(job_.keys_with("second-tries"), IsEmpty());
}

TEST_F(CrashingTask, ItStaysFailedThroughARestoreAResetAndRetiring) {
  tasks_ = 500;
  crash_in_first({0, 4});
  const auto expect_failed = [&] {
    EXPECT_THROW(work_off(on(8)), TaskFailed);
    EXPECT_THAT(on(9).pages().failed(), ElementsAre(0));
    EXPECT_EQ(on(9).pages().progress(), 499);
  };
  expect_failed();
  job_.reset([](const std::string& key) { return key.ends_with("failures"); });
  expect_failed();
  job_.restore(12);
  expect_failed();
  on(8).pages().retire();
  expect_failed();
  job_.reset([](const std::string& key) { return key.ends_with("/ledger"); });
  expect_failed();
  EXPECT_THROW(on(8).pages().retry_failed(), LedgerRetired);
  EXPECT_THROW(on(8).pages().result(7), LedgerRetired);
  EXPECT_THAT(job_.keys_with("tasks/"), IsEmpty());
}

TEST_F(CrashingTask, ListingTakesAFewCallsAmongFortyMillionTasks) {
  tasks_ = 40'000'000;
  on(0).claim();
  job_.restart({0});
  Ledger& ledger = on(0);
  ledger.set_max_crashes(1);
  ledger.claim();
  int calls = 0;
  processes_.back().before_call = [&](const Call&) { return ++calls, FakeProcess::Fault::kNone; };
  EXPECT_THAT(ledger.pages().failed(), ElementsAre(0));
  EXPECT_EQ(ledger.pages().retry_failed(), 1);
  EXPECT_LT(calls, 20);
}

TEST_F(CrashingTask, AnExitOrARestartCountsButACloseOrADrainDoesNot) {
  on(0).claim();
  job_.change_view({.finished = {{{0}}}});
  on(4).claim();
  job_.change_view({.drains = {{{{{4}}}}}});
  on(8).claim();
  job_.change_view({.leaves = {{{{8}}}}});
  repair();
  on(12).claim();
  job_.restart({12});
  EXPECT_THROW(on(12).claim(), TaskFailed);
}

TEST_F(CrashingTask, CrashesCountThoughTheLeaseRanOutBefore) {
  for (const uint32_t rank : {0, 4}) on(rank, seconds(1)).claim();
  FakeProcess guest(job_);  // The store could not spare a third rank.
  Ledger(guest, "l", tasks_, seconds(1)).claim();
  crash(0);
  crash(4);
  EXPECT_THROW(on(12).claim(), TaskFailed);
}

TEST_F(CrashingTask, ADrainOrACloseDoesNotCountAfterTheRanksRestart) {
  const auto restart = [&](Rank rank) {
    Join join{.replaces = {rank},
              .incarnation = job_.view().next_incarnation(rank),
              .site = job_.view().layout().site_of(rank),
              .nonce = 1,
              .exited = true};
    job_.change_view({.exited = {{rank}}});
    job_.change_view({.joins = {join}});
    join.confirmed = true;
    job_.change_view({.joins = {join}});
    EXPECT_TRUE(job_.view().is_up(rank));
    repair();
  };
  on(0).claim();
  job_.change_view({.finished = {{{0}}}});
  restart({0});
  on(4).claim();
  job_.change_view({.drains = {{{{{4}}}}}});
  restart({4});
  Ledger& last = on(8);
  last.set_max_crashes(1);
  EXPECT_TRUE(last.claim());
}

TEST_F(CrashingTask, AGuestCountsOnlyIfItHasVanished) {
  for (const bool dies : {false, false, false, true, true}) {
    FakeProcess guest(job_);
    EXPECT_TRUE(Ledger(guest, "l", 1, seconds(1)).claim());
    if (dies) guest.die();
  }
  EXPECT_THROW(on(0).claim(), TaskFailed);
}

TEST_F(CrashingTask, AnOwnerThatWasOnlyTakenForDeadStillFinishesIt) {
  const TaskClaim held = crash_in_first({0, 4});
  EXPECT_THROW(on(8).claim(), TaskFailed);
  EXPECT_TRUE(on(4).finish(held, "late"));
  EXPECT_FALSE(on(8).claim());
  EXPECT_THAT(on(8).pages().failed(), IsEmpty());
}

TEST_F(CrashingTask, PausesNeverFailItButSlowItsHandingOut) {
  std::vector<Duration> waits;
  for (const uint32_t rank : {0, 4, 8, 12, 1}) {
    waits.push_back(time_to_claim(on(rank)));
    job_.change_view({.silent = {{{rank}}}});
    repair();
  }
  EXPECT_LT(waits[1], seconds(1));
  EXPECT_GE(waits[4], seconds(128));
  EXPECT_THAT(job_.events, IsEmpty());
}

TEST_F(CrashingTask, ASecondOwnerThatIsSilentGetsTimeToTurnOutDead) {
  crash_in_first({0});
  on(4).claim();
  job_.change_view({.silent = {{{4}}}});
  repair();
  Ledger& third = on(8);
  processes_.back().at([&, due = job_.time + seconds(1)](auto&) { return job_.time >= due; },
                       [&] { return crash(4), FakeProcess::Fault::kNone; });
  EXPECT_THROW(third.claim(), TaskFailed);
}

TEST_F(CrashingTask, OwnersThatDieTogetherInADomainCountOnceEvenAfterTheirRestarts) {
  for (const uint32_t rank : {0, 1, 2}) on(rank, seconds(1)).claim();
  for (const uint32_t rank : {0, 1, 2, 3}) job_.restart({rank});
  repair();
  EXPECT_TRUE(on(4).claim());
}

TEST_F(CrashingTask, ADomainThatDiesNodeByNodeDoesNotFailIt) {
  crash_in_first({0});
  EXPECT_GE(time_to_claim(on(1)), seconds(5));  // Any other domain would have been first.
  for (const uint32_t rank : {1, 2, 3}) crash(rank);
  EXPECT_TRUE(on(4).claim());
}

TEST_F(CrashingTask, ASecondTryWaitsForRepairAndForTheOthersOfAnyLedger) {
  job_ = FakeJob(uniform_sites(6, 1, 1));
  on(0).claim();
  on(0, kLongLease, "m").claim();
  job_.change_view({.dead = {{{0}}}});
  const auto after_20_s = [&](const std::function<void()>& happen) {
    processes_.back().at([&, due = job_.time + seconds(20)](auto&) { return job_.time >= due; },
                         [happen] { return happen(), FakeProcess::Fault::kNone; });
  };
  Ledger& first = on(1);
  after_20_s([&] { repair(); });
  const TaskClaim claim = first.claim().value();
  EXPECT_GE(job_.time, Time(seconds(20)));
  Ledger& second = on(2, kLongLease, "m");
  after_20_s([&] { first.finish(claim, ""); });
  const Duration waited = time_to_claim(second);
  EXPECT_GE(waited, seconds(20));
  EXPECT_LT(waited, seconds(22));
}

TEST_F(CrashingTask, ASecondTryThatWasDroppedHoldsUpOthersOnlyForItsLease) {
  job_ = FakeJob(uniform_sites(6, 1, 1));
  on(0, kLongLease, "m").claim();
  crash_in_first({0});
  on(1, seconds(100), "m").claim();
  EXPECT_LT(time_to_claim(on(2)), seconds(102));
}

TEST_F(CrashingTask, AJobWithNoRankToSpareTriesAgainOnlyAfterASingleFailure) {
  job_ = FakeJob(uniform_sites(5, 1, 2));
  crash(1);
  crash_in_first({0});
  EXPECT_LT(time_to_claim(on(2)), seconds(3));

  job_ = FakeJob(uniform_sites(5, 1, 2));
  crash(3);
  crash_in_first({0});
  EXPECT_THROW(on(2).claim(), TaskFailed);
  EXPECT_THAT(job_.events, ElementsAre(HasSubstr("cannot spare")));
  on(2).pages().retry_failed();
  EXPECT_TRUE(on(2).claim());
}

// The parameter is whether the release that wrote them had the fields for failures.
class OlderLedgerRecords : public CrashingTask, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Releases, OlderLedgerRecords, testing::Bool());

TEST_P(OlderLedgerRecords, CarryOn) {
  tasks_ = 500;
  for (const char* name : {"l", "over", "retired"}) make_older_ledger(job_, name, tasks_);
  work_off(on(1, kLongLease, "over"));
  on(1, kLongLease, "retired").pages().retire();
  Ledger& half = on(1);
  for (int task = 0; task < 250; ++task) half.finish(half.claim().value(), "done");
  half.claim();
  for (const std::string& key : job_.keys_with("header/")) job_.table.erase(key);
  for (auto& [key, stored] : job_.table) {
    if (key.find("done/") != std::string::npos || stored.value.size() == 0) continue;
    size_t added = key.find("seat/") != std::string::npos ? 2 : 1;
    if (GetParam()) added = 0;
    if (key.find("seat/") == std::string::npos) ++added;  // For ledgers that grow.
    if (key.ends_with("/ledger") || key.find("/retired/") != std::string::npos) {
      LedgerHeader header = decode_value<LedgerHeader>(stored.value).value();
      header.id = 0;
      stored.value = encode_value(header);
      added += 4;
    }
    stored.value = Value::copy_of(stored.value.bytes().substr(0, stored.value.size() - added));
  }
  job_.restore();
  for (const char* name : {"l", "over"}) {
    work_off(on(1, kLongLease, name));
    EXPECT_EQ(ledgers_.back().pages().progress(), 500);
  }
  job_.reset([](const std::string& key) { return key.ends_with("/ledger"); });
  EXPECT_FALSE(on(1, kLongLease, "retired").claim());
  EXPECT_EQ(ledgers_.back().pages().progress(), 0);
}

}  // namespace
}  // namespace holdfast::core
