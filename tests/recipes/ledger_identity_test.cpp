// A claim belongs to one ledger, and is told once that it has won, whoever holds a copy of it.
#include <gmock/gmock.h>

#include <random>

#include "client/recipes/ledger.h"
#include "client/recipes/recipe_remains.h"
#include "tests/recipes/fake_job.h"

namespace holdfast::core {
namespace {

class SharedClaim : public testing::Test {
 protected:
  using Fault = FakeProcess::Fault;
  static constexpr Duration kLease = std::chrono::seconds(1);

  static bool is_page_write(const Call& call) { return call.op == Op::kPutIf; }
  static Ledger open(Client& client, int64_t tasks = 1) { return {client, "l", tasks, kLease}; }
  std::string result() { return std::string(open(one_).pages().result(0).value().bytes()); }

  FakeJob job_;
  FakeProcess one_{job_};
  FakeProcess other_{job_};
};

TEST_F(SharedClaim, OfAnErasedLedgerFinishesNothingThroughAnyHandle) {
  Ledger old = open(one_);
  const TaskClaim stale = old.claim().value();
  job_.table.clear();
  Ledger next = open(other_);
  const TaskClaim claim = next.claim().value();
  for (const std::string& late : {std::string("old"), std::string(100, 'o')}) {
    EXPECT_FALSE(old.finish(stale, late));
    EXPECT_FALSE(next.finish(stale, late));
  }
  EXPECT_TRUE(next.finish(claim, "new"));
  EXPECT_EQ(result(), "new");
}

TEST_F(SharedClaim, AnEraseBeforeAnyCallOfAWorkerLeavesTheNextLedgerUntouched) {
  constexpr int64_t kTasks = 3;
  const auto work = [](Ledger& ledger) {
    int64_t finished = 0;
    while (const auto claim = ledger.claim()) finished += ledger.finish(*claim, "r") ? 1 : 0;
    ledger.pages().retire();
    return finished;
  };
  for (int erased_at = 0;; ++erased_at) {
    job_.table.clear();
    one_.before_call = nullptr;
    Ledger old = open(one_, kTasks);
    std::optional<Ledger> next;
    one_.before_call = [&, calls = 0](const Call&) mutable {
      if (calls++ == erased_at) {
        job_.table.clear();
        next.emplace(other_, "l", kTasks, kLease);
      }
      return Fault::kNone;
    };
    status_of([&] { work(old); });
    if (!next) break;
    ASSERT_EQ(next->pages().progress(), 0) << erased_at;
    ASSERT_EQ(work(*next), kTasks) << erased_at;
    ASSERT_THROW(next->pages().result(0), LedgerRetired) << erased_at;
  }
}

TEST_F(SharedClaim, AHandleTellsAResetOfTheHeaderFromAnErase) {
  Ledger idle = open(one_, 2);
  job_.reset([](const std::string& key) { return key.ends_with("ledger"); });
  EXPECT_TRUE(idle.finish(idle.claim().value(), "old"));
  EXPECT_EQ(open(other_, 2).pages().progress(), 1);
  job_.table.clear();
  EXPECT_THROW(idle.claim(), CallFailed);
  Ledger next = open(other_, 2);
  EXPECT_THROW(idle.claim(), CallFailed);
  EXPECT_EQ(next.pages().progress(), 0);
}

TEST_F(SharedClaim, TheHandleOfAnErasedLedgerLeavesTheNextAlone) {
  constexpr int64_t kTasks = 96;
  for (int64_t finished = 0; finished < 6; ++finished) {
    job_.table.clear();
    Ledger old = open(one_, kTasks);
    for (int64_t task = 0; task < finished; ++task) old.finish(old.claim().value(), "old");
    job_.table.clear();
    Ledger next = open(other_, kTasks);
    EXPECT_THROW(old.claim(), CallFailed);
    EXPECT_THROW(old.pages().progress(), CallFailed);
    old.pages().retire();
    int64_t won = 0;
    while (const auto claim = next.claim()) won += next.finish(*claim, "new") ? 1 : 0;
    EXPECT_EQ(won, kTasks);
    EXPECT_THROW(old.pages().result(0), CallFailed);
  }
}

TEST_F(SharedClaim, IsRenewedThroughAHandleThatLastSawAnEarlierOwner) {
  Ledger idle = open(one_);
  const TaskClaim first = idle.claim().value();
  const TaskClaim second = open(other_).claim().value();
  EXPECT_TRUE(idle.renew(second));
  EXPECT_FALSE(idle.renew(first));
}

TEST_F(SharedClaim, KeepsTheLargeResultOfTheClientThatWon) {
  const TaskClaim claim = open(one_).claim().value();
  one_.at([](const Call& call) { return call.op == Op::kPut; },
          [&] {
            EXPECT_TRUE(open(other_).finish(claim, std::string(100, 'w')));
            return Fault::kNone;
          });
  EXPECT_FALSE(open(one_).finish(claim, std::string(100, 'l')));
  EXPECT_EQ(result(), std::string(100, 'w'));
  EXPECT_THAT(job_.keys_with("result/"), testing::SizeIs(1));
}

TEST_F(SharedClaim, IsTrueOnceIfTwoClientsRepeatItThroughFaults) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 dice(seed);
    job_.table.clear();
    one_.before_call = other_.before_call = nullptr;
    std::array ledgers{open(one_), open(other_)};
    const TaskClaim claim = ledgers[0].claim().value();
    const std::string given(seed % 2 == 0 ? 1 : 100, 'r');
    const auto unknown = [&] {
      return dice() % 2 == 0 ? Fault::kUnknownButDone : Fault::kUnknownAndNotDone;
    };
    one_.at(is_page_write, unknown);
    ASSERT_THROW(ledgers[0].finish(claim, given), CallFailed);

    FakeProcess third(job_);
    bool is_retired = false;
    one_.before_call = other_.before_call = [&](const Call&) {
      if (dice() % 32 == 0 && !std::exchange(is_retired, true)) open(third).pages().retire();
      return dice() % 4 == 0 ? unknown() : Fault::kNone;
    };
    int trues = 0;
    for (std::array has_answer{false, false}; !has_answer[0] || !has_answer[1];) {
      const size_t who = dice() % 2;
      bool is_untold = true;
      status_of([&] {
        trues += ledgers[who].finish(claim, given, &is_untold) ? 1 : 0;
        has_answer[who] = true;
      });
    }
    ASSERT_TRUE(trues == 1 || (trues == 0 && is_retired)) << trues << " with seed " << seed;
  }
}

TEST_F(SharedClaim, ResultsOutliveTheHeaderWhereverItsMakerWasCutOff) {
  for (const bool maker_works : {false, true}) {
    for (int cut_at = 0, calls = 0; cut_at <= calls; ++cut_at) {
      job_.table.clear();
      calls = 0;
      one_.before_call = [&](const Call&) {
        return calls++ < cut_at ? Fault::kNone : Fault::kUnavailable;
      };
      std::optional<Ledger> ledger;
      status_of([&] { ledger.emplace(one_, "l", 1, kLease); });
      one_.before_call = nullptr;
      if (!ledger || !maker_works) ledger.emplace(other_, "l", 1, kLease);
      ASSERT_TRUE(ledger->finish(ledger->claim().value(), "r"));
      int copies_lost = 0;
      job_.reset([&](const std::string& key) {
        return key.ends_with("ledger") ||
               (key.find("header/") != std::string::npos && ++copies_lost < 8);
      });
      ASSERT_EQ(open(other_).pages().progress(), 1) << cut_at;
    }
  }
}

TEST_F(SharedClaim, IsRefusedWhileTheHeaderCannotBeCopied) {
  one_.before_call = [](const Call& call) {
    const bool is_copy = is_write(call.op) && call.key.find("header/") != std::string::npos;
    return is_copy ? Fault::kUnavailable : Fault::kNone;
  };
  Ledger ledger = open(one_);
  EXPECT_EQ(status_of([&] { ledger.claim(); }), Status::kUnavailable);
  one_.before_call = nullptr;
  EXPECT_TRUE(ledger.claim());
}

TEST_F(SharedClaim, NeedsNoSealButThatOfItsPageToCopyTheHeader) {
  one_.before_call = [](const Call& call) {
    return call.key.ends_with("retired/0") ? Fault::kUnavailable : Fault::kNone;
  };
  int claims = 0;
  for (int tries = 0; tries < 8; ++tries) {
    job_.table.clear();
    Ledger ledger = open(one_, 1'000'000);
    status_of([&] { claims += ledger.claim() ? 1 : 0; });
  }
  EXPECT_GE(claims, 4);
}

class ErasedLedger : public SharedClaim {
 protected:
  struct Killed {};

  // The erasure's last steps must do alone, as its scan spares keys that are written meanwhile.
  void erase() {
    RecipeRemains remains("l");
    for (const auto& [key, stored] : job_.table) remains.defers(key, stored.version);
    remains.erase_roots(other_);
    remains.erase_strays(other_);
  }

  // The ledger is erased before each call of `late` in turn, and that is cut off before each other.
  void expect_no_return(const std::function<void()>& set_up, const std::function<void()>& late) {
    for (int erased_at = 0, calls = 0;; ++erased_at) {
      for (int cut_at = erased_at; cut_at <= calls; ++cut_at) {
        job_.table.clear();
        one_.before_call = nullptr;
        set_up();
        calls = 0;
        one_.before_call = [&](const Call&) {
          if (calls == erased_at) erase();
          return calls++ < cut_at ? Fault::kNone : Fault::kUnavailable;
        };
        status_of(late);
        if (calls <= erased_at) return;
        job_.reset([](const std::string&) { return false; });
        ASSERT_TRUE(open(other_).claim()) << erased_at << " " << cut_at;
      }
    }
  }
};

TEST_F(ErasedLedger, DoesNotReturnByALateRetiring) {
  std::optional<Ledger> old;
  expect_no_return([&] { old.emplace(one_, "l", 1, kLease); }, [&] { old->pages().retire(); });
}

TEST_F(ErasedLedger, DoesNotReturnByALateRepairOfItsHeader) {
  std::optional<Ledger> old;
  const auto set_up = [&] {
    old.emplace(one_, "l", 1, kLease).pages().retire();
    job_.reset([](const std::string& key) { return key.ends_with("ledger"); });
  };
  expect_no_return(set_up, [&] { open(one_); });
  expect_no_return(set_up, [&] { old->pages().retire(); });
}

TEST_F(ErasedLedger, DoesNotReturnByTheCopiesOfAMakerThatDied) {
  one_.before_call = [&, copies = 0](const Call& call) mutable {
    if (is_write(call.op) && call.key.find("header/") != std::string::npos && ++copies == 1)
      erase();
    if (copies == 2) throw Killed{};
    return Fault::kNone;
  };
  EXPECT_THROW(open(one_), Killed);
  job_.reset([](const std::string&) { return false; });
  EXPECT_TRUE(open(other_, 2).claim());
}

}  // namespace
}  // namespace holdfast::core
