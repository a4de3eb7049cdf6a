#include "testing/harness/chaos/timeline.h"

#include <algorithm>
#include <stdexcept>

namespace holdfast::harness {
namespace {

constexpr int kMostViolationsOfFlaw = 20;  // So that many late calls hide no loss.
constexpr size_t kMostLateCalls = 1000;
constexpr size_t kMostLongPuts = 20;

template <class T>
void append(std::vector<T>& items, const std::vector<T>& more) {
  items.insert(items.end(), more.begin(), more.end());
}

void keep_longest(std::vector<LongCall>& calls, const std::vector<LongCall>& more, size_t most) {
  for (const LongCall& call : more) {
    calls.insert(std::ranges::upper_bound(calls, call.took, std::greater{}, &LongCall::took), call);
    if (calls.size() > most) calls.pop_back();
  }
}

}  // namespace

void Tick::merge(const Tick& other) {
  calls += other.calls;
  written_bytes += other.written_bytes;
  requests_sent += other.requests_sent;
  repair_bytes += other.repair_bytes;
  unsafe_blocks += other.unsafe_blocks;
  errors += other.errors;
  small_errors += other.small_errors;
  slowest = std::max(slowest, other.slowest);
  slowest_unstarved = std::max(slowest_unstarved, other.slowest_unstarved);
  stall = std::max(stall, other.stall);
  small_stall = std::max(small_stall, other.small_stall);
  latencies.merge(other.latencies);
}

void Findings::add(Violation violation) {
  if (std::ranges::count(violations, violation.flaw, &Violation::flaw) < kMostViolationsOfFlaw) {
    violations.push_back(std::move(violation));
  }
}

void Findings::merge(const Findings& other) {
  for (const Violation& violation : other.violations) add(violation);
  audited_keys += other.audited_keys;
  unrecorded_writes += other.unrecorded_writes;
  audited_writes += other.audited_writes;
  audited_bytes += other.audited_bytes;
  shed_calls += other.shed_calls;
  keep_longest(late_calls, other.late_calls, kMostLateCalls);
  keep_longest(long_puts, other.long_puts, kMostLongPuts);
  bursts.resize(std::max(bursts.size(), other.bursts.size()));
  for (size_t index = 0; const BurstNote& more : other.bursts) {
    BurstNote& burst = bursts[index++];
    burst.bytes += more.bytes;
    burst.length = std::max(burst.length, more.length);
    burst.unfinished_ranks += more.unfinished_ranks;
  }
}

void Timeline::count_events(const std::vector<std::pair<std::string, uint64_t>>& more) {
  for (const auto& [name, count] : more) {
    auto entry = std::ranges::lower_bound(events, std::pair(name, uint64_t{0}));
    if (entry == events.end() || entry->first != name) entry = events.insert(entry, {name, 0});
    entry->second += count;
  }
}

void Timeline::merge(const Timeline& other) {
  if (plan != other.plan || start != other.start) {
    throw std::runtime_error("the timelines are of different runs; check each run by itself");
  }
  if (std::ranges::find_first_of(nodes, other.nodes) != nodes.end()) {
    throw std::runtime_error("two timelines are of the same nodes; give each machine's files once");
  }
  append(machines, other.machines);
  append(nodes, other.nodes);
  opening = std::max(opening, other.opening);
  loading = std::max(loading, other.loading);
  audited = std::max(audited, other.audited);
  closed = std::max(closed, other.closed);
  ticks.resize(std::max(ticks.size(), other.ticks.size()));
  for (size_t index = 0; index < other.ticks.size(); ++index)
    ticks[index].merge(other.ticks[index]);
  append(views, other.views);
  append(later_views, other.later_views);
  findings.merge(other.findings);
  held_bytes += other.held_bytes;
  lost_bytes += other.lost_bytes;
  count_events(other.events);
  append(troubles, other.troubles);
  costs.merge(other.costs);
}

}  // namespace holdfast::harness
