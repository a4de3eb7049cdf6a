// How long large calls take beside copies, and among busy processors. The tests print their
// figures.

#include <gtest/gtest.h>

#include "testing/sim/load/stock.h"
#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

// Twelve nodes of two ranks, whose ranges each have `count` values of one size.
class StockedJob {
 public:
  StockedJob(const Model& model, size_t count, uint32_t value_bytes)
      : cluster_(plan(model), 1),
        faults_(cluster_, history_, 1),
        value_(value_bytes < kLargeValueBytes ? Value::copy_of(std::string(value_bytes, 'x'))
                                              : Value::hollow("data", value_bytes)) {
    std::vector<size_t> counts(cluster_.layout().size());
    for (uint64_t number = 1; keys_.size() < count * counts.size(); ++number) {
      std::string key = std::to_string(number);
      if (counts[cluster_.layout().range_of(key).value]++ >= count) continue;
      Stock::store(cluster_, key, number, value_);
      keys_.push_back(std::move(key));
    }
    cluster_.agenda().run_for(1s);
  }

  void kill_holders(size_t count) {
    std::vector<NodeId> nodes;
    for (const Member holder : cluster_.view().range({0}).holders) {
      if (nodes.size() < count) nodes.push_back(cluster_.layout().node_of(holder.rank));
    }
    victims_ = faults_.ranks_of(nodes);
    faults_.apply(FaultKind::kKill, victims_, kForGood);
    cluster_.agenda().run_for(500ms);
  }

  void crowd_processors() {
    for (const Rank rank : faults_.all_but({})) take_turns(rank);
  }

  // Puts and gets in turn, one in each `gap`, until no range is being filled and for at least
  // `least`. Returns how long that was.
  Span call_every(Span gap, Span least = {}) {
    const Instant began = cluster_.now();
    const auto is_over = [&] {
      return cluster_.now() >= began + least && !cluster_.view().has_urgent_copies();
    };
    for (bool puts = true; !is_over(); puts = !puts) {
      call(puts);
      cluster_.agenda().run_until(is_over, gap);
    }
    const Span took = cluster_.now() - began;
    cluster_.agenda().run_for(kPromisedBound);
    std::cout << "took " << seconds_of(took) << " s; slowest call " << seconds_of(slowest)
              << " s\n";
    return took;
  }

  Span slowest{};

 private:
  static Job plan(const Model& model) {
    Job job = Script::job(12, 4);
    job.sites = uniform_sites(12, 2, 3);
    job.settings.memory_budget = uint64_t{4} << 30;
    job.model = model;
    return job;
  }

  // The rank waits for a processor over a third of the time.
  void take_turns(Rank rank) {
    const Span wait = 10ms;
    faults_.apply(FaultKind::kPause, {rank}, wait);
    cluster_.agenda().after(wait + 1ms + dice_.up_to(30ms), [=, this] { take_turns(rank); });
  }

  void call(bool puts) {
    cluster_.process(dice_.pick(faults_.all_but(victims_)))
        .call({puts ? Op::kPut : Op::kGet, dice_.pick(keys_), puts ? value_ : Value()},
              [this, began = cluster_.now()](const std::optional<Outcome>& outcome) {
                EXPECT_EQ(outcome.value_or(Outcome{Status::kClosed}).status, Status::kOk);
                slowest = std::max(slowest, cluster_.now() - began);
              });
  }

  harness::History history_;
  Cluster cluster_;
  Injector faults_;
  Dice dice_{1};
  Value value_;
  std::vector<std::string> keys_;
  Ranks victims_;
};

TEST(LargeCalls, TakeUnderASecondBesideAFillAndHardlyDelayIt) {
  const Model narrow{.node_bytes_per_second = 25e6, .queue = 20ms, .packet_bytes = 8948};
  for (const auto& [bytes, gap] : {std::pair{100'000U, 15ms}, {1'000'000U, 100ms}}) {
    SCOPED_TRACE(bytes);
    StockedJob idle(narrow, 30'000'000 / bytes, bytes);
    StockedJob loaded(narrow, 30'000'000 / bytes, bytes);
    idle.kill_holders(2);
    loaded.kill_holders(2);
    EXPECT_LT(seconds_of(loaded.call_every(gap)), 1.25 * seconds_of(idle.call_every(1min)));
    EXPECT_LT(seconds_of(loaded.slowest), 1);
  }
}

// Messages wait far longer than timers do, as they also queue behind other work.
constexpr Model kAmpleLinks{.node_bytes_per_second = 125e6, .hiccup_chance = 0.3, .hiccup = 30ms};

TEST(LargeCalls, AreNotSlowedByADelayThatTheyDoNotCause) {
  StockedJob job(kAmpleLinks, 1, 8 << 20);
  job.crowd_processors();
  job.call_every(300ms, 6s);
  EXPECT_LT(seconds_of(job.slowest), 1.2);
}

TEST(LargeCalls, DoNotYieldToACopyThatIsNotUrgent) {
  StockedJob job(kAmpleLinks, 10, 8 << 20);
  job.crowd_processors();
  job.kill_holders(1);
  job.call_every(100ms, 15s);
  EXPECT_LT(seconds_of(job.slowest), 1.5);
}

}  // namespace
}  // namespace holdfast::sim
