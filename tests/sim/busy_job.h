#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>

#include "testing/sim/checks/invariants.h"
#include "testing/sim/load/load.h"
#include "testing/sim/measures/meter.h"
#include "testing/sim/network/hardware.h"

namespace holdfast::sim {

// The seeds of a test. HOLDFAST_TEST_SEEDS gives another count, to see whether it passes by luck.
inline auto first_seeds(uint32_t count) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no test changes the environment.
  const char* asked = std::getenv("HOLDFAST_TEST_SEEDS");
  return testing::Range<uint32_t>(1, 1 + (asked != nullptr ? std::stoul(asked) : count));
}

// A job under a steady load of small calls.
class BusyJob : Observer {
 public:
  struct Shape {
    uint32_t nodes = 16;
    uint32_t ranks_per_node = 1;
    uint32_t nodes_per_domain = 4;
    LinkOptions link;
    double calls_per_rank = 30;  // A second.
    uint32_t copies = 0;
  };

  BusyJob(const Shape& shape, uint64_t seed)
      : dice(seed),
        cluster({.sites = uniform_sites(shape.nodes, shape.ranks_per_node, shape.nodes_per_domain),
                 .copies = shape.copies,
                 .settings = {.memory_budget = uint64_t{8} << 30},
                 .model = servers_on(shape.link)},
                dice.next()),
        faults(cluster, history_, dice.next()),
        clients_(cluster, history_, Load::workload_for(cluster.layout()), dice.next()),
        load(cluster, clients_, dice.next()),
        survey(cluster),
        lists_(cluster) {
    cluster.watch(lists_);
    cluster.watch(*this);
    load.set_rate(shape.calls_per_rank * cluster.layout().size());
  }
  ~BusyJob() override { EXPECT_NO_THROW(check_history(history_)); }

  void pass(Span span) { cluster.agenda().run_for(span); }
  [[nodiscard]] uint32_t views() const { return cluster.view().epoch().value; }
  [[nodiscard]] Ranks node(uint32_t number) const { return cluster.layout().ranks_of({number}); }
  [[nodiscard]] Ranks domain(uint32_t number) const {
    Ranks ranks = first_ranks(cluster.layout().size());
    std::erase_if(ranks,
                  [&](Rank rank) { return cluster.layout().domain_of(rank).value != number; });
    return ranks;
  }
  void excuse(const Ranks& ranks) {
    for (const Rank rank : ranks) load.excuse(rank);
  }
  void cut(const Ranks& one, const Ranks& other, Span length) {
    faults.obstruct(one, other, {}, length);
    faults.obstruct(other, one, {}, length);
  }
  [[nodiscard]] uint32_t healthy_suspended() const {
    uint32_t times = 0;
    for (Rank rank; rank.value < cluster.layout().size(); rank = rank.next()) {
      if (!load.is_excused(rank)) times += survey.suspensions()[rank.value];
    }
    return times;
  }
  // Runs for `span`, and returns how long after its start a rank last went up or down.
  Span last_change_within(Span span) {
    const Instant began = cluster.now();
    pass(span);
    return std::max(changed_at_, began) - began;
  }

  // From now on the rank waits for a core for up to `longest`, after each millisecond that it ran.
  void crowd(Rank rank, Span longest) {
    cluster.process(rank).pause(false);
    cluster.agenda().after(dice.up_to(longest), [=, this] {
      cluster.process(rank).resume();
      cluster.agenda().after(1ms, [=, this] { crowd(rank, longest); });
    });
  }

  // Puts a value of `bytes` once in each `gap`, from now on, under each of `keys` in turn.
  void put_blocks(Rank writer, size_t bytes, Span gap, uint64_t keys = UINT64_MAX) {
    const Instant began = cluster.now();
    cluster.process(writer).call(
        {Op::kPut, fmt::format("block/{}", blocks_++ % keys), Value::hollow("block", bytes)},
        [this, began](const std::optional<Outcome>& outcome) {
          if (outcome && outcome->status != Status::kOk) last_failed_put = began;
        });
    cluster.agenda().after(gap, [=, this] { put_blocks(writer, bytes, gap, keys); });
  }

  Dice dice;
  Cluster cluster;

 private:
  void on_note(const Process& /*process*/, std::string_view text) override {
    log.emplace_back(text);
  }
  void on_view(const Process& /*process*/) override {
    if (cluster.view().suspended() == suspended_) return;
    suspended_ = cluster.view().suspended();
    changed_at_ = cluster.now();
  }

  harness::History history_;

 public:
  Injector faults;

 private:
  Clients clients_;

 public:
  Load load;
  Survey survey;
  std::vector<std::string> log;
  Instant last_failed_put{};  // When it began.

 private:
  ListRules lists_;
  Ranks suspended_;
  Instant changed_at_{};
  uint64_t blocks_ = 0;
};

}  // namespace holdfast::sim
