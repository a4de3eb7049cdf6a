// Restores under the search's storms. Ranks load their shares as snapshot/restore.cpp does, and
// each begins to use the keys as soon as its own view says that the restore is over.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "protocol/membership/view/restoring.h"
#include "testing/sim/checks/aftermath.h"
#include "testing/sim/checks/invariants.h"
#include "testing/sim/describe.h"
#include "testing/sim/faults/nemesis.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

constexpr uint32_t kKeysPerShare = 6;
constexpr Generation kSavedGeneration{3};

Item saved_item(uint32_t number) {
  const std::string key = fmt::format("saved/{}", number);
  const size_t bytes = number % 5 == 0 ? kLargeValueBytes : 20;
  return {key, make_version(kSavedGeneration, number + 1), harness::make_value(key, number, bytes)};
}

// Users erase the odd keys, and must always find the even ones as they were saved.
class Restorers {
 public:
  Restorers(Cluster& cluster, Span storm, uint64_t seed)
      : cluster_(cluster), storm_(storm), dice_(seed) {
    enlist();
  }

  [[nodiscard]] uint32_t keys() const { return cluster_.layout().size() * kKeysPerShare; }
  // A real loader times out. Else a replaced process that nobody is left to tell would never rest.
  void give_up() { given_up_ = true; }
  [[nodiscard]] bool refused_a_late_load() const { return refused_; }

  // For a get that begins now. It throws Violation at a wrong answer, and notes a right one.
  [[nodiscard]] Answer check_get(uint32_t number, bool* answered = nullptr) {
    return [=, this, gone = gone_.contains(number)](std::optional<Outcome> outcome) {
      if (!outcome || outcome->status > Status::kNotFound) return;
      if (answered != nullptr) *answered = true;
      const Item item = saved_item(number);
      const bool right = outcome->status == Status::kNotFound
                             ? erasing_.contains(number)
                             : !gone && outcome->version == item.version &&
                                   outcome->value.bytes() == item.value.bytes();
      if (!right) throw Violation("restore", item.key + " gives " + describe(*outcome));
    };
  }

 private:
  void enlist() {
    for (Process& process : cluster_.processes()) {
      if (process.live() && enlisted_.insert(process.index()).second) ask(process);
    }
    cluster_.agenda().after(100ms, [this] { enlist(); });
  }

  void ask(Process& process, Value report = {}) {
    process.call({.op = Op::kLoaded, .value = std::move(report)}, [&](std::optional<Outcome> got) {
      if (given_up_ || !got || got->status != Status::kOk) return;
      const LoadOrders orders = decode_value<LoadOrders>(got->value).value_or(LoadOrders{});
      if (orders.shares_left == 0) return use(process, 40);
      cluster_.agenda().after(dice_.up_to(storm_ / 4), [this, &process, orders] {
        orders.shares.empty() ? ask(process) : load(process, orders.shares.front());
      });
    });
  }

  [[nodiscard]] std::vector<Call> calls_for(Rank share) const {
    std::vector<Call> calls;
    std::map<RangeId, std::vector<Item>> parcels;
    for (uint32_t index = 0; index < kKeysPerShare; ++index) {
      const Item item = saved_item(share.value * kKeysPerShare + index);
      if (item.value.large()) {
        calls.push_back({Op::kRestore, item.key, item.value, item.version});
      } else {
        parcels[cluster_.layout().range_of(item.key)].push_back(item);
      }
    }
    for (const auto& [range, items] : parcels) {
      calls.push_back({Op::kRestore, items.front().key, encode_value(items)});
    }
    return calls;
  }

  void load(Process& process, Rank share) {
    const std::vector<Call> calls = calls_for(share);
    const auto left = std::make_shared<size_t>(calls.size());
    const auto failed = std::make_shared<bool>(false);
    for (const Call& call : calls) {
      process.call(call, [=, this, &process](std::optional<Outcome> outcome) {
        if (!outcome) return;
        refused_ |= outcome->status == Status::kConflict;
        *failed |= outcome->status != Status::kOk;
        if (--*left == 0) ask(process, *failed ? Value() : encode_value(LoadReport{share}));
      });
    }
  }

  void use(Process& process, int calls_left) {
    if (calls_left == 0) return;
    const uint32_t number = dice_.below(keys());
    const std::string key = saved_item(number).key;
    if (dice_.chance(0.6)) {
      process.call({.op = Op::kGet, .key = key}, check_get(number));
    } else if (number % 2 == 0) {
      process.call({.op = Op::kPutIf, .key = key}, [key](std::optional<Outcome> outcome) {
        if (outcome && outcome->status == Status::kOk)
          throw Violation("restore", key + " was free");
      });
    } else {
      erasing_.insert(number);
      process.call({.op = Op::kErase, .key = key}, [=, this](std::optional<Outcome> outcome) {
        if (outcome && outcome->status <= Status::kNotFound) gone_.insert(number);
      });
    }
    cluster_.agenda().after(dice_.magnitude(10us, 300ms),
                            [=, this, &process] { use(process, calls_left - 1); });
  }

  Cluster& cluster_;
  Span storm_;
  Dice dice_;
  std::set<uint32_t> enlisted_;  // Processes.
  std::set<uint32_t> erasing_;   // An erase has begun,
  std::set<uint32_t> gone_;      // and one has been acknowledged.
  bool refused_ = false;
  bool given_up_ = false;
};

struct Reached {
  int audits = 0;
  int late_loads = 0;
};

void restore_in_a_storm(uint64_t seed, Reached& reached) {
  Plan plan = draw_plan(seed);
  if (plan.short_of_memory || plan.storm > 10s) return;
  plan.spares_council = plan.spares_data = true;
  // No rank can close or leave before its open has returned.
  std::ranges::replace(plan.troubles, Trouble::kEarlyClose, Trouble::kPause);
  std::ranges::replace(plan.troubles, Trouble::kLeave, Trouble::kKill);
  plan.job.first_generation = kSavedGeneration.next();
  plan.job.restoring = true;
  Cluster cluster(plan.job, seed);
  harness::History history;
  const Invariants invariants(cluster);
  Injector injector(cluster, history, seed + 1);
  Clients clients(cluster, history, plan.workload, seed + 2);
  Departures departures(cluster);
  Nemesis nemesis(cluster, injector, clients, departures, plan, seed + 3);
  Aftermath aftermath(cluster, clients, seed + 4);
  Restorers restorers(cluster, plan.storm, seed + 5);

  cluster.agenda().run_for(plan.storm);
  nemesis.stop();
  injector.heal();
  aftermath.recover_if_needed();
  aftermath.demand_everyone_back();
  if (aftermath.any_lost()) return;
  if (!cluster.agenda().run_until([&] { return !cluster.view().restoring(); }, 5min)) {
    throw Violation("restore", "it never ended");
  }
  aftermath.demand_usable();  // Users are refused until now.
  aftermath.demand_full_copies();
  cluster.agenda().run_for(15s);  // Users finish.
  restorers.give_up();
  aftermath.demand_rest();
  aftermath.demand_everyone_back();  // A join that straggled in may have replaced a rank since.
  Process& auditor = *cluster.find(cluster.view().member({0}));
  for (uint32_t number = 0; number < restorers.keys(); ++number) {
    bool answered = false;
    auditor.call({.op = Op::kGet, .key = saved_item(number).key},
                 restorers.check_get(number, &answered));
    if (!cluster.agenda().run_until([&] { return answered; }, 3s)) {
      throw Violation("restore", "a key cannot be read");
    }
  }
  check_copies_agree(cluster);
  ++reached.audits;
  reached.late_loads += restorers.refused_a_late_load() ? 1 : 0;
}

TEST(RestoreInAStorm, EveryKeyArrivesAndNoErasedOneReturns) {
  constexpr int kSeeds = 300;
  Reached reached;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    EXPECT_NO_THROW(restore_in_a_storm(seed, reached)) << "seed " << seed;
  }
  EXPECT_GT(reached.audits, kSeeds * 3 / 4);
  EXPECT_GT(reached.late_loads, 0);
}

}  // namespace
}  // namespace holdfast::sim
