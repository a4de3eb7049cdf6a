#include <gtest/gtest.h>

#include <list>

#include "client/recipes/ledger.h"
#include "testing/sim/ensemble/program.h"
#include "testing/sim/faults/injector.h"

namespace holdfast::sim {
namespace {

// Every rank works on one ledger. `run_task` may kill processes.
class LedgerFarm : Observer {
 public:
  LedgerFarm(std::vector<Site> sites, uint64_t seed, uint32_t copies = Job{}.copies)
      : LedgerFarm(Job{.sites = std::move(sites), .copies = copies}, seed) {}
  LedgerFarm(const Job& job, uint64_t seed) : cluster(job, seed) {
    cluster.watch(*this);
    cluster.agenda().run_for(1s);
  }

  bool run(int64_t tasks, const std::function<void(Program&, int64_t task)>& run_task) {
    const auto work = [&](Program& self) {
      Ledger ledger(self, "l", tasks, lease);
      try {
        while (const auto claim = ledger.claim()) {
          run_task(self, claim->task);
          self.sleep(std::chrono::ceil<Duration>(self.dice().magnitude(10ms, 300ms)));
          ledger.finish(*claim, "");
        }
        ++ended_well;
      } catch (const TaskFailed&) {
        failed = ledger.pages().failed();
      }
      finished = ledger.pages().progress();
    };
    return run_everywhere(work);
  }

  bool run_everywhere(const std::function<void(Program&)>& work) {
    for (Process& process : cluster.processes()) {
      programs_.emplace_back(cluster, process, crews_, 60s, programs_.size(), work);
    }
    return cluster.agenda().run_until(
        [&] { return std::ranges::all_of(programs_, &Program::has_ended); }, 1min);
  }

  void kill(Rank rank, Span delay = {}) {
    ++kills;
    cluster.agenda().after(delay, [this, rank] { cluster.kill(cluster.process(rank)); });
  }

  Cluster cluster;
  Duration lease = 1h;
  size_t kills = 0;
  size_t ended_well = 0;
  uint64_t finished = 0;
  std::vector<uint64_t> failed;
  bool has_always_served = true;

 private:
  void on_view(const Process& process) override {
    const View& view = process.peer().view();
    for (RangeId id; id.value < view.layout().size(); id = id.next()) {
      has_always_served &= view.serves(id);
    }
  }

  Program::CrewByEpoch crews_;
  std::list<Program> programs_;
};

TEST(LedgerCrashes, ABadTaskKillsTwoRanksAndStopsNoRange) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const std::array shapes{uniform_sites(5, 1, 1), uniform_sites(6, 2, 2),
                            uniform_sites(16, 1, 4)};
    LedgerFarm farm(shapes[seed % shapes.size()], seed);
    ASSERT_TRUE(farm.run(100, [&](Program& self, int64_t task) {
      if (std::cmp_equal(task, seed * 8)) farm.kill(self.process().rank());
    })) << seed;
    EXPECT_EQ(std::tuple(farm.kills, farm.finished, farm.ended_well), std::tuple(2, 99, 0)) << seed;
    EXPECT_EQ(farm.failed, std::vector{seed * 8});
    EXPECT_TRUE(farm.has_always_served) << seed;
  }
}

TEST(LedgerCrashes, ABadTaskThatOutlastsItsLeaseStopsNoRange) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    const std::array shapes{uniform_sites(5, 1, 1), uniform_sites(8, 1, 2), uniform_sites(8, 2, 2),
                            uniform_sites(16, 1, 4)};
    LedgerFarm farm(Job{.sites = shapes[seed % 4], .codes_blocks = seed % 4 == 3}, seed);
    farm.lease = 100ms;
    ASSERT_TRUE(farm.run(1, [&](Program& self, int64_t /*task*/) {
      self.sleep(3s);
      farm.kill(self.process().rank());
    })) << seed;
    EXPECT_EQ(farm.failed, std::vector<uint64_t>{0}) << seed;
    EXPECT_TRUE(farm.has_always_served) << seed;
  }
}

// Ranks 0 to 3 are one domain, and each begins with a bad task.
TEST(LedgerCrashes, SecondTriesOfSeveralBadTasksStopNoRange) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    LedgerFarm farm(uniform_sites(16, 1, 4), seed);
    ASSERT_TRUE(farm.run(64, [&](Program& self, int64_t task) {
      if (task < 16 && task % 4 == 0) farm.kill(self.process().rank());
    })) << seed;
    EXPECT_LE(farm.kills, 8) << seed;
    EXPECT_EQ(farm.failed, (std::vector<uint64_t>{0, 4, 8, 12})) << seed;
    EXPECT_TRUE(farm.has_always_served) << seed;
  }
}

TEST(LedgerCrashes, AChassisThatDiesNodeByNodeFailsNoTask) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    LedgerFarm farm(uniform_sites(16, 1, 4), seed);
    for (uint32_t rank = 0; rank < 4; ++rank) farm.kill({rank}, 1s + rank * seed * 200ms);
    ASSERT_TRUE(farm.run(4, [](Program& self, int64_t) { self.sleep(6s); })) << seed;
    EXPECT_EQ(std::tuple(farm.finished, farm.ended_well), std::tuple(4, 12)) << seed;
  }
}

// A child's payload is its number in a tree of three branches. Leases are shorter than some tasks.
TEST(LedgerCrashes, ATreeGrowsWholeWhileRanksDieAndPause) {
  constexpr size_t kTasks = 400;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    LedgerFarm farm(uniform_sites(16, 1, 4), seed);
    harness::History history;
    Injector faults(farm.cluster, history, seed);
    farm.kill({1}, 300ms + seed * 70ms);
    farm.cluster.agenda().after(700ms + seed * 50ms, [&] {
      faults.apply(FaultKind::kPause, {{2}, {3}}, 3s);
    });
    std::map<int, std::set<int64_t>> indices;
    ASSERT_TRUE(farm.run_everywhere([&](Program& self) {
      Ledger ledger(self, "l", 1, 50ms, /*grows=*/true);
      ledger.growth().seal();
      while (const auto claim = ledger.claim()) {
        const int number = std::stoi("0" + std::string(ledger.payload(claim->task)->bytes()));
        indices[number].insert(claim->task);
        std::vector<std::string> children;
        for (size_t child = 3 * number + 1; children.size() < 3 && child < kTasks; ++child) {
          children.push_back(std::to_string(child));
        }
        self.sleep(std::chrono::ceil<Duration>(self.dice().magnitude(1ms, 300ms)));
        ledger.finish(*claim, "", nullptr,
                      std::vector<std::string_view>(children.begin(), children.end()));
      }
      EXPECT_EQ(ledger.pages().progress(), kTasks) << seed;
      ++farm.ended_well;
    })) << seed;
    EXPECT_EQ(std::tuple(indices.size(), farm.ended_well), std::tuple(kTasks, 15)) << seed;
    for (const auto& [number, found] : indices) EXPECT_EQ(found.size(), 1) << seed;
  }
}

// With four copies, a silent chassis leaves no range a holder to spare.
TEST(LedgerCrashes, ASecondTryDoesNotWaitForASilentChassis) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    LedgerFarm farm(uniform_sites(16, 1, 4), seed, 4);
    harness::History history;
    Injector faults(farm.cluster, history, seed);
    faults.apply(FaultKind::kPause, {{0}, {1}, {2}, {3}}, 50s);
    farm.cluster.agenda().run_for(2s);
    std::vector<Instant> tries;
    ASSERT_TRUE(farm.run(48, [&](Program& self, int64_t task) {
      if (std::cmp_not_equal(task, seed * 8)) return;
      tries.push_back(farm.cluster.now());
      farm.has_always_served = true;  // Only the first try may stop a range.
      farm.kill(self.process().rank());
    })) << seed;
    ASSERT_EQ(tries.size(), 2) << seed;
    EXPECT_LT((tries[1] - tries[0]) / 1ms, 5000) << seed;
    EXPECT_TRUE(farm.has_always_served) << seed;
    EXPECT_EQ(farm.failed, std::vector{seed * 8});
  }
}

}  // namespace
}  // namespace holdfast::sim
