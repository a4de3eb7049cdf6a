#include "harness/chaos/timeline.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>

namespace holdfast::harness {
namespace {

constexpr double kBucketsPerDoubling = 8;
constexpr size_t kMostViolations = 20;

template <class T>
void append(std::vector<T>& items, const std::vector<T>& more) {
  items.insert(items.end(), more.begin(), more.end());
}

template <class Key>
void add_count(std::vector<std::pair<Key, uint64_t>>& counts, const Key& key, uint64_t count) {
  auto entry = std::ranges::lower_bound(counts, key, {}, &std::pair<Key, uint64_t>::first);
  if (entry == counts.end() || entry->first != key) entry = counts.insert(entry, {key, 0});
  entry->second += count;
}

}  // namespace

void Latencies::add(Duration latency) {
  const double doublings = std::log2(std::max<int64_t>(latency.count(), 1));
  add_count(counts_, static_cast<uint8_t>(std::min(doublings * kBucketsPerDoubling, 255.0)), 1);
}

void Latencies::merge(const Latencies& other) {
  for (const auto& [bucket, count] : other.counts_) add_count(counts_, bucket, count);
}

Duration Latencies::quantile(double share) const {
  double left = 0;
  for (const auto& [bucket, count] : counts_) left += share * static_cast<double>(count);
  for (const auto& [bucket, count] : counts_) {
    const double part = left / static_cast<double>(count);
    if (part <= 1) return Duration(std::llround(std::exp2((bucket + part) / kBucketsPerDoubling)));
    left -= static_cast<double>(count);
  }
  return {};
}

void Tick::merge(const Tick& other) {
  calls += other.calls;
  written_bytes += other.written_bytes;
  requests_sent += other.requests_sent;
  repair_bytes += other.repair_bytes;
  errors += other.errors;
  slowest = std::max(slowest, other.slowest);
  stall = std::max(stall, other.stall);
  small_stall = std::max(small_stall, other.small_stall);
  latencies.merge(other.latencies);
}

void Findings::add(Violation violation) {
  if (violations.size() < kMostViolations) violations.push_back(std::move(violation));
}

void Findings::merge(const Findings& other) {
  for (const Violation& violation : other.violations) add(violation);
  audited_keys += other.audited_keys;
  unrecorded_writes += other.unrecorded_writes;
  audited_writes += other.audited_writes;
  shed_calls += other.shed_calls;
}

void Timeline::count_events(const std::vector<std::pair<std::string, uint64_t>>& more) {
  for (const auto& [name, count] : more) add_count(events, name, count);
}

void Timeline::merge(const Timeline& other) {
  if (plan != other.plan || start != other.start) {
    throw std::runtime_error("the timelines are of different runs; check each run by itself");
  }
  if (std::ranges::find_first_of(nodes, other.nodes) != nodes.end()) {
    throw std::runtime_error("two timelines are of the same nodes; give each machine's files once");
  }
  machines += other.machines;
  append(nodes, other.nodes);
  opening = std::max(opening, other.opening);
  loading = std::max(loading, other.loading);
  ticks.resize(std::max(ticks.size(), other.ticks.size()));
  for (size_t index = 0; index < other.ticks.size(); ++index)
    ticks[index].merge(other.ticks[index]);
  append(views, other.views);
  findings.merge(other.findings);
  held_bytes += other.held_bytes;
  lost_bytes += other.lost_bytes;
  count_events(other.events);
  append(troubles, other.troubles);
}

}  // namespace holdfast::harness
