#include "testing/sim/faults/overload_faults.h"

#include <fmt/format.h>

#include <numeric>
#include <set>

namespace holdfast::sim {
namespace {

constexpr Span kPromisedCalm = 2s;
constexpr Span kVerdictInFlight = 1s;
constexpr Span kLongestReturn = 10s;  // Of a slow node, once the job is calm.
constexpr Span kProbation = 20s;      // Of one that was mended before it could be tested again.
constexpr double kLightCallsPerSecond = 50;
// These keep a seed cheap, and its data few enough to be repaired over narrow links.
constexpr double kMostCalls = 2000;
constexpr size_t kMostStoredBytes = size_t{2} << 20;
constexpr size_t kMostKeys = 100;
constexpr size_t kBytesBesideValue = 150;  // Roughly, in each transfer.

}  // namespace

OverloadFaults::OverloadFaults(Cluster& cluster, Injector& injector, Clients& clients,
                               const Plan& plan, uint64_t seed)
    : cluster_(cluster),
      injector_(injector),
      clients_(clients),
      plan_(plan),
      dice_(seed),
      survey_(cluster),
      light_(cluster, clients, dice_.next(), "light/") {
  for (uint32_t number = dice_.between(1, 3); number > 0; --number) plan_flood(number);
  if (dice_.chance(0.4)) {
    plan_slow_links();
  } else if (plan.overload == Overload::kAlone && dice_.chance(0.5)) {
    weaken_machines();
  }
}

Ranks OverloadFaults::draw_ranks() {
  Ranks ranks = injector_.all_but({});
  dice_.shuffle(ranks);
  if (dice_.chance(0.5)) ranks.resize(1 + dice_.below(ranks.size()));
  return ranks;
}

void OverloadFaults::plan_flood(uint32_t number) {
  const auto bytes = dice_.one_of<size_t>({16, 1'000, 16'000, 16'000, 100'000, 1'000'000});
  const bool gets = dice_.chance(0.35);
  const harness::WorkloadOptions options{.prefix = fmt::format("flood{}/", number),
                                         .keys = std::min(kMostKeys, kMostStoredBytes / bytes),
                                         .skew = dice_.one_of({0.0, 0.0, 0.99}),
                                         .mix = {.get = gets ? 1.0 : 0.0, .put = gets ? 0.0 : 1.0},
                                         .min_value_bytes = bytes,
                                         .max_value_bytes = bytes,
                                         .hollow = true};
  harness::Workload& workload = workloads_.emplace_back(options, dice_.next(), number);
  for (uint64_t key = 0; gets && key < options.keys; ++key) {
    Process& writer = cluster_.process({dice_.below(cluster_.layout().size())});
    clients_.call(writer, workload.put(key));
  }
  const Ranks senders = draw_ranks();
  const auto make_call = [this, &workload, gets](Process& process, Answer answer) {
    if (!gets) ++writes_;
    clients_.call(process, workload.next(), std::move(answer));
  };
  Flood& flood = floods_.emplace_back(cluster_, senders, make_call, dice_.next());

  // What all links together could carry. Few senders or hot keys leave less.
  const uint32_t transfers = gets ? 1 : cluster_.layout().copies();
  const double capacity = plan_.job.model.node_bytes_per_second * cluster_.layout().node_count() /
                          static_cast<double>((bytes + kBytesBesideValue) * transfers);
  const double rate = capacity * dice_.one_of({0.8, 2.0, 10.0});
  const double calls = std::min(kMostCalls, rate * seconds_of(dice_.magnitude(500ms, 5s)));
  const bool at_once = dice_.chance(0.5);
  cluster_.agenda().after(dice_.magnitude(10ms, plan_.storm), [=, this, &flood] {
    if (stopped_) return;
    cluster_.announce(fmt::format("flood of {:.0f} {} of {} bytes from {} ranks, {}", calls,
                                  gets ? "gets" : "puts", bytes, senders.size(),
                                  at_once ? "at once" : fmt::format("{:.0f} a second", rate)));
    if (at_once) return flood.burst(1 + static_cast<uint64_t>(calls) / senders.size());
    flood.pour(rate);
    cluster_.agenda().after(span_of(calls / rate), [&flood] { flood.stop(); });
  });
}

void OverloadFaults::plan_slow_links() {
  const Span start = dice_.up_to(plan_.storm);
  const Span length = dice_.up_to(plan_.storm - start) + 1us;
  cluster_.agenda().after(start, [this, length] {
    if (stopped_) return;
    const double factor = dice_.one_of({2.0, 4.0});
    const Ranks victims = draw_ranks();
    injector_.slow_links(victims, factor, length);
    std::set<NodeId> nodes;
    for (const Rank rank : victims) nodes.insert(cluster_.layout().node_of(rank));
    if (factor > 2 && 2 * nodes.size() < cluster_.layout().node_count()) {
      allow_one_suspension(injector_.ranks_of(std::vector(nodes.begin(), nodes.end())), length);
    }
  });
}

// A node with under half the speed of most others is not healthy, for as long as that lasts.
void OverloadFaults::allow_one_suspension(const Ranks& slow, Span length) {
  slow_ = slow;
  probation_ends_ = cluster_.now() + length + kVerdictInFlight + kProbation;
  cluster_.agenda().after(length + kVerdictInFlight, [this, before = survey_.suspensions()] {
    allowed_suspensions_ = std::ranges::count_if(
        slow_, [&](Rank rank) { return survey_.suspensions()[rank.value] > before[rank.value]; });
  });
}

// Up to a quarter of the nodes have half the others' speed, which still counts as healthy.
void OverloadFaults::weaken_machines() {
  std::vector<NodeId> nodes;
  for (uint32_t node = 0; node < cluster_.layout().node_count(); ++node) nodes.push_back({node});
  dice_.shuffle(nodes);
  nodes.resize(1 + dice_.below(std::max<size_t>(nodes.size() / 4, 1)));
  injector_.slow_links(injector_.ranks_of(nodes), 2, plan_.storm);
}

void OverloadFaults::stop() {
  stopped_ = true;
  for (Flood& flood : floods_) flood.stop();
}

void OverloadFaults::demand_no_harm() {
  cluster_.announce("demand: calm");
  light_.set_rate(kLightCallsPerSecond);
  // Calls with retry_for keep the overload going until they are served.
  const auto is_over = [this] {
    return std::ranges::all_of(floods_, &Flood::is_drained) && clients_.retrying_in_flight() == 0;
  };
  cluster_.agenda().run_until(is_over, 1min);
  for (const Rank rank : slow_) {
    if (survey_.suspensions()[rank.value] > 0) light_.excuse(rank);
  }
  const bool calm = light_.await_calm(cluster_.now(), kPromisedCalm).has_value();
  const auto are_all_up = [this] { return cluster_.view().suspended().empty(); };
  cluster_.agenda().run_until(are_all_up,
                              std::max(kLongestReturn, probation_ends_ - cluster_.now()));
  light_.set_rate(0);

  const std::vector<uint32_t>& suspensions = survey_.suspensions();
  const int64_t count = std::reduce(suspensions.begin(), suspensions.end()) - allowed_suspensions_;
  if (count > 0) {
    throw Violation("overload", fmt::format("healthy ranks were suspended, {} in all", count));
  }
  if (!calm) throw Violation("overload", "the job is not calm 2 s after its end");
  if (!are_all_up()) throw Violation("overload", "a node that is no longer slow stays suspended");
  uint64_t unknown = 0;
  for (const Flood& flood : floods_) unknown += flood.tally().unknown;
  if (unknown > 1 + writes_ / 100) {
    throw Violation("overload", fmt::format("writes ended unknown, {} of {}", unknown, writes_));
  }
}

}  // namespace holdfast::sim
