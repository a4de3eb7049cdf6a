#include "client/recipes/log.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <list>

#include "base/log_keys.h"
#include "testing/sim/ensemble/program.h"
#include "testing/sim/faults/injector.h"

namespace holdfast::sim {
namespace {

// Every rank appends to one log and follows it, with no retry_for, so that calls do fail.
class LogFarm {
 public:
  LogFarm(uint32_t nodes, uint64_t seed)
      : cluster({.sites = uniform_sites(nodes, 1, 0), .copies = 3}, seed) {
    cluster.agenda().run_for(1s);
  }

  void start_writer(Process& process, int records) {
    start(process, [=, this](Program& self) {
      RecordLog log(self, "out");
      int64_t last = -1;
      for (int count = 0; count < records; ++count) {
        const std::string record = fmt::format("{}/{}", self.process().member().rank.value, count);
        const int64_t position = repeated(self, [&] { return log.append(record); });
        EXPECT_GT(position, std::exchange(last, position));
        EXPECT_TRUE(acknowledged.emplace(position, record).second);
        self.sleep(std::chrono::ceil<Duration>(self.dice().magnitude(10us, 100ms)));
      }
      ++writers_done;
    });
  }

  void start_follower(Process& process) {
    start(process, [this, &texts = followed[&process]](Program& self) {
      RecordLog log(self, "out");
      while (true) {
        const auto read = [&] { return log.read(std::ssize(texts), INT64_MAX, kNever); };
        for (const auto& each : repeated(self, read).records)
          texts.emplace_back(each.value.bytes());
      }
    });
  }

  // Each follower has seen a prefix of one sequence, and the live ones all of it.
  void check() {
    std::vector<std::string> longest;
    for (const auto& [process, texts] : followed) {
      if (texts.size() > longest.size()) longest = texts;
    }
    for (const auto& [process, texts] : followed) {
      EXPECT_TRUE(std::equal(texts.begin(), texts.end(), longest.begin()));
      EXPECT_TRUE(process->dead() || texts.size() == longest.size());
    }
    EXPECT_EQ(std::set(longest.begin(), longest.end()).size(), longest.size());
    for (const auto& [position, record] : acknowledged) EXPECT_EQ(longest.at(position), record);
  }

  Cluster cluster;
  std::map<int64_t, std::string> acknowledged;
  std::map<Process*, std::vector<std::string>> followed;
  size_t writers_done = 0;
  size_t unknowns = 0;

 private:
  void start(Process& process, std::function<void(Program&)> body) {
    programs_.emplace_back(cluster, process, crews_, Duration{}, programs_.size(), std::move(body));
  }

  template <class Attempt>
  std::invoke_result_t<Attempt> repeated(Program& self, const Attempt& attempt) {
    while (true) {
      try {
        return attempt();
      } catch (const CallFailed& failed) {
        unknowns += failed.outcome.status == core::Status::kUnknown ? 1 : 0;
      }
      self.sleep(10ms);
    }
  }

  Program::CrewByEpoch crews_;
  std::list<Program> programs_;
};

TEST(FollowedLog, HasEachRecordOnceAndNoGapWhileItsHoldersFail) {
  size_t unknowns = 0;
  for (uint64_t seed = 0; seed < 36; ++seed) {
    SCOPED_TRACE(seed);
    LogFarm farm(9, seed);
    Cluster& cluster = farm.cluster;
    for (Process& process : cluster.processes()) {
      farm.start_writer(process, 25);
      farm.start_follower(process);
    }
    // A pause of all three outlasts the calls. Otherwise two go, together or one after the other.
    Dice dice(seed);
    const Members holders =
        cluster.view().range(cluster.layout().range_of(length_key("out"))).holders;
    const Span first_at = dice.magnitude(1ms, 200ms);
    size_t survivors = 9;
    for (size_t place = 0; place < (seed % 3 == 0 ? 3 : 2); ++place) {
      Process& victim = cluster.process(holders[(place + seed / 3) % 3].rank);
      survivors -= seed % 3 == 0 ? 0 : 1;
      const Span delay = seed % 2 == 0 ? Span{} : dice.magnitude(10us, 100ms);
      cluster.agenda().after(first_at + delay, [&cluster, &victim, seed] {
        if (seed % 3 == 1) return cluster.kill(victim);
        if (seed % 3 == 2) return cluster.power_off(victim);
        victim.pause(/*clock_stops=*/false);
        cluster.agenda().after(3s, [&victim] { victim.resume(); });
      });
    }
    ASSERT_TRUE(cluster.agenda().run_until([&] { return farm.writers_done >= survivors; }, 1min));
    cluster.agenda().run_for(10s);
    farm.check();
    unknowns += farm.unknowns;
  }
  EXPECT_GT(unknowns, 10);
}

TEST(FollowedLog, TakesARecordFromEachOfAThousandRanksAtOnce) {
  LogFarm farm(1000, 1);
  for (Process& process : farm.cluster.processes()) farm.start_writer(process, 1);
  farm.start_follower(farm.cluster.process({0}));
  ASSERT_TRUE(farm.cluster.agenda().run_until([&] { return farm.writers_done == 1000; }, 2s));
  farm.cluster.agenda().run_for(200ms);
  farm.check();
}

}  // namespace
}  // namespace holdfast::sim
