#include "testing/sim/faults/plan.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/checksum.h"
#include "testing/sim/describe.h"
#include "testing/sim/network/hardware.h"

namespace holdfast::sim {
namespace {

// Such a seed costs five others.
constexpr uint64_t kOneSeedWithFullNodesIn = 16;
constexpr uint64_t kOneSeedWithOverloadAloneIn = 25;
constexpr uint64_t kOneCodedSeedIn = 7;
constexpr uint64_t kLastQuickSeed = 1000;  // The tests run these, and coded ones besides.

bool is_coded_seed(uint64_t seed, bool overload_alone) {
  if (seed >= kFirstBenchSeed) return seed % 4 == 0;
  if (seed >= kFirstFullSeed) return seed % 3 != 0;
  return seed >= kFirstCodedSeed ||
         (!overload_alone && seed > kLastQuickSeed && seed % kOneCodedSeedIn == 2);
}

bool has_overload_alone(uint64_t seed) {
  return seed < kFirstCombinedSeed && seed % kOneSeedWithOverloadAloneIn == 7;
}

std::vector<Site> draw_sites(Dice& dice, bool full_nodes, bool is_coded) {
  const uint32_t size_class = is_coded ? dice.between(68, 100) : dice.below(100);
  const uint32_t nodes = size_class < 12   ? dice.between(1, 4)
                         : size_class < 80 ? dice.between(5, 8)
                         : size_class < 98 ? dice.between(9, 14)
                                           : dice.between(15, 32);
  const uint32_t domains = dice.one_of({0U, 1U, 2U, 3U, 3U, 4U, 5U, nodes});
  uint32_t most_ranks = nodes == 1 ? 4 : dice.one_of({1U, 1U, 1U, 1U, 2U, nodes < 9 ? 3U : 1U});
  if (full_nodes && nodes < 11) most_ranks = dice.between(4, 8);
  const bool uneven = dice.chance(0.4);
  std::vector<Site> sites;
  for (uint32_t node = 0; node < nodes; ++node) {
    const uint32_t domain = uneven ? dice.below(domains) : node * domains / nodes;
    const Site site{fmt::format("n{}", node), domains == 0 ? "" : fmt::format("d{}", domain)};
    sites.insert(sites.end(), uneven ? dice.between(1, most_ranks) : most_ranks, site);
  }
  if (dice.chance(0.2)) dice.shuffle(sites);
  return sites;
}

std::vector<Site> draw_other_sites(const std::vector<Site>& sites, Dice& dice) {
  const auto on_first_node = [&](const Site& site) { return site.node == sites.front().node; };
  if (std::ranges::all_of(sites, on_first_node)) return {};
  std::vector<Site> others;
  for (uint32_t count = dice.between(1, 3); count > 0; --count) {
    Site site = dice.pick(sites);
    if (dice.chance(0.7)) {
      site.node = fmt::format("spare{}", count);
      if (!site.domain.empty() && dice.chance(0.3)) site.domain = "spares";
    }
    others.push_back(std::move(site));
  }
  return others;
}

Model draw_model(Dice& dice) {
  Model model;
  model.latency = dice.magnitude(10us, 5ms);
  model.jitter = dice.magnitude(model.latency / 10, model.latency * 3);
  model.node_bytes_per_second = dice.one_of({3e9, 3e8, 3e7});
  model.stall_limit = dice.magnitude(500ms, 30s);
  model.wake_delay = dice.one_of<Span>({0us, 0us, 100us, 2ms});
  model.inputs_per_waking = dice.one_of({1, 4, 4096, 4096});
  if (dice.chance(0.4)) {
    model.hiccup_chance = dice.one_of({0.001, 0.01, 0.05});
    model.hiccup = dice.magnitude(1ms, 600ms);
  }
  if (dice.chance(0.3)) model.break_chance = dice.one_of({0.0003, 0.003, 0.02});
  if (dice.chance(0.3)) model.late_chance = dice.one_of({0.01, 0.1});
  if (dice.chance(0.4)) model.double_chance = dice.one_of({0.01, 0.3});
  if (dice.chance(0.3)) model.straggle_chance = 0.5;
  model.lateness = dice.magnitude(10ms, 60s);
  model.through_codec = dice.chance(0.15);
  model.share_views = dice.chance(0.5);
  model.queue = dice.one_of<Span>({2ms, 20ms, 500ms});
  model.receive_buffer = dice.one_of({128 << 10, 4 << 20});
  return model;
}

harness::WorkloadOptions draw_workload(Dice& dice) {
  const auto sometimes = [&](double weight) { return dice.chance(0.55) ? weight : 0; };
  harness::WorkloadOptions workload;
  workload.keys = dice.one_of({1, 3, 10, 40, 200});
  workload.skew = dice.one_of({0.0, 0.99});
  workload.counters = dice.between(1, 3);
  workload.mix = {.get = dice.one_of({10.0, 40.0}),
                  .put = 20,
                  .put_if = sometimes(20),
                  .erase = sometimes(4),
                  .erase_if = sometimes(4),
                  .add = sometimes(15),
                  .wait = sometimes(8)};
  workload.min_value_bytes = harness::kStampBytes;
  workload.max_value_bytes = dice.one_of({16, 200, 200, 4'000, 200'000});
  if (workload.max_value_bytes > kLargeValueBytes) workload.min_value_bytes = 8'000;
  workload.wait_timeout = std::chrono::ceil<Duration>(dice.magnitude(5ms, 4s));
  return workload;
}

// The links are narrow, so that a few thousand calls are too many.
void draw_overload(Plan& plan, Dice dice, bool alone) {
  if (!dice.chance(0.1) && !alone) return;
  const Model servers = servers_on(
      {.gigabits = dice.one_of({0.02, 0.1}), .queue_ms = dice.one_of({10.0, 40.0, 500.0})},
      dice.one_of({1.0, 30.0}));
  plan.workload.hollow = true;
  Model& model = plan.job.model;
  if (!alone) {
    plan.overload = Overload::kAmongFaults;
    model.node_bytes_per_second = servers.node_bytes_per_second;
    model.queue = servers.queue;
    model.through_codec = false;
    return;
  }
  plan.overload = Overload::kAlone;
  model = servers;
  plan.troubles.clear();
}

// Most values are then blocks, unless the links or the memory are too small for that.
void draw_coding(Plan& plan, uint64_t seed) {
  if (!plan.job.codes_blocks) return;
  Dice dice(seed ^ hash_of("coding"));
  plan.job.settings.link_budget = dice.one_of({1, 384, 384});
  if (plan.overload == Overload::kAlone) return;
  plan.workload.max_value_bytes = 200'000;
  plan.workload.min_value_bytes = 8'000;
  if (plan.short_of_memory || plan.overload != Overload::kNone) return;
  plan.workload.min_value_bytes = dice.one_of({60'000, 140'000});
  if (plan.workload.hollow) plan.workload.max_value_bytes = dice.one_of({300'000, 3'000'000});
}

// A small job, to keep the seed cheap, in which coding, walks and fills all occur. Walks need nodes
// of several ranks, routes with hops, a short round trip and small values. With three copies, each
// holder that fails starts a fill.
void draw_combined(Plan& plan, uint64_t seed) {
  if (seed < kFirstCombinedSeed || seed >= kFirstFullSeed || plan.overload == Overload::kAlone)
    return;
  Dice dice(seed ^ hash_of("combined"));
  const uint32_t nodes = dice.between(6, 8);
  const uint32_t domains = dice.one_of({1U, 3U, 4U, nodes});
  plan.job.sites.clear();
  for (uint32_t node = 0; node < nodes; ++node) {
    plan.job.sites.insert(plan.job.sites.end(), node == 0 ? 2 : dice.one_of({1, 1, 2, 2, 2, 3}),
                          {fmt::format("n{}", node), fmt::format("d{}", node % domains)});
  }
  plan.other_sites = draw_other_sites(plan.job.sites, dice);
  plan.job.copies = 3;
  plan.job.settings.link_budget = 1;
  plan.job.model.latency = dice.magnitude(10us, 500us);
  plan.job.model.jitter = dice.magnitude(plan.job.model.latency / 10, plan.job.model.latency * 3);
  plan.workload.min_value_bytes = harness::kStampBytes;
  plan.workload.mix.get = 80;
  plan.calls_per_second = 1000 / seconds_of(plan.storm);
  plan.troubles.insert(plan.troubles.end(), 1 + plan.troubles.size() / 2, Trouble::kStoppedClock);
  plan.troubles.push_back(Trouble::kKill);
  plan.fault_gap = std::min(plan.fault_gap, plan.storm / 12);
  plan.fill_strike_chance = 0.6;
  plan.fill_strike_latencies = 30;
}

// The keys would fill about half of the store or more, and are overwritten many times.
void draw_slow_snapshots(Plan& plan, uint64_t seed) {
  if (seed < kFirstFullSeed || seed >= kFirstBenchSeed) return;
  Dice dice(seed ^ hash_of("snapshots"));
  plan.time_per_saved_page = dice.magnitude(100ms, 5s);
  plan.cut_patience = dice.one_of<Duration>({0s, 3s, 30s});
  plan.workload.keys = dice.one_of({30, 80, 200});
  plan.workload.hollow = false;  // A page has its values' bytes.
}

// The least job that has notaries, with few keys and enough calls for a late holder to miss some.
void draw_benches(Plan& plan, uint64_t seed) {
  if (seed < kFirstBenchSeed || plan.overload == Overload::kAlone) return;
  Dice dice(seed ^ hash_of("benches"));
  const uint32_t nodes = dice.between(10, 16);
  const uint32_t domains = dice.one_of({1U, 2U, 3U, 5U, nodes, nodes});
  const size_t ranks_per_node = dice.one_of({1, 1, 2});
  plan.job.sites.clear();
  for (uint32_t node = 0; node < nodes; ++node) {
    plan.job.sites.insert(plan.job.sites.end(), ranks_per_node,
                          {fmt::format("n{}", node), fmt::format("d{}", node % domains)});
  }
  plan.other_sites = draw_other_sites(plan.job.sites, dice);
  plan.job.copies = dice.one_of({4, 5, 5, 5, 6});
  plan.job.model.latency = dice.magnitude(10us, 1ms);
  plan.job.model.jitter = dice.magnitude(plan.job.model.latency / 10, plan.job.model.latency * 3);
  if (!plan.short_of_memory) plan.workload.keys = dice.one_of({1, 2, 3, 10});
  if (!plan.short_of_memory && !plan.job.codes_blocks && dice.chance(0.7)) {
    plan.workload.min_value_bytes = harness::kStampBytes;
    plan.workload.max_value_bytes = 200;
  }
  plan.storm = dice.magnitude(1s, 5s);
  plan.calls_per_second = dice.one_of({300, 1000}) / seconds_of(plan.storm);
  plan.fault_gap = plan.storm / dice.one_of({1, 2, 5, 12});
  plan.longest_fault = plan.storm / dice.one_of({1, 2, 5});
  plan.lateness_gap = dice.magnitude(50ms, 500ms);
  plan.bench_strike_chance = dice.one_of({0.0, 0.02, 0.1});
  plan.spares_data = dice.chance(0.5);
  if (dice.chance(0.2)) plan.time_per_saved_page = dice.magnitude(10ms, 500ms);
}

// They once chose the ranks with leased reads. Tests name seeds, which must keep their faults.
void skip_retired_draws(const Plan& plan, Dice& dice) {
  const auto upsets_clocks = [](Trouble trouble) {
    return trouble == Trouble::kStoppedClock || trouble == Trouble::kSkew;
  };
  if (std::ranges::any_of(plan.troubles, upsets_clocks) || dice.below(5) < 3) return;
  for (size_t rank = 0; rank < plan.job.sites.size(); ++rank) dice.next();
}

double chance_of_small_budget(uint64_t seed) {
  return seed >= kFirstFullSeed && seed < kFirstBenchSeed ? 1 : 0.08;
}

// A request that strikes a minute late would take a rank out of the final checks.
double drain_chance(const Model& model) { return model.late_chance == 0 ? 0.4 : 0; }

}  // namespace

Plan draw_plan(uint64_t seed, bool overload_alone) {
  Dice dice(seed);
  const bool is_coded = is_coded_seed(seed, overload_alone);
  Plan plan{.job = {.sites = draw_sites(dice, seed % kOneSeedWithFullNodesIn == 13, is_coded),
                    .model = draw_model(dice)},
            .workload = draw_workload(dice)};
  plan.job.copies = dice.one_of({0, 0, 3, 3, 4, 5});
  plan.workload.hollow = !plan.job.model.through_codec;
  Settings& settings = plan.job.settings;
  settings.link_budget = dice.one_of({1, 1, 6, 384});
  settings.repair_delay = dice.one_of<Duration>({1ms, 200ms, 1s, 3s, 30s});
  settings.repair_rate = dice.one_of({1 << 20, 32 << 20});
  plan.short_of_memory = dice.chance(chance_of_small_budget(seed));
  if (plan.short_of_memory) {
    plan.workload.keys = 200;
    plan.workload.skew = 0;
    plan.workload.min_value_bytes = 8'000;
    plan.workload.max_value_bytes = 200'000;
    settings.memory_budget = uint64_t{dice.between(1, 6)} << 20;
  }

  plan.storm = dice.chance(0.04) ? dice.magnitude(30s, 90s) : dice.magnitude(1s, 10s);
  plan.calls_per_second = dice.one_of({100, 300, 1000}) / seconds_of(plan.storm);
  plan.scan_chance = dice.chance(0.3) ? 0.02 : 0;
  plan.fault_gap = plan.storm / dice.one_of({2, 5, 12, 25});
  plan.longest_fault = plan.storm / dice.one_of({1, 2, 5});
  const double share = dice.one_of({0.15, 0.3, 0.7});
  while (plan.troubles.empty()) {
    for (uint8_t kind = 0; kind <= static_cast<uint8_t>(Trouble::kLast); ++kind) {
      if (dice.chance(share)) plan.troubles.push_back(static_cast<Trouble>(kind));
    }
  }
  const double aimed = dice.one_of({0.0, 0.1, 0.3});
  // Each kind has its own dice, so that a new kind of message changes few seeds.
  for (const std::string_view kind : message_kinds()) {
    if (kind != "Heartbeat" && Dice(seed ^ hash_of(kind)).chance(aimed)) plan.aims.push_back(kind);
  }
  plan.ambush_chance = dice.one_of({0.0, 0.0, 0.5});
  plan.spares_council = dice.chance(0.85);
  plan.spares_data = dice.chance(0.95);
  plan.strikes_again = !plan.short_of_memory && dice.chance(0.3);
  plan.closes = dice.chance(0.3);
  skip_retired_draws(plan, dice);
  plan.other_sites = draw_other_sites(plan.job.sites, dice);
  plan.move_chance = dice.one_of({0.0, 0.3, 1.0});
  // Ranges then fall below the floor while the other ranks are full.
  if (plan.short_of_memory && dice.chance(0.5)) {
    plan.job.copies = 3;
    settings.memory_budget /= 4;
    plan.calls_per_second = 1000 / seconds_of(plan.storm);
    plan.troubles = {Trouble::kKill, Trouble::kKill, Trouble::kPowerLoss, dice.pick(plan.troubles)};
    plan.longest_fault = plan.storm;
  }
  // A recovery that has anything to decide needs a dead council.
  if (plan.recovers() && dice.chance(0.5)) plan.spares_council = false;
  Dice endings(seed ^ hash_of("endings"));
  plan.programs_fail = endings.chance(0.5);
  plan.job.model.one_machine = endings.chance(0.5);
  plan.drains = endings.chance(drain_chance(plan.job.model));
  overload_alone = overload_alone || has_overload_alone(seed);
  draw_overload(plan, Dice(seed ^ hash_of("overload")), overload_alone && !plan.short_of_memory);
  Dice retrying(seed ^ hash_of("retry_for"));
  plan.retrying_share = retrying.one_of({0.0, 0.0, 0.2, 1.0});
  plan.retry_for = retrying.one_of<Duration>({3s, 15s});
  plan.fill_strike_chance = Dice(seed ^ hash_of("fills")).one_of({0.0, 0.0, 0.3, 0.6});
  plan.job.codes_blocks = is_coded;
  draw_coding(plan, seed);
  draw_combined(plan, seed);
  draw_slow_snapshots(plan, seed);
  draw_benches(plan, seed);
  return plan;
}

bool Plan::recovers() const {
  return std::ranges::any_of(troubles, [](Trouble each) { return each >= Trouble::kRecover; });
}

std::string describe(const Plan& plan) {
  const Settings& settings = plan.job.settings;
  const Model& model = plan.job.model;
  return fmt::format(
      "{} ranks, copies {}, link budget {}, repair delay {:.3f} s, memory {} MiB\n"
      "latency {:.6f} s, chances of a hiccup {} ({:.3f} s), a break {}, a late message {}, a "
      "double {}\n"
      "{} keys of up to {} bytes; faults for {:.3f} s, aimed at {}",
      plan.job.sites.size(), plan.job.copies, settings.link_budget,
      seconds_of(settings.repair_delay), settings.memory_budget >> 20, seconds_of(model.latency),
      model.hiccup_chance, seconds_of(model.hiccup), model.break_chance, model.late_chance,
      model.double_chance, plan.workload.keys, plan.workload.max_value_bytes,
      seconds_of(plan.storm), plan.aims);
}

}  // namespace holdfast::sim
