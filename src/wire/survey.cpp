#include "wire/survey.h"

#include <algorithm>
#include <map>

namespace holdfast::core {
namespace {

// Ranks miss the news while they are down or lead no range, so the latest that any has counts.
void add_save_news(SaveStats& job, const SaveStats& heard) {
  job.since_open = std::max(job.since_open, heard.since_open);
  if (is_more_recent(heard.since_saved, job.since_saved)) {
    job.since_saved = heard.since_saved;
    job.took = heard.took;
  }
  if (is_more_recent(heard.since_failing, job.since_failing)) {
    job.since_failing = heard.since_failing;
    job.trouble = heard.trouble;
  }
}

void add_stats(Stats& sum, const Stats& more) {
  for (const auto field : kRisingStats) sum.*field += more.*field;
  for (const auto field : {&Stats::primary_keys, &Stats::primary_bytes, &Stats::memory_bytes,
                           &Stats::live_bytes, &Stats::memory_budget}) {
    sum.*field += more.*field;
  }
  for (const auto field : {&Stats::learners, &Stats::ranges_without_room, &Stats::benched_copies,
                           &Stats::slow_sent, &Stats::slow_unsent}) {
    sum.*field += more.*field;
  }
  sum.most_benched = std::max(sum.most_benched, more.most_benched);
  for (size_t bucket = 0; bucket < sum.latency.size(); ++bucket) {
    sum.latency[bucket] += more.latency[bucket];
  }
  if (more.slowest > sum.slowest) {
    sum.slowest = more.slowest;
    sum.slowest_range = more.slowest_range;
  }
  sum.blocks.add(more.blocks);
  for (const LimitUse& limit : more.limits) sum.add_limit(limit);
  add_save_news(sum.saves, more.saves);
}

}  // namespace

void add_up(NodeFigures& total, const NodeFigures& more) {
  for (const Member member : more.members) {
    total.members.insert(std::ranges::lower_bound(total.members, member), member);
  }
  add_stats(total.sum, more.sum);
  if (more.delay) total.delay = std::max(total.delay.value_or(Duration{}), *more.delay);
  total.fullest_ppm = std::max(total.fullest_ppm, more.fullest_ppm);
  total.full_ranks += more.full_ranks;
}

void merge_loads(std::vector<KeyLoad>& keys) {
  std::map<std::string, KeyLoad> sums;
  for (const KeyLoad& each : keys) {
    KeyLoad& sum = sums.try_emplace(each.key, KeyLoad{each.key}).first->second;
    sum.calls_per_hour += each.calls_per_hour;
    sum.bytes_per_second += each.bytes_per_second;
    sum.samples += each.samples;
  }
  keys.clear();
  for (auto& [key, sum] : sums) keys.push_back(std::move(sum));
  std::ranges::stable_sort(keys, std::greater{}, &KeyLoad::calls_per_hour);
}

// Systematic sampling: the light keys lie end to end, and one is picked at every `step` calls.
void thin_loads(std::vector<KeyLoad>& keys, uint32_t most, uint64_t random) {
  if (most == 0) keys.clear();
  merge_loads(keys);
  if (most == 0 || keys.size() <= most) return;
  uint64_t total = 0;
  for (const KeyLoad& each : keys) total += each.calls_per_hour;
  const uint64_t step = total / most + 1;
  uint64_t passed = random % step;
  for (KeyLoad& each : std::exchange(keys, {})) {
    if (each.calls_per_hour < step) {
      passed += each.calls_per_hour;
      if (passed < step) continue;
      passed -= step;
      const double scale = static_cast<double>(step) / static_cast<double>(each.calls_per_hour);
      each.bytes_per_second =
          static_cast<uint64_t>(scale * static_cast<double>(each.bytes_per_second));
      each.calls_per_hour = step;
      each.samples = 1;
    }
    keys.push_back(std::move(each));
  }
}

}  // namespace holdfast::core
