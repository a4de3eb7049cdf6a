#include "testing/harness/chaos/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

namespace holdfast::tools {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Shape, nodes, ranks_per_node, nodes_per_domain)
}  // namespace holdfast::tools

namespace holdfast::harness {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Plan, shape, copies, links, faults, outside_faults,
                                                beyond_promises, seconds, seed, ledger_per_rank,
                                                rate, skew, block_bytes, largest_block, block_rate,
                                                storing_rate, probe_rate, sample, start_at, costs,
                                                is_acceptance, bursts, burst_blocks, guests,
                                                fill_to_bytes, audit_seconds, storers)

namespace {

using namespace std::chrono_literals;

constexpr size_t kSmallestBlock = size_t{64} << 10;

constexpr int kMostTicks = 200;
constexpr std::string_view kHotPrefix = "hot/";

void require(bool condition, const std::string& rule) {
  if (!condition) throw std::invalid_argument(rule);
}

uint64_t blocks_in(uint64_t bytes, uint64_t largest_block) {
  const double spread = static_cast<double>(largest_block) / kSmallestBlock;
  const double mean = kSmallestBlock * (spread - 1) / std::log(spread);
  return 1 + static_cast<uint64_t>(static_cast<double>(bytes) / mean);
}

}  // namespace

void Plan::validate() const {
  shape.validate();
  require(seconds >= 0.1 && seconds <= 1e6, "a run lasts from 0.1 to 1,000,000 seconds");
  for (const double each : {rate, block_rate, probe_rate}) {
    require(each >= 0 && each <= 1e6, "a rate is from 0 to 1,000,000 calls a second");
  }
  require(skew >= 0 && skew <= 10, "the skew is from 0 to 10");
  require(ledger_per_rank >= 1 && ledger_per_rank <= 1'000'000'000 / shape.ranks(),
          "the ledger has from one entry for each rank to 1,000,000,000 in all");
  require(fill_to_bytes == 0 || fill_to_bytes > block_bytes,
          "--fill-to includes --blocks, so it must be larger");
  require(storing_rate > 0 && (block_bytes + fill_bytes()) / storing_rate < 3000,
          "storing the blocks would take an hour; raise --storing-rate");
  require(audit_seconds >= 0 && audit_seconds <= 600, "--audit-seconds is from 0 to 600");
  require(largest_block > kSmallestBlock && largest_block <= core::kMaxValueBytes,
          "the largest block is over 64 KiB and at most 64 MiB");
  require(storers != 1, "a node has at least 2 storers");
  require(guests <= shape.ranks_per_node, "a node has at most one guest for each rank");
  for (const double at : bursts) {
    require(at >= 0 && at < seconds, "a burst begins within the run; raise --seconds");
    require(has_blocks() && burst_blocks > 0, "a burst needs --blocks and --burst-blocks above 0");
  }
  require(sample >= 1, "the sample is one key in 1 or more");
  require(start_at >= 0 && start_at < 1e11, "the start is a Unix time in seconds");
  for (const auto* list : {&faults, &outside_faults}) {
    for (const std::string& text : *list) {
      const Fault fault = parse_fault(text);
      require(fault.at + fault.length < length(),
              fmt::format("{} is not over within the run's {} s; raise --seconds", text, seconds));
    }
  }
}

core::Numbering Plan::numbering() const {
  if (storers == 0 || storers >= shape.ranks_per_node) return {};
  return {shape.ranks(), shape.ranks_per_node, storers};
}

Duration Plan::length() const {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

Duration Plan::burst_time(size_t burst) const {
  return Duration(std::llround(1e6 * bursts[burst]));
}

Duration Plan::tick() const { return 250ms * (1 + (length() - 1us) / (250ms * kMostTicks)); }

WorkloadOptions Plan::ledger() const {
  return {.prefix = "task/",
          .keys = ledger_per_rank * shape.ranks(),
          .skew = skew,
          .min_value_bytes = 64,
          .max_value_bytes = 64};
}

WorkloadOptions Plan::blocks() const {
  return {.prefix = "block/",
          .keys = blocks_in(block_bytes, largest_block),
          .skew = 0,
          .mix = {.get = 50, .put = 50},
          .min_value_bytes = kSmallestBlock,
          .max_value_bytes = largest_block};
}

uint64_t Plan::fill_blocks() const {
  return fill_bytes() > 0 ? blocks_in(fill_bytes(), largest_block) : 0;
}

Duration Plan::storing_time(uint64_t bytes) const {
  return Duration(
      std::llround(1e6 * static_cast<double>(bytes) / static_cast<double>(storing_rate)));
}

WorkloadOptions Plan::hot() const {
  const uint64_t keys = std::clamp(shape.ranks() / 4, 8U, 128U);
  return {
      .prefix = std::string(kHotPrefix),
      .keys = keys,
      .skew = 0.8,
      .mix = {.get = 25, .put = 5, .put_if = 30, .erase = 3, .erase_if = 5, .add = 25, .wait = 7},
      .counters = keys,
      .min_value_bytes = 32,
      .max_value_bytes = 32};
}

double Plan::hot_rate() const {
  return std::clamp(2.0 * shape.ranks(), 200.0, 1000.0) / shape.ranks();
}

// Takes the last number of each run of `sample`, so that a skewed load's busiest keys, which have
// the lowest numbers, do not swell the history.
bool Plan::records(std::string_view key) const {
  if (key.starts_with(kControlPrefix)) return false;
  if (key.starts_with(kHotPrefix)) return true;
  uint64_t number = 0;
  std::from_chars(key.data() + key.rfind('/') + 1, key.data() + key.size(), number);
  return number % sample == sample - 1;
}

uint64_t Plan::audited_keys() const {
  return ledger().keys + (has_blocks() ? blocks().keys : 0) + fill_blocks() + hot().keys +
         hot().counters + shape.ranks() + shape.nodes;
}

std::string to_json_text(const Plan& plan) { return nlohmann::json(plan).dump(); }

Plan plan_from_json_text(std::string_view text) {
  auto plan = nlohmann::json::parse(text).get<Plan>();
  plan.validate();
  return plan;
}

Script::Script(const Plan& plan) {
  const core::Numbering numbering = plan.numbering();
  tools::Shape storing = plan.shape;
  if (numbering.has_thin_ranks()) storing.ranks_per_node = plan.storers;
  const auto layout = std::make_shared<const core::Layout>(storing.sites(), plan.copies);
  view = core::View::launch(layout, std::vector<core::Address>(layout->size()), {1}, false, {}, {},
                            {.numbering = numbering});
  copies = layout->copies();
  probes = find_probes(*layout);
  for (uint32_t next = std::ranges::max(probes) + 1; probes.size() < plan.shape.ranks(); ++next) {
    probes.push_back(next);
  }
  for (const std::string& text : plan.faults) faults.push_back({parse_fault(text)});
  for (const std::string& text : plan.outside_faults) faults.push_back({parse_fault(text), true});
  std::ranges::stable_sort(faults, {},
                           [](const PlannedFault& planned) { return planned.fault.at; });
  require(faults.empty() || plan.shape.nodes > 1, "faults need a job of several nodes");

  std::vector<bool> spared(plan.shape.nodes, true);
  for (auto planned = faults.begin(); planned != faults.end(); ++planned) {
    std::vector<core::NodeId> gone;
    for (const PlannedFault& earlier : std::span(faults.begin(), planned)) {
      const Incident incident = earlier.incident({});
      if (!incident.victims.empty() && incident.end > Time(planned->fault.at)) {
        gone.insert(gone.end(), earlier.nodes.begin(), earlier.nodes.end());
      }
    }
    const uint64_t seed = Random::mix(plan.seed) + (planned - faults.begin());
    planned->nodes = choose(planned->fault.victims, *layout, view->council(), gone, seed);
    planned->ranks = plan.shape.ranks_of(planned->nodes);
    if (planned->fault.victims.choice == Victims::Choice::kAll) continue;
    for (const core::NodeId node : planned->nodes) spared[node.value] = false;
  }
  const auto node = static_cast<uint32_t>(std::ranges::find(spared, true) - spared.begin());
  observer = {node % plan.shape.nodes * plan.shape.ranks_per_node};
}

std::string burst_key(core::NodeId node) { return fmt::format("{}{}", kBurstPrefix, node.value); }

}  // namespace holdfast::harness
