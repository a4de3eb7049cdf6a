#include <gmock/gmock.h>

#include "client/policy/health.h"
#include "testing/sim/faults/injector.h"
#include "testing/sim/load/blocking_caller.h"

namespace holdfast::sim {
namespace {

// Ranks have made different numbers of reads, so a sum shows which are in it.
class SurveyedJob : Observer {
 public:
  SurveyedJob(uint32_t nodes, uint32_t ranks_per_node, uint64_t seed = 1)
      : cluster({.sites = uniform_sites(nodes, ranks_per_node, nodes / 4)}, seed),
        caller_(cluster, {nodes * ranks_per_node - 2}) {
    cluster.agenda().run_for(1s);
    for (Process& process : cluster.processes()) {
      for (uint32_t count = 0; count < reads_of(process.member()); ++count) {
        process.call({Op::kGet, "key"}, [](const auto& /*outcome*/) {});
      }
    }
    cluster.agenda().run_for(100ms);
    cluster.watch(*this);
  }

  Reading read() { return read_job(caller_, cluster.shared_view()); }
  HealthReport slow_nodes() {
    const Reading earlier = read();
    cluster.agenda().run_for(1s);
    return assess(earlier, read())["trouble"]["slow_nodes"];
  }

  // Returns how many ranks answered.
  static size_t check_each_counts_once(const Reading& reading) {
    std::vector<bool> counted(reading.answered.size());
    for (const NodeFigures& node : reading.nodes) {
      uint64_t reads = 0;
      for (const Member member : node.members) {
        EXPECT_FALSE(counted[member.rank.value]);
        counted[member.rank.value] = true;
        reads += reads_of(member);
      }
      EXPECT_EQ(node.sum.reads, reads);
    }
    EXPECT_EQ(counted, reading.answered);
    return std::count(counted.begin(), counted.end(), true);
  }

  Cluster cluster;
  std::function<void(const Process&)> on_message = [](const Process&) {};

 private:
  static uint32_t reads_of(Member member) {
    return member.incarnation.value == 0 ? member.rank.value % 17 + 1 : 0;
  }
  void on_receive(const Process& at, Member /*from*/, const Envelope& envelope) override {
    if (std::holds_alternative<Request>(envelope.message) ||
        std::holds_alternative<Reply>(envelope.message)) {
      on_message(at);
    }
  }

  BlockingCaller caller_;
};

TEST(Survey, ReachesEveryRankThoughNoneHearsFromMany) {
  SurveyedJob job(128, 8);
  std::map<Rank, size_t> heard;
  job.on_message = [&](const Process& at) { ++heard[at.rank()]; };
  const Reading reading = job.read();
  EXPECT_EQ(SurveyedJob::check_each_counts_once(reading), 1024);
  EXPECT_THAT(heard, testing::Each(testing::Pair(testing::_, testing::Le(100))));
  const HealthReport keys = assess_keys(reading, 5);
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(keys[0]["key"], "key");
  EXPECT_NEAR(keys[0]["calls_per_second"], 1024 * 9 / 2.0, 30) << "though hops merged the reads";
}

TEST(Survey, CountsEachLiveRankOnceWhicheverStepAFaultStrikes) {
  for (size_t step = 0, messages = 1; step < messages; ++step) {
    for (const FaultKind kind : {FaultKind::kKill, FaultKind::kPowerLoss, FaultKind::kPause}) {
      SCOPED_TRACE(step);
      SurveyedJob job(12, 3);
      harness::History history;
      Injector faults(job.cluster, history, step);
      messages = 0;
      std::optional<Rank> victim;
      job.on_message = [&](const Process& at) {
        if (at.rank().value == 34 || messages++ != step) return;
        victim = at.rank();
        // The restart and the waking fall in the survey's later rounds.
        const Span length = kind == FaultKind::kPowerLoss ? kForGood : 800ms;
        job.cluster.agenda().after({}, [&, length] { faults.apply(kind, {*victim}, length); });
      };
      const Reading reading = job.read();
      const bool is_missed = victim && !reading.answered[victim->value];
      ASSERT_EQ(SurveyedJob::check_each_counts_once(reading), is_missed ? 35 : 36);
    }
  }
}

// The job is idle, so nothing has these nodes suspended.
TEST(Survey, NamesADelayedLinkAndOneStutteringRankAndNoOtherNode) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SurveyedJob job(12, 3, seed);
    EXPECT_EQ(job.slow_nodes(), HealthReport::array());
    harness::History history;
    Injector faults(job.cluster, history, seed);
    const Ranks behind_link{{6}, {7}, {8}};
    faults.obstruct(behind_link, faults.all_but(behind_link), 20ms, kForGood);
    for (Span at{}; at < 5s; at += 63ms) {
      job.cluster.agenda().after(at, [&] { faults.apply(FaultKind::kPause, {{16}}, 60ms); });
    }
    job.cluster.agenda().run_for(2s);
    EXPECT_THAT(job.slow_nodes().get<std::vector<std::string>>(),
                testing::UnorderedElementsAre("node2", "node5"));
  }
}

}  // namespace
}  // namespace holdfast::sim
