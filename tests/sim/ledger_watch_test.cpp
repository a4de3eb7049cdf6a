#include <gtest/gtest.h>

#include <list>

#include "client/recipes/ledger.h"
#include "testing/sim/ensemble/program.h"

namespace holdfast::sim {
namespace {

// Of 64 ranks, one holds the last task. A second has finished the rest and watches all pages. A
// third has lost its first seat to the second, and so watches other pages than that task's.
class LedgerWatchers : public testing::Test {
 protected:
  static constexpr int64_t kTasks = 64;
  static constexpr Rank kOwner{63};
  static constexpr Rank kWatcher{8};
  static constexpr Rank kSuccessor{40};

  LedgerWatchers() {
    start(kOwner, [this](Program& self) { held_ = Ledger(self, "l", kTasks, 1h).claim().value(); });
    watcher_ = &start(kWatcher, [this](Program& self) { work(self); });
    successor_ = &start(kSuccessor, [this](Program& self) { work(self); });
  }

  Program& start(Rank rank, std::function<void(Program&)> body) {
    Program& program = programs_.emplace_back(cluster_, cluster_.process(rank), crews_, 60s,
                                              programs_.size(), std::move(body));
    cluster_.agenda().run_for(500ms);
    return program;
  }

  void work(Program& self) {
    Ledger ledger(self, "l", kTasks, 1h);
    try {
      while (const auto claim = ledger.claim()) {
        if (ledger.finish(*claim, "")) ++finished_[self.process().rank()];
      }
    } catch (const CallFailed&) {
      ++errors_;
    }
  }

  void kill(Rank rank) { cluster_.kill(cluster_.process(rank)); }
  bool successor_ends_within(Span limit) {
    return cluster_.agenda().run_until([&] { return successor_->has_ended(); }, limit);
  }

  Cluster cluster_{{.sites = uniform_sites(8, 8, 1), .copies = 4}, 1};
  Program::CrewByEpoch crews_;
  TaskClaim held_;
  std::map<Rank, int64_t> finished_;
  int errors_ = 0;
  std::list<Program> programs_;
  Program* watcher_ = nullptr;
  Program* successor_ = nullptr;
};

TEST_F(LedgerWatchers, TheOneThatWaitsLeavesThePagesAloneAndIsToldOfTheEnd) {
  int page_calls = 0;
  successor_->on_call = [&](const Call& call) {
    page_calls += call.key.find("seat/") == std::string::npos ? 1 : 0;
  };
  EXPECT_FALSE(successor_ends_within(10s));
  start(kOwner,
        [this](Program& self) { EXPECT_TRUE(Ledger(self, "l", kTasks, 1h).finish(held_, "")); });
  EXPECT_TRUE(successor_ends_within(100ms));
  EXPECT_EQ(page_calls, 0);
  EXPECT_EQ(finished_[kWatcher], kTasks - 1);
}

TEST_F(LedgerWatchers, ADeadOneIsSucceededAtOnce) {
  kill(kWatcher);
  kill(kOwner);
  EXPECT_TRUE(successor_ends_within(2s));
  EXPECT_EQ(finished_[kSuccessor], 1);
}

TEST_F(LedgerWatchers, OneThatGaveUpInAnErrorIsSucceededWhenItsSeatsExpire) {
  watcher_->on_call = [](const Call&) { throw CallFailed({Status::kUnavailable}); };
  ASSERT_TRUE(cluster_.agenda().run_until([&] { return errors_ == 1; }, 1s));
  kill(kOwner);
  EXPECT_TRUE(successor_ends_within(9s));  // Two seats, one after the other.
  EXPECT_EQ(finished_[kSuccessor], 1);
}

TEST_F(LedgerWatchers, RetiringEndsTheWaitForASeatThatNobodyHandsOn) {
  watcher_->on_call = [](const Call&) { throw CallFailed({Status::kUnavailable}); };
  ASSERT_TRUE(cluster_.agenda().run_until([&] { return errors_ == 1; }, 1s));
  start(kOwner, [](Program& self) { LedgerPages(self, "l", kTasks).retire(); });
  EXPECT_TRUE(successor_->has_ended());
  EXPECT_EQ(errors_, 1);
}

}  // namespace
}  // namespace holdfast::sim
