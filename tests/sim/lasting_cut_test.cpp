// One link is bad for good, and all others work. The job must do all that it does without the
// fault.
#include <fmt/format.h>

#include "testing/sim/faults/departures.h"
#include "tests/sim/coded_job.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

enum class LinkFault : uint8_t { kCut, kOneWay, kResets, kDropsLarge, kDropsLargeOneWay };

Job job_for_cuts(uint32_t nodes, uint32_t nodes_per_domain) {
  Job job = CodedScript::job();
  job.sites = uniform_sites(nodes, 1, nodes_per_domain);
  job.settings = {};
  job.model.stall_limit = kStallLimit;
  job.model.one_machine = true;
  return job;
}

class CutJob : public CodedScript {
 public:
  // Each range has a small value, a medium one and a block.
  explicit CutJob(const Job& launched) : CodedScript(launched) {
    cluster.watch(kinds_);
    for (const size_t size : {size_t{10}, size_t{40'000}, kBlockBytes}) {
      std::set<RangeId> stocked;
      for (uint32_t number = 0; stocked.size() < cluster.layout().size(); ++number) {
        const std::string key = fmt::format("{}/{}", size, number);
        if (stocked.insert(cluster.layout().range_of(key)).second) {
          values_[key] = Value::copy_of(block(number, size));
        }
      }
    }
    EXPECT_EQ(failures_of(Op::kPut, {0}), 0);
  }

  void spoil(LinkFault fault, Rank one, Rank other) {
    using enum LinkFault;
    if (fault == kResets) faults.reject({one}, {other}, kForGood);
    if (fault == kCut || fault == kOneWay) faults.obstruct({one}, {other}, {}, kForGood);
    if (fault == kCut) faults.obstruct({other}, {one}, {}, kForGood);
    if (fault >= kDropsLarge) faults.drop_large_packets({one}, {other}, kForGood);
    if (fault == kDropsLarge) faults.drop_large_packets({other}, {one}, kForGood);
  }

  int failures_of(Op op, Rank caller) {
    int failures = 0;
    for (const auto& [key, value] : values_) {
      const Outcome outcome = finish(start(caller, {op, key, op == Op::kPut ? value : Value{}}));
      failures += outcome.status == Status::kOk ? 0 : 1;
      pass(10ms);
    }
    return failures;
  }
  int failures_of(const Ranks& callers) {
    int failures = 0;
    for (const Rank rank : callers) {
      failures += failures_of(Op::kPut, rank) + failures_of(Op::kGet, rank);
    }
    return failures;
  }
  // Calls may fail while the job finds the fault.
  void learn_from(const Ranks& callers) {
    for (const Instant end = cluster.now() + 10s; cluster.now() < end; pass(1s)) {
      failures_of(callers);
    }
  }

  bool comes_true(const std::function<bool()>& condition) {
    return cluster.agenda().run_until(condition, 45s);
  }
  bool exits(Rank rank) {
    return comes_true([&] { return cluster.process(rank).dead(); });
  }
  bool closes() {
    const auto open = std::make_shared<int>();
    for (Process& process : cluster.processes()) {
      if (!process.running()) continue;
      ++*open;
      process.call({.op = Op::kClose, .timeout = 24h}, [open](const auto&) { --*open; });
    }
    return comes_true([&] { return *open == 0; });
  }
  uint64_t bytes_sent_in(Span span) {
    const uint64_t before = cluster.network().counts().bytes;
    kinds_.sent.clear();
    pass(span);
    return cluster.network().counts().bytes - before;
  }
  // Leaves the two ends and one more rank, which are too few for a council of seven.
  Ranks kill_all_but(Rank one, Rank other) {
    Ranks dead = faults.all_but({one, other});
    dead.erase(std::ranges::min_element(
        dead, {}, [&](Rank rank) { return view().is_seated(view().member(rank)); }));
    faults.apply(FaultKind::kKill, dead, kForGood);
    return dead;
  }

  int sent_since(std::string_view kind) { return kinds_.sent[kind]; }  // Since bytes_sent_in began.
  [[nodiscard]] std::optional<Rank> last_hop() const { return kinds_.last_hop; }

  Departures departures{cluster};

 private:
  struct Kinds : sim::Observer {
    void on_send(const Process& from, Member /*to*/, const Envelope& envelope) override {
      ++sent[kind_of(envelope.message)];
      const auto* forwarded = std::get_if<Forwarded>(&envelope.message);
      if (forwarded != nullptr && std::holds_alternative<Request>(forwarded->message)) {
        last_hop = from.rank();
      }
    }
    std::map<std::string_view, int> sent;
    std::optional<Rank> last_hop;
  } kinds_;
  std::map<std::string, Value> values_;
};

class LastingCut : public testing::TestWithParam<LinkFault> {
 protected:
  // The ends take turns at being `one`, from which a one-way fault runs.
  static void for_each_pair(absl::FunctionRef<void(CutJob&, Rank one, Rank other)> test,
                            uint32_t nodes = 8, uint32_t nodes_per_domain = 1) {
    for (uint32_t high = 1; high < nodes; ++high) {
      for (uint32_t low = 0; low < high; ++low) {
        const Rank one{(low + high) % 2 == 0 ? low : high};
        const Rank other{low + high - one.value};
        SCOPED_TRACE(fmt::format("from {} to {} of {}", one.value, other.value, nodes));
        CutJob job(job_for_cuts(nodes, nodes_per_domain));
        test(job, one, other);
      }
    }
  }
};

std::string name_of_fault(const testing::TestParamInfo<LinkFault>& info) {
  return std::array{"Cut", "OneWay", "Resets", "DropsLarge", "DropsLargeOneWay"}[info.index];
}
INSTANTIATE_TEST_SUITE_P(Faults, LastingCut,
                         testing::Values(LinkFault::kCut, LinkFault::kOneWay, LinkFault::kResets,
                                         LinkFault::kDropsLarge, LinkFault::kDropsLargeOneWay),
                         name_of_fault);

void demand_calls_and_quiet(CutJob& job, Rank one, Rank other) {
  const uint64_t usual_bytes = job.bytes_sent_in(20s);
  job.spoil(LastingCut::GetParam(), one, other);
  const Ranks callers{one, other, job.faults.all_but({one, other}).front()};
  job.learn_from(callers);
  EXPECT_EQ(job.failures_of(callers), 0);
  job.pass(75s);
  EXPECT_EQ(find_leaked_fragment(job.cluster), "");
  EXPECT_EQ(find_unsafe_block(job.cluster), "");
  // Where the ends are neighbours on the ring, witnesses take the place of heartbeats.
  EXPECT_LT(job.bytes_sent_in(20s), usual_bytes + 2'000'000);
  for (const char* kind : {"Append", "Keep", "Pull", "CopyPage"}) {
    EXPECT_EQ(job.sent_since(kind), 0) << kind;
  }
  EXPECT_EQ(job.failures_of(callers), 0);
}

void demand_restart_leave_and_close(CutJob& job, Rank one, Rank other) {
  job.spoil(LastingCut::GetParam(), one, other);
  const Rank third = job.faults.all_but({one, other}).front();
  job.failures_of(Op::kPut, third);
  job.faults.apply(FaultKind::kPowerLoss, {third}, 1s);
  EXPECT_TRUE(job.comes_true([&] { return job.view().state(third).incarnation.value > 0; }));
  const Rank leaver = job.view().is_up(one) ? other : one;
  job.departures.leave({leaver}, kForGood);
  EXPECT_TRUE(job.exits(leaver));
  EXPECT_TRUE(job.closes());
}

TEST_P(LastingCut, CallsWorkNothingLeaksAndTheIdleJobIsQuiet) {
  for_each_pair(demand_calls_and_quiet);
}

TEST_P(LastingCut, ARankRestartsOneEndLeavesAndTheRestClose) {
  for_each_pair(demand_restart_leave_and_close);
}

TEST_P(LastingCut, SoItIsInSmallerJobsAndInTwoDomains) {
  for_each_pair(demand_calls_and_quiet, 5, 1);
  for_each_pair(demand_calls_and_quiet, 8, 4);
  for_each_pair(demand_restart_leave_and_close, 6, 2);
}

TEST_P(LastingCut, CallsWorkWhereNeitherEndCanBeSuspended) {
  for_each_pair(demand_calls_and_quiet, 3, 1);
  Job crowded = job_for_cuts(3, 1);
  crowded.sites = uniform_sites(3, 4, 1);
  CutJob job(crowded);
  for (const Rank one : job.domain_of({0})) {
    for (const Rank other : job.domain_of({4})) job.spoil(GetParam(), one, other);
  }
  const Ranks callers = job.faults.all_but({});
  job.learn_from(callers);
  EXPECT_EQ(job.failures_of(callers), 0);
}

TEST_P(LastingCut, AnyOfFourRanksLeavesAndTheRestWorkOn) {
  for (const Rank leaver : {Rank{0}, Rank{1}, Rank{2}, Rank{3}}) {
    SCOPED_TRACE(fmt::format("{} leaves", leaver.value));
    const auto test = [&](CutJob& job, Rank one, Rank other) {
      const Ranks rest = job.faults.all_but({leaver});
      job.spoil(GetParam(), one, other);
      job.learn_from(rest);
      job.departures.leave({leaver}, kForGood);
      EXPECT_TRUE(job.exits(leaver));
      job.learn_from(rest);
      EXPECT_EQ(job.failures_of(rest), 0);
    };
    for_each_pair(test, 4, 1);
  }
}

TEST_P(LastingCut, AThirdRankAndThenOneEndAreDrained) {
  for_each_pair([](CutJob& job, Rank one, Rank other) {
    job.spoil(GetParam(), one, other);
    for (const Rank rank : {job.faults.all_but({one, other}).back(), one}) {
      job.departures.drain({rank}, kForGood);
      EXPECT_TRUE(job.exits(rank)) << rank.value;
      job.pass(5s);
    }
  });
}

TEST_P(LastingCut, TheJobClosesWithoutItsCouncil) {
  for_each_pair([](CutJob& job, Rank one, Rank other) {
    job.spoil(GetParam(), one, other);
    job.kill_all_but(one, other);
    EXPECT_TRUE(job.closes());
  });
}

TEST_P(LastingCut, OneEndRecoversTheJobAtItsFirstTry) {
  const auto test = [](CutJob& job, Rank one, Rank other) {
    job.spoil(GetParam(), one, other);
    const Recovery recovery{.dead = job.kill_all_but(one, other), .accept_old_values = true};
    job.pass(1s);
    EXPECT_EQ(job.finish(job.start(one, Op::kRecover, encode(recovery))).status, Status::kOk);
  };
  for_each_pair(test);
  for_each_pair(test, 5, 1);  // The three are a bare majority of this council.
}

TEST_P(LastingCut, TheDetourOutlivesItsHopAndEndsWithTheFault) {
  CutJob job(job_for_cuts(16, 4));
  const Rank caller = job.client();
  job.spoil(GetParam(), caller, job.primary());
  job.learn_from({caller});
  ASSERT_TRUE(job.last_hop());
  job.faults.apply(FaultKind::kPowerLoss, {job.last_hop().value_or(Rank{})}, kForGood);
  job.learn_from({caller});
  EXPECT_EQ(job.failures_of({caller}), 0);
  job.faults.heal();
  job.pass(130s);
  job.learn_from({caller});
  job.bytes_sent_in(1s);
  EXPECT_EQ(job.failures_of({caller}), 0);
  EXPECT_EQ(job.sent_since("Forwarded"), 0);
}

// One test of a node's speed moves 3 GB on these links.
TEST(LinkThatDropsLargePackets, HasItsSuspendedEndTestedOnlyOnceByHealthyNodes) {
  CutJob job(job_for_cuts(5, 1));
  job.pass(20s);
  job.spoil(LinkFault::kDropsLarge, {0}, {1});
  const uint64_t before = job.cluster.network().counts().bytes;
  job.learn_from({Rank{0}, Rank{1}});
  job.pass(40s);
  EXPECT_FALSE(job.view().is_up(Rank{0}) && job.view().is_up(Rank{1}));
  EXPECT_LT(job.cluster.network().counts().bytes - before, 4'000'000'000);
}

// Nine nodes in three domains, one of which has been restarted and so lacks its fragments. Once a
// domain is lost, blocks have none to spare.
TEST(LastingCutAfterLosses, TheEndThatBlocksNeedStaysUp) {
  for (const Rank needed : {Rank{3}, Rank{4}, Rank{5}, Rank{7}, Rank{8}}) {
    for (const bool is_cut_first : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", needed.value, is_cut_first));
      CutJob job(job_for_cuts(9, 3));
      const Rank empty{6};
      job.faults.apply(FaultKind::kKill, {empty}, 100ms);
      job.pass(5s);
      // The other end has had a fault too, which would settle the dispute against it.
      job.faults.apply(FaultKind::kPause, {needed}, 1s);
      job.pass(25s);
      const auto cut = [&] {
        job.spoil(LinkFault::kCut, empty, needed);
        job.failures_of(Op::kGet, empty);
      };
      if (is_cut_first) cut();
      for (Process& process : job.cluster.processes()) process.memory().limit(45'000);
      job.faults.apply(FaultKind::kKill, job.domain_of({0}), kForGood);
      job.pass(5s);
      if (!is_cut_first) cut();
      job.failures_of(Op::kGet, empty);
      EXPECT_EQ(job.count("block_rewritten"), 0);
      EXPECT_TRUE(job.view().is_up(needed));
    }
  }
}

}  // namespace
}  // namespace holdfast::sim
