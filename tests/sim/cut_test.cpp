// A snapshot's two passes over every range, as snapshot/cut.cpp makes them, at Tidewater's peak.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "testing/sim/cluster.h"
#include "testing/sim/faults/injector.h"
#include "testing/sim/load/load.h"
#include "testing/sim/network/hardware.h"
#include "wire/codec.h"
#include "wire/cut_terms.h"

namespace holdfast::sim {
namespace {

// Returns how many ranges answered kOk.
uint32_t ask_every_range(Cluster& cluster, Op op, uint64_t attempt) {
  const uint32_t ranges = cluster.layout().size();
  uint32_t answers = 0;
  uint32_t agreed = 0;
  for (uint32_t range = 0; range < ranges; ++range) {
    cluster.process({0}).call({.op = op, .key = "/saved", .argument = attempt, .target = range},
                              [&](std::optional<Outcome> outcome) {
                                ++answers;
                                if (outcome && outcome->status == Status::kOk) ++agreed;
                              });
  }
  EXPECT_TRUE(cluster.agenda().run_until([&] { return answers == ranges; }, 5s));
  return agreed;
}

// The time that it returns bounds how long any write was held.
Span cut_a_busy_job(uint32_t nodes, uint32_t links) {
  constexpr double kCallsPerRank = 47;
  Cluster cluster({.sites = uniform_sites(nodes, 8, std::min(nodes / 4, 64U)),
                   .settings = {.link_budget = links},
                   .model = servers_on({})},
                  1);
  const uint32_t ranges = cluster.layout().size();
  harness::History history;
  Clients clients(cluster, history, Load::workload_for(cluster.layout()), 2);
  Load load(cluster, clients, 3);
  cluster.agenda().run_for(1s);
  load.set_rate(kCallsPerRank * ranges);
  cluster.agenda().run_for(300ms);
  ask_every_range(cluster, Op::kCheckCut, 0);
  const Instant began = cluster.now();
  EXPECT_EQ(ask_every_range(cluster, Op::kCut, 1), ranges);
  EXPECT_EQ(ask_every_range(cluster, Op::kCheckCut, 1), ranges);
  fmt::print("{} ranks: both passes took {} us\n", ranges, (cluster.now() - began) / 1us);
  return cluster.now() - began;
}

TEST(Cut, SucceedsAtOnceInABusyJobWithHops) { EXPECT_LT(cut_a_busy_job(32, 64), 20ms); }

// A node that falls silent keeps the first pass from ending, so nobody releases the other ranges.
TEST(Cut, HoldsNoWriteFor250MsHoweverManyAttemptsAFailoverSpoils) {
  Cluster cluster({.sites = uniform_sites(32, 1, 8), .model = servers_on({})}, 1);
  cluster.agenda().run_for(1s);
  const std::string key = "held";
  const RangeId range = cluster.layout().range_of(key);
  Span longest{};
  uint64_t attempt = 1;
  for (Rank victim{8}; attempt < 100; victim = victim.next()) {
    if (std::ranges::count(cluster.view().range(range).holders, victim, &Member::rank) > 0)
      continue;
    cluster.process(victim).pause(false);
    for (uint32_t target = 0; target < cluster.layout().size(); ++target) {
      cluster.process({0}).call(
          {.op = Op::kCut, .key = "/saved", .argument = attempt, .target = target},
          [](const std::optional<Outcome>&) {});
    }
    cluster.agenda().run_for(1ms);
    const Instant began = cluster.now();
    std::optional<Outcome> written;
    cluster.process({1}).call({.op = Op::kPut, .key = key, .value = Value::copy_of("x")},
                              [&](const std::optional<Outcome>& outcome) { written = outcome; });
    ASSERT_TRUE(cluster.agenda().run_until([&] { return written.has_value(); }, 5s));
    EXPECT_EQ(written->status, Status::kOk);
    longest = std::max<Span>(longest, cluster.now() - began);
    cluster.process(victim).resume();
    cluster.agenda().run_for(5s);
    attempt *= 3;
  }
  fmt::print("the slowest write took {} us\n", longest / 1us);
  EXPECT_GT(longest, 100ms) << "no write met the hold";
  EXPECT_LT(longest, 250ms);
}

// A job in which some node is always frozen. Each is for 50 to 500 ms, about every 10 s.
class NoisyCut {
 public:
  NoisyCut(uint32_t nodes, uint64_t seed)
      : dice_(seed),
        cluster_({.sites = uniform_sites(nodes, 1, 8), .model = servers_on({})}, dice_.next()) {
    cluster_.agenda().run_for(1s);
    freeze_for_ever();
    write_for_ever();
  }

  // With the longest hold, which snapshot/cut comes to after four slow attempts.
  bool attempt() {
    ++attempt_;
    cluster_.agenda().run_for(2s);
    ask_all(Op::kCheckCut, [](uint32_t) { return Value{}; });
    writes_.clear();
    ++attempt_;
    const std::vector<Outcome> taken =
        ask_all(Op::kCut, [](uint32_t) { return encode_value(CutTerms{1300ms}); });
    const std::vector<Outcome> checked =
        ask_all(Op::kCheckCut, [&](uint32_t range) { return encode_value(mark_of(taken[range])); });
    for (size_t range = 0; range < taken.size(); ++range) {
      if (taken[range].status != Status::kOk || checked[range].status != Status::kOk ||
          taken[range].version != checked[range].version) {
        return false;
      }
    }
    cluster_.agenda().run_for(2s);
    expect_one_instant(taken);
    return true;
  }

 private:
  struct Write {
    RangeId range;
    Version version;
    Instant began;
    Instant ended;
  };

  // No write that the cut has may have begun after one that it lacks was acknowledged.
  void expect_one_instant(const std::vector<Outcome>& cuts) const {
    Instant last_begun{};
    Instant first_ended = Instant::max();
    for (const Write& write : writes_) {
      if (write.version <= cuts[write.range.value].version) {
        last_begun = std::max(last_begun, write.began);
      } else {
        first_ended = std::min(first_ended, write.ended);
      }
    }
    EXPECT_LE(last_begun, first_ended);
    EXPECT_LT(first_ended, cluster_.now());
  }

  std::vector<Outcome> ask_all(Op op, const std::function<Value(uint32_t)>& value_for) {
    std::vector<Outcome> outcomes(cluster_.layout().size());
    uint32_t answers = 0;
    for (uint32_t range = 0; range < outcomes.size(); ++range) {
      Call call{.op = op, .key = "/saved", .value = value_for(range), .argument = attempt_};
      call.target = range;
      cluster_.process({0}).call(
          std::move(call), [&, range](const std::optional<Outcome>& outcome) {
            outcomes[range] = outcome.value_or(Outcome{Status::kUnavailable});
            ++answers;
          });
    }
    EXPECT_TRUE(cluster_.agenda().run_until([&] { return answers == outcomes.size(); }, 5s));
    return outcomes;
  }

  void freeze_for_ever() {
    const Rank victim{dice_.between(1, cluster_.layout().size() - 1)};
    faults_.apply(FaultKind::kPause, {victim}, 50ms + dice_.up_to(450ms));
    cluster_.agenda().after(dice_.gap(cluster_.layout().size() / 10.0),
                            [this] { freeze_for_ever(); });
  }

  void write_for_ever() {
    const std::string key = std::to_string(dice_.below(10'000));
    Process& process = cluster_.process({dice_.below(cluster_.layout().size())});
    const auto note = [this, key, began = cluster_.now()](const std::optional<Outcome>& outcome) {
      if (!outcome || outcome->status != Status::kOk) return;
      writes_.push_back({cluster_.layout().range_of(key), outcome->version, began, cluster_.now()});
    };
    if (process.live()) process.call({Op::kPut, key, Value::copy_of("x")}, note);
    cluster_.agenda().after(dice_.gap(10.0 * cluster_.layout().size()),
                            [this] { write_for_ever(); });
  }

  Dice dice_;
  Cluster cluster_;
  harness::History history_;
  Injector faults_{cluster_, history_, dice_.next()};
  std::vector<Write> writes_;
  uint64_t attempt_ = 0;
};

int cuts_taken(uint32_t nodes, int attempts) {
  NoisyCut job(nodes, 1);
  int taken = 0;
  for (int attempt = 0; attempt < attempts; ++attempt) taken += job.attempt() ? 1 : 0;
  fmt::print("{} nodes: {} of {} attempts succeeded\n", nodes, taken, attempts);
  return taken;
}

TEST(Cut, NeedsNoMomentWithoutAFailover) { EXPECT_GE(cuts_taken(160, 6), 3); }

TEST(Cut, DISABLED_NeedsNoMomentWithoutAFailoverOn800Nodes) { EXPECT_GE(cuts_taken(800, 8), 1); }

// It takes minutes and gigabytes. See journal/one-instant.md.
TEST(Cut, DISABLED_SucceedsAtOnceAt16000Ranks) { EXPECT_LT(cut_a_busy_job(2000, 384), 250ms); }

}  // namespace
}  // namespace holdfast::sim
