#include "policy/health.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "kademlia/capacity.h"
#include "kademlia/odds.h"
#include "membership/view/announcements.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// Bounds what the rank that we are attached to has to carry at once.
constexpr size_t kQuestionsAtOnce = 2048;
// A snapshot is overdue after twice the usual time between two, and this.
constexpr Duration kSlackForSaves = std::chrono::seconds(10);

// The hardware to name to `recover`: ranks that are silent, and ranks that refuse connections and
// hold last copies. A whole domain or node is named if none of its ranks answers.
HealthReport silent_hardware(const Reading& now) {
  const Layout& layout = now.view->layout();
  std::vector<bool> node_answers(layout.node_count());
  std::vector<bool> domain_answers(layout.domain_count());
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (!now.ranks[rank.value]) continue;
    node_answers[layout.node_of(rank).value] = true;
    domain_answers[layout.domain_of(rank).value] = true;
  }
  std::set<DomainId> domains;
  std::set<NodeId> nodes;
  std::set<NodeId> lone_nodes;
  std::vector<uint32_t> ranks;
  const std::vector<Rank> doubtful = doubtful_holders(*now.view);
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (now.ranks[rank.value]) continue;
    if (now.view->is_dead(now.view->member(rank)) && !std::ranges::binary_search(doubtful, rank))
      continue;
    const NodeId node = layout.node_of(rank);
    const DomainId domain = layout.domain_of(rank);
    if (node_answers[node.value]) {
      ranks.push_back(rank.value);
      continue;
    }
    nodes.insert(node);
    if (domain_answers[domain.value] || layout.nodes_in(domain) == 1) {
      lone_nodes.insert(node);
    } else {
      domains.insert(domain);
    }
  }
  const auto names_of = [&](const auto& ids) {
    std::vector<std::string> names;
    for (const auto id : ids) names.push_back(layout.name_of(id));
    return names;
  };
  return {{"nodes", names_of(nodes)},
          {"whole_domains", names_of(domains)},
          {"nodes_outside_those", names_of(lone_nodes)},
          {"ranks_on_other_nodes", ranks}};
}

HealthReport assess_ranks(const Reading& now) {
  const Layout& layout = now.view->layout();
  std::map<DomainId, std::vector<Rank>> down;
  for (const Rank rank : now.view->suspended()) down[layout.domain_of(rank)].push_back(rank);
  HealthReport domains = HealthReport::array();
  for (const auto& [domain, ranks] : down) {
    std::vector<uint32_t> silent;
    std::vector<uint32_t> dead;
    std::set<NodeId> node_ids;
    for (const Rank rank : ranks) {
      (now.view->state(rank).standing == Standing::kDead ? dead : silent).push_back(rank.value);
      node_ids.insert(layout.node_of(rank));
    }
    std::vector<std::string> nodes;
    for (const NodeId node : node_ids) nodes.push_back(layout.name_of(node));
    domains.push_back(
        {{"domain", layout.name_of(domain)}, {"nodes", nodes}, {"silent", silent}, {"dead", dead}});
  }
  const size_t up = layout.size() - now.view->suspended().size();
  const auto answered = static_cast<size_t>(
      std::ranges::count_if(now.ranks, [](const auto& stats) { return stats.has_value(); }));
  return {{"up", up},
          {"down", layout.size() - up},
          {"not_answering", up - answered},
          {"down_by_domain", domains}};
}

// A node with no domain counts as its own, which says nothing about the hardware that it shares.
bool domains_known(const Layout& layout) {
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (layout.site_of(rank).domain.empty()) return false;
  }
  return !layout.on_one_host();
}

const char* verdict_on(uint32_t lost, uint32_t unavailable, uint32_t weak) {
  if (lost > 0) return "lost";
  return unavailable > 0 ? "unavailable" : weak > 0 ? "degraded" : "safe";
}

void assess_ranges(const Reading& now, HealthReport& health) {
  const View& view = *now.view;
  const Layout& layout = view.layout();
  std::set<NodeId> nodes_up;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (now.ranks[rank.value]) nodes_up.insert(layout.node_of(rank));
  }
  uint32_t short_of_copies = 0;
  uint32_t in_one_domain = 0;
  uint32_t unavailable = 0;
  uint32_t filling = 0;
  uint32_t lost = 0;
  uint32_t refusing_values = 0;
  size_t missing = 0;
  size_t fewest_copies = layout.copies();
  size_t fewest_domains = layout.copies();
  // What was promised at launch: `recover` and moves lower the floor, but not the promise.
  const Floor promised = full_floor(layout.at_launch());
  std::set<std::set<NodeId>> replica_sets;
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    // Only holders that have just answered count: a job with no majority cannot update its view.
    std::set<NodeId> nodes;
    std::set<DomainId> domains;
    bool serves = view.serves_all(range) && !view.restoring();
    for (const Member holder : view.range(range).holders) {
      if (view.is_up(holder) && now.ranks[holder.rank.value]) {
        nodes.insert(layout.node_of(holder.rank));
        domains.insert(layout.domain_of(holder.rank));
      } else {
        serves = false;
      }
    }
    // A filler is no copy of the older keys, but every call waits for it.
    serves &= std::ranges::all_of(view.range(range).fillers, [&](const Filler& filler) {
      return now.ranks[filler.member.rank.value].has_value();
    });
    filling += static_cast<uint32_t>(view.is_filling(range));
    lost += view.has_lost_keys(range) ? 1 : 0;
    refusing_values += view.stores_values(range) ? 0 : 1;
    unavailable += serves ? 0 : 1;
    short_of_copies += nodes.size() < layout.copies() ? 1 : 0;
    in_one_domain += domains.size() == 1 && promised.domains > 1 ? 1 : 0;
    missing += layout.copies() - std::min<size_t>(nodes.size(), layout.copies());
    fewest_copies = std::min(fewest_copies, nodes.size());
    fewest_domains = std::min(fewest_domains, domains.size());
    replica_sets.insert(std::move(nodes));
  }
  const auto node_count = static_cast<uint32_t>(nodes_up.size());
  const uint32_t five_percent = five_percent_of(node_count);
  double chance = 0;
  for (const auto& set : replica_sets) chance += chance_of_hits(node_count, set.size(), set.size());

  health["verdict"] = verdict_on(lost, unavailable, short_of_copies + in_one_domain + filling);
  health["ranges"] = {{"short_of_copies", short_of_copies}, {"in_one_domain", in_one_domain},
                      {"unavailable", unavailable},         {"lost", lost},
                      {"refusing_values", refusing_values}, {"fewest_copies", fewest_copies},
                      {"missing_copies", missing}};
  health["ranges"]["filling"] = filling;
  health["ranges"]["in_doubt"] = outage_of(view).in_doubt;
  health["survives"] = {{"nodes", std::max<size_t>(fewest_copies, 1) - 1},
                        {"any_domain", domains_known(layout) && fewest_domains >= 2},
                        {"five_percent_nodes", five_percent},
                        {"five_percent_loss_chance", std::min(chance, 1.0)}};
}

// The upper end of the bucket that holds the quantile, in microseconds; 0 if there were no calls.
uint64_t quantile_us(const decltype(Stats::latency)& counts, double share) {
  const auto calls = static_cast<double>(std::accumulate(counts.begin(), counts.end(), 0UL));
  double seen = 0;
  for (size_t bucket = 0; bucket < counts.size() && calls > 0; ++bucket) {
    seen += static_cast<double>(counts[bucket]);
    if (seen >= share * calls) return uint64_t{1} << bucket;
  }
  return 0;
}

// What holds calls up: how many are slow, and whom the oldest waits for.
HealthReport assess_slow_calls(const Reading& now) {
  uint64_t sent = 0;
  uint64_t unsent = 0;
  const Stats* worst = nullptr;
  for (const std::optional<Stats>& stats : now.ranks) {
    if (!stats) continue;
    sent += stats->slow_sent;
    unsent += stats->slow_unsent;
    if (worst == nullptr || stats->slowest > worst->slowest) worst = &*stats;
  }
  HealthReport slow{{"awaiting_answer", sent}, {"awaiting_turn", unsent}, {"oldest", nullptr}};
  const Layout& layout = now.view->layout();
  if (sent + unsent == 0 || worst->slowest_range.value >= layout.size()) return slow;
  std::vector<std::string> holders;
  std::vector<std::string> silent;
  for (const Member holder : now.view->range(worst->slowest_range).holders) {
    holders.push_back(layout.site_of(holder.rank).node);
    if (!now.ranks[holder.rank.value]) silent.push_back(holders.back());
  }
  slow["oldest"] = {{"seconds", std::chrono::duration<double>(worst->slowest).count()},
                    {"range", worst->slowest_range.value},
                    {"nodes", holders},
                    {"nodes_not_answering", silent}};
  return slow;
}

void assess_figures(const Reading& earlier, const Reading& now, HealthReport& health) {
  Stats total;
  Stats lately;
  double fullest = 0;
  uint32_t full_ranks = 0;
  for (Rank rank; rank.value < now.ranks.size(); rank = rank.next()) {
    const auto& stats = now.ranks[rank.value];
    if (!stats) continue;
    for (const auto field : {&Stats::primary_keys, &Stats::primary_bytes, &Stats::memory_bytes,
                             &Stats::memory_budget}) {
      total.*field += (*stats).*field;
    }
    total.learners += stats->learners;
    fullest = std::max(fullest, static_cast<double>(stats->memory_bytes) /
                                    static_cast<double>(std::max(stats->memory_budget, 1UL)));
    full_ranks += stats->memory_bytes > for_user_data(stats->memory_budget) / 100 * 99 ? 1 : 0;
    const auto& before = earlier.ranks[rank.value];
    // A restarted rank counts from 0 again.
    if (!before || earlier.view->member(rank) != now.view->member(rank)) continue;
    const auto growth = [](uint64_t from, uint64_t to) { return to - std::min(from, to); };
    for (const auto field : {&Stats::reads, &Stats::writes, &Stats::errors, &Stats::full_writes,
                             &Stats::repair_bytes_sent}) {
      lately.*field += growth((*before).*field, (*stats).*field);
    }
    for (size_t bucket = 0; bucket < lately.latency.size(); ++bucket) {
      lately.latency[bucket] += growth(before->latency[bucket], stats->latency[bucket]);
    }
  }
  const double seconds = std::chrono::duration<double>(now.time - earlier.time).count();
  const auto rate = [&](uint64_t count) { return static_cast<double>(count) / seconds; };
  health["repair"] = {{"copies_under_way", total.learners},
                      {"bytes_per_second", rate(lately.repair_bytes_sent)}};
  health["data"] = {{"keys", total.primary_keys}, {"bytes", total.primary_bytes}};
  health["memory"] = {{"used_bytes", total.memory_bytes},
                      {"budget_bytes", total.memory_budget},
                      {"fullest_rank_ratio", fullest},
                      {"full_ranks", full_ranks},
                      {"full_writes_per_second", rate(lately.full_writes)}};
  health["calls"] = {{"reads_per_second", rate(lately.reads)},
                     {"writes_per_second", rate(lately.writes)},
                     {"errors_per_second", rate(lately.errors)},
                     {"p50_microseconds", quantile_us(lately.latency, 0.5)},
                     {"p99_microseconds", quantile_us(lately.latency, 0.99)}};
}

// Ranks miss the news while they are down or lead no range, so the latest that any has heard
// counts.
HealthReport assess_snapshots(const Reading& now) {
  const auto is_later = [](std::optional<Duration> ago, std::optional<Duration> other) {
    return ago && (!other || *ago < *other);
  };
  SaveStats job;
  for (const std::optional<Stats>& stats : now.ranks) {
    if (!stats) continue;
    const SaveStats& heard = stats->saves;
    job.since_open = std::max(job.since_open, heard.since_open);
    if (is_later(heard.since_saved, job.since_saved)) {
      job.since_saved = heard.since_saved;
      job.took = heard.took;
    }
    if (is_later(heard.since_failing, job.since_failing)) {
      job.since_failing = heard.since_failing;
      job.trouble = heard.trouble;
    }
  }
  const SeriesOptions& series = now.view->plan().series;
  const Duration unsaved = job.since_saved.value_or(job.since_open);
  const bool is_failing = is_later(job.since_failing, job.since_saved);
  const bool is_overdue =
      series.every > Duration{} && (unsaved - kSlackForSaves) / 2 > series.every + job.took;
  using Seconds = std::chrono::duration<double>;
  return {{"directory", series.directory},
          {"every_seconds", Seconds(series.every).count()},
          {"saved", job.since_saved.has_value()},
          {"unsaved_seconds", Seconds(unsaved).count()},
          {"failing", is_failing},
          {"overdue", is_overdue},
          {"error", is_failing ? job.trouble : ""}};
}

}  // namespace

Reading read_job(Endpoint& job, ViewPtr view) {
  Reading reading{.view = std::move(view), .time = std::chrono::steady_clock::now()};
  const uint32_t size = reading.view->layout().size();
  reading.ranks.resize(size);
  for (uint32_t next = 0; next < size;) {
    std::vector<uint32_t> asked;
    std::vector<Call> calls;
    for (; next < size && calls.size() < kQuestionsAtOnce; ++next) {
      if (!reading.view->is_up(Rank{next})) continue;
      asked.push_back(next);
      calls.push_back({.op = Op::kStats, .target = next});
    }
    std::vector<Outcome> outcomes(calls.size());
    job.run(calls, outcomes);
    for (size_t i = 0; i < asked.size(); ++i) {
      if (outcomes[i].status != Status::kOk) continue;
      reading.ranks[asked[i]] = decode_value<Stats>(outcomes[i].value);
    }
  }
  return reading;
}

HealthReport assess(const Reading& earlier, const Reading& now) {
  const Layout& layout = now.view->layout();
  const auto& council = now.view->council();
  HealthReport health{{"verdict", ""}};
  health["job"] = {{"ranks", layout.size()},           {"nodes", layout.node_count()},
                   {"domains", layout.domain_count()}, {"copies", layout.copies()},
                   {"view", now.view->epoch().value},  {"closing", now.view->closing()}};
  health["job"]["restoring"] = now.view->restoring();
  health["job"]["domains_known"] = domains_known(layout);
  health["job"]["on_one_host"] = layout.on_one_host();
  health["ranks"] = assess_ranks(now);
  health["silent"] = silent_hardware(now);
  health["council"] = {{"seats", council.size()},
                       {"up", std::ranges::count_if(council, [&](Member member) {
                          return now.view->is_up(member) && now.ranks[member.rank.value];
                        })}};
  assess_ranges(now, health);
  assess_figures(earlier, now, health);
  health["snapshots"] = assess_snapshots(now);
  health["slow_calls"] = assess_slow_calls(now);
  return health;
}

}  // namespace holdfast::core
