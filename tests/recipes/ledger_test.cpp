#include "client/recipes/ledger.h"

#include <gtest/gtest.h>

#include "client/recipes/hidden_keys.h"
#include "tests/recipes/fake_job.h"
#include "tests/recipes/older_ledger.h"

namespace holdfast::core {
namespace {

using Fault = FakeProcess::Fault;

class TaskLedger : public testing::Test {
 protected:
  static constexpr int64_t kTasks = 200;
  static constexpr Duration kLease = std::chrono::hours(10);

  static std::string result_of(int64_t task) { return std::string(task % 2 == 0 ? 10 : 100, 'r'); }
  static int64_t work_off(Ledger& ledger) {
    int64_t won = 0;
    while (const auto claim = ledger.claim())
      won += ledger.finish(*claim, result_of(claim->task)) ? 1 : 0;
    return won;
  }
  void fail_next_page_write(Fault fault) {
    worker_.at([](const Call& call) { return call.op == Op::kPutIf && call.value.size() > 10; },
               [fault] { return fault; });
  }

  FakeJob job_;
  FakeProcess worker_{job_, Member{{1}}};
  FakeProcess other_{job_, Member{{0}}};
  Ledger ledger_{worker_, "l", kTasks, kLease};
};

TEST_F(TaskLedger, TheRepeatOfAClaimStrandsNoTask) {
  for (const Fault fault : {Fault::kUnknownButDone, Fault::kUnknownAndNotDone}) {
    fail_next_page_write(fault);
    EXPECT_EQ(status_of([&] { ledger_.claim(); }), Status::kUnknown);
    EXPECT_TRUE(ledger_.finish(ledger_.claim().value(), ""));
  }
  EXPECT_EQ(work_off(ledger_), kTasks - 2);
}

TEST_F(TaskLedger, TheRepeatOfAClaimThroughANewHandleStrandsNoTask) {
  fail_next_page_write(Fault::kUnknownButDone);
  EXPECT_THROW(ledger_.claim(), CallFailed);
  Ledger unrelated(worker_, "m", kTasks, kLease);
  EXPECT_EQ(work_off(unrelated), kTasks);
  Ledger reopened(worker_, "l", kTasks, kLease);
  worker_.at([](const Call&) { return true; }, [] { return Fault::kUnavailable; });
  EXPECT_THROW(reopened.claim(), CallFailed);
  const Time began = job_.time;
  EXPECT_EQ(work_off(reopened), kTasks);
  EXPECT_LT(job_.time - began, kLease);
}

TEST_F(TaskLedger, TheRepeatOfAFinishThroughANewHandleIsTrueOnce) {
  for (const Fault fault : {Fault::kUnknownButDone, Fault::kUnknownAndNotDone}) {
    for (const int size : {0, 1}) {
      const TaskClaim claim = ledger_.claim().value();
      fail_next_page_write(fault);
      EXPECT_THROW(ledger_.finish(claim, result_of(size)), CallFailed);
      EXPECT_TRUE(Ledger(worker_, "l", kTasks, kLease).finish(claim, result_of(size)));
      EXPECT_FALSE(ledger_.finish(claim, result_of(size)));
      EXPECT_EQ(ledger_.pages().result(claim.task).value().bytes(), result_of(size));
    }
  }
}

TEST_F(TaskLedger, AClaimThatIsMarkedAsUntoldIsTrueOnceInItsOwnClientOrAnother) {
  for (FakeProcess* repeater : {&worker_, &other_}) {
    const TaskClaim claim = ledger_.claim().value();
    bool is_untold = false;
    worker_.at([](const Call&) { return true; }, [] { return Fault::kUnavailable; });
    EXPECT_THROW(ledger_.finish(claim, result_of(1), &is_untold), CallFailed);
    EXPECT_FALSE(is_untold);  // It has not come to the page.
    fail_next_page_write(Fault::kUnknownButDone);
    EXPECT_THROW(ledger_.finish(claim, result_of(1), &is_untold), CallFailed);
    for (const bool is_first : {true, false}) {
      bool copy = is_untold;
      EXPECT_EQ(Ledger(*repeater, "l", kTasks, kLease).finish(claim, result_of(1), &copy),
                is_first);
    }
  }
}

TEST_F(TaskLedger, AFinishThatIsBlockedHoldsUpNoOtherClaim) {
  std::vector<TaskClaim> others(100);
  for (TaskClaim& claim : others) claim = ledger_.claim().value();
  const TaskClaim slow = ledger_.claim().value();
  bool is_blocked = false;
  worker_.before_call = [&](const Call& call) {
    if (call.op != Op::kPut || std::exchange(is_blocked, true)) return Fault::kNone;
    for (const TaskClaim claim : others) EXPECT_TRUE(ledger_.finish(claim, ""));
    EXPECT_EQ(status_of([&] { ledger_.finish(slow, ""); }), Status::kUnavailable);
    return Fault::kNone;
  };
  EXPECT_TRUE(ledger_.finish(slow, result_of(1)));
  EXPECT_TRUE(is_blocked);
}

TEST_F(TaskLedger, TheRepeatOfAFinishLearnsWhatTheFirstTryDidAfterRetiring) {
  const TaskClaim done = ledger_.claim().value();
  const TaskClaim not_done = ledger_.claim().value();
  fail_next_page_write(Fault::kUnknownButDone);
  EXPECT_THROW(ledger_.finish(done, result_of(1)), CallFailed);
  fail_next_page_write(Fault::kUnknownAndNotDone);
  EXPECT_THROW(ledger_.finish(not_done, result_of(1)), CallFailed);
  LedgerPages(other_, "l", kTasks).retire();
  EXPECT_TRUE(ledger_.finish(done, result_of(1)));
  EXPECT_FALSE(ledger_.finish(not_done, result_of(1)));
  EXPECT_TRUE(job_.keys_with("tasks/").empty());
}

TEST_F(TaskLedger, ASecondFinishOfAClaimIsFalseAndChangesNothing) {
  Ledger elsewhere(other_, "l", kTasks, kLease);
  for (const int first : {0, 1}) {
    for (const size_t second : {5, 500}) {
      const TaskClaim claim = ledger_.claim().value();
      EXPECT_TRUE(ledger_.finish(claim, result_of(first)));
      EXPECT_FALSE(ledger_.finish(claim, std::string(second, 's')));
      EXPECT_FALSE(elsewhere.finish(claim, std::string(second, 's')));
      EXPECT_EQ(ledger_.pages().result(claim.task).value().bytes(), result_of(first));
    }
  }
}

TEST_F(TaskLedger, RetiringCountsEveryFinishThatWasTrue) {
  int64_t won = 0;
  other_.before_call = [&](const Call&) {
    const auto claim = ledger_.claim();
    won += claim && ledger_.finish(*claim, "") ? 1 : 0;
    return Fault::kNone;
  };
  LedgerPages(other_, "l", kTasks).retire();
  EXPECT_GT(won, 0);
  EXPECT_EQ(ledger_.pages().progress(), won);
}

TEST_F(TaskLedger, ALedgerThatHasFilledTheStoreIsRetired) {
  for (int task = 0; task < 100; ++task) ledger_.finish(ledger_.claim().value(), result_of(task));
  const TaskClaim held = ledger_.claim().value();
  job_.room = job_.bytes() - 1000;
  LedgerPages(other_, "l", kTasks).retire();
  EXPECT_TRUE(job_.keys_with("tasks/").empty());
  EXPECT_FALSE(ledger_.finish(held, ""));
  EXPECT_FALSE(ledger_.claim());
  EXPECT_EQ(ledger_.pages().progress(), 100);
}

TEST_F(TaskLedger, RetiringThatFailsIsUnknownIfItHasChangedAnything) {
  for (int task = 0; task < 20; ++task) ledger_.finish(ledger_.claim().value(), result_of(task));
  const auto unretired = job_.table;
  for (int first_refused = 0;; ++first_refused) {
    job_.table = unretired;
    int calls = 0;
    worker_.before_call = [&](const Call&) {
      return calls++ < first_refused ? Fault::kNone : Fault::kUnavailable;
    };
    const Status status = status_of([&] { ledger_.pages().retire(); });
    if (status == Status::kOk) break;
    EXPECT_EQ(status, job_.table.size() == unretired.size() && job_.keys_with("retired/").empty()
                          ? Status::kUnavailable
                          : Status::kUnknown);
  }
}

TEST_F(TaskLedger, TheRepeatOfRetiringSaysWhyItFails) {
  ledger_.finish(ledger_.claim().value(), result_of(1));
  job_.room = 0;
  EXPECT_EQ(status_of([&] { ledger_.pages().retire(); }), Status::kUnknown);
  EXPECT_EQ(status_of([&] { ledger_.pages().retire(); }), Status::kFull);
}

TEST_F(TaskLedger, TasksThatAResetTookAreHandedOutAgain) {
  work_off(ledger_);
  for (const std::string_view lost : {"tasks/3", "result/101/", "holdfast1/ledger"}) {
    job_.reset([&](const std::string& key) {
      return key.find(lost) != std::string::npos || key.ends_with("tasks/7");
    });
    if (lost.starts_with("result")) {
      EXPECT_THROW(ledger_.pages().result(101), CallFailed);
      job_.restore();
    }
    Ledger reopened(other_, "l", kTasks, kLease);
    const auto finished = static_cast<int64_t>(reopened.pages().progress());
    EXPECT_LT(finished, kTasks);
    EXPECT_EQ(work_off(lost == "tasks/3" ? ledger_ : reopened), kTasks - finished);
    for (int64_t task = 0; task < kTasks; ++task) {
      ASSERT_EQ(reopened.pages().result(task).value().bytes(), result_of(task));
    }
  }
}

TEST_F(TaskLedger, AResultThatAResetHasYetToEraseIsComputedAgain) {
  work_off(ledger_);
  const std::string lost = job_.keys_with("result/101/").at(0);
  const Version version = job_.table.at(lost).version;
  job_.reset([](const std::string&) { return false; });
  worker_.before_call = [&](const Call& call) {
    const bool is_lost =
        call.op == Op::kGet && call.key == lost && job_.table.at(lost).version == version;
    return is_lost ? FakeProcess::Fault::kLost : FakeProcess::Fault::kNone;
  };
  EXPECT_EQ(ledger_.pages().progress(), kTasks - 1);
  EXPECT_EQ(work_off(ledger_), 1);
  EXPECT_EQ(ledger_.pages().result(101).value().bytes(), result_of(101));
}

TEST_F(TaskLedger, AProcessWithAnOldViewSeesWhatAResetTook) {
  work_off(ledger_);
  other_.old_crew = job_.crew;
  LedgerPages pages(other_, "l", kTasks);
  job_.reset([](const std::string& key) { return key.ends_with("tasks/7"); });
  EXPECT_EQ(pages.progress(), kTasks - pages.page_tasks());
}

TEST_F(TaskLedger, AProcessWithAnOldViewTakesNoTaskFromARankThatIsBack) {
  const Member owner = worker_.member().value();
  job_.change_view({.silent = {owner}});
  other_.old_crew = job_.crew;
  job_.change_view({.resumed = {owner}});
  Ledger own(worker_, "one", 1, std::chrono::minutes(1));
  own.claim();
  const Time began = job_.time;
  Ledger(other_, "one", 1, kLease).claim();
  EXPECT_GE(job_.time - began, std::chrono::minutes(1));
}

TEST_F(TaskLedger, ItsPagesKeepTheirSizeIfAJobOfAnotherSizeLosesTheHeader) {
  while (const auto claim = ledger_.claim()) ledger_.finish(*claim, std::to_string(claim->task));
  job_.restore(12);
  job_.reset([](const std::string& key) { return key.ends_with("/ledger"); });
  Ledger reopened(other_, "l", kTasks, kLease);
  for (int64_t task = 0; task < kTasks; ++task) {
    ASSERT_EQ(reopened.pages().result(task).value().bytes(), std::to_string(task));
  }
  EXPECT_EQ(work_off(reopened), 0);
}

// Finishes so many tasks, and leaves the pages as the first release wrote them.
std::vector<int64_t> finish_as_first_release(Ledger ledger, int64_t count) {
  std::vector<int64_t> tasks;
  while (std::ssize(tasks) < count) {
    const TaskClaim claim = ledger.claim().value();
    ledger.finish(claim, std::to_string(tasks.emplace_back(claim.task)));
  }
  for (uint64_t number = 0; number < ledger.pages().count(); ++number) {
    LedgerPages::Page page = ledger.pages().page(number);
    page.read();
    page.update([](TaskPage& state) { return std::exchange(state.confirmation, 1) != 0; });
  }
  return tasks;
}

TEST_F(TaskLedger, PagesOfTheFirstReleaseOpenWithoutTheHeaderIfOnlyOneSizeFits) {
  const auto check = [](uint32_t ranks, int64_t finished, bool has_marks, bool fits = true) {
    FakeJob job;
    FakeProcess worker(job, Member{{0}});
    make_older_ledger(job, "l", kTasks);
    const auto tasks = finish_as_first_release(Ledger(worker, "l", kTasks, kLease), finished);
    job.restore(ranks);
    job.reset([&](const std::string& key) {
      return key.ends_with("/ledger") || key.find("header/") != std::string::npos ||
             (!has_marks && key.find("done/") != std::string::npos);
    });
    Ledger reopened(worker, "l", kTasks, kLease);
    for (const int64_t task : tasks) {
      ASSERT_EQ(reopened.pages().result(task).value_or(Value::copy_of("none")).bytes(),
                fits ? std::to_string(task) : "none");
    }
    EXPECT_EQ(work_off(reopened), fits ? kTasks - finished : kTasks);
  };
  for (const uint32_t ranks : {FakeJob::kRanks, 3U, 12U}) {
    check(ranks, 50, true);       // A page is known to be full.
    check(ranks, kTasks, false);  // The last pages leave no room for larger ones.
    check(ranks, 4, true, /*fits=*/false);
    check(ranks, 50, false, /*fits=*/false);
  }
}

TEST_F(TaskLedger, APageOfAnotherSizeIsAnErrorAndNoResult) {
  job_.restore(12);
  job_.reset([](const std::string&) { return true; });
  Ledger reopened(other_, "l", kTasks, kLease);
  EXPECT_EQ(work_off(reopened), kTasks);
  EXPECT_THROW(ledger_.pages().result(8), CallFailed);
  EXPECT_THROW(ledger_.claim(), CallFailed);
}

TEST_F(TaskLedger, AProcessThatFindsItRetiredErasesNoPageThatWasFinishedMeanwhile) {
  FakeProcess late(job_, Member{{1}});
  Ledger of_late(late, "l", kTasks, kLease);
  late.at([](const Call& call) { return call.key.find("retired/") != std::string::npos; },
          [&] {
            EXPECT_TRUE(ledger_.finish(ledger_.claim().value(), ""));
            const Value seal = encode_value(ledger_.pages().header().read());
            job_.apply({Op::kPut, hidden_key("l", "retired/0"), seal});  // Retiring begins.
            return Fault::kNone;
          });
  EXPECT_FALSE(of_late.claim());
  ledger_.pages().retire();
  EXPECT_EQ(ledger_.pages().progress(), 1);
}

TEST_F(TaskLedger, AnyOneKeyThatAResetSparesKeepsItRetired) {
  ledger_.finish(ledger_.claim().value(), "");
  ledger_.pages().retire();
  const auto retired = job_.table;
  for (const std::string& spared : job_.keys_with("")) {
    job_.table = retired;
    job_.reset([&](const std::string& key) { return key != spared; });
    EXPECT_FALSE(ledger_.claim());
    Ledger reopened(other_, "l", kTasks, kLease);
    EXPECT_FALSE(reopened.claim());
    reopened.pages().retire();
    EXPECT_EQ(reopened.pages().progress(), 1);
    EXPECT_EQ(job_.table.size(), retired.size());
  }
}

TEST_F(TaskLedger, ACountThatTheFirstReleaseKeptOnlyInTheHeaderIsLostWithIt) {
  make_older_ledger(job_, "l", kTasks);
  Ledger older(worker_, "l", kTasks, kLease);
  job_.apply({Op::kPut, hidden_key("l", "retired/0")});
  job_.reset([](const std::string& key) { return key.ends_with("/ledger"); });
  EXPECT_FALSE(older.claim());
  older.pages().retire();
  EXPECT_THROW(older.pages().progress(), CallFailed);
}

TEST_F(TaskLedger, LeasesEndThoughThereAreMoreClaimsThanAWatcherRemembers) {
  constexpr int64_t kMany = 70'000;
  FakeProcess guest(job_);
  Ledger owner(guest, "many", kMany, std::chrono::seconds(20));
  for (int64_t task = 0; task < kMany; ++task) owner.claim();
  Ledger heir(worker_, "many", kMany, kLease);
  const Time began = job_.time;
  EXPECT_EQ(work_off(heir), kMany);
  EXPECT_LT(job_.time - began, std::chrono::minutes(10));
}

}  // namespace
}  // namespace holdfast::core
