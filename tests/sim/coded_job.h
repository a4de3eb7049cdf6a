#pragma once

#include <gtest/gtest.h>

#include <random>

#include "protocol/coding/keeper.h"
#include "protocol/coding/policy.h"
#include "protocol/replication/replica.h"
#include "tests/sim/script.h"

namespace holdfast::sim {

// A scripted job that codes its blocks: 16 nodes in four domains, unless another is given.
class CodedScript : public Script {
 public:
  static constexpr size_t kBlockBytes = 300'001;

  // With few links, only primaries scatter and gather blocks of that size.
  static Job job(bool has_few_links = false) {
    Job job = Script::job(16, 0);
    job.sites = uniform_sites(16, 1, 4);
    job.codes_blocks = true;
    job.model.through_codec = true;
    if (has_few_links) job.settings.link_budget = 31;
    return job;
  }
  explicit CodedScript(const Job& launched = job()) : Script(launched) {}

  static std::string block(uint32_t seed, size_t size = kBlockBytes) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, [random = std::minstd_rand(seed + 1)]() mutable {
      return static_cast<char>(random());
    });
    return bytes;
  }
  // Without printing the block if it differs.
  bool reads(Rank rank, const std::string& expected) { return get(rank) == expected; }

  [[nodiscard]] RangeId range() const { return cluster.layout().range_of(kKey); }
  // The key's committed head at that rank, or an empty one.
  Head head_at(Rank rank) {
    const Table* table = cluster.process(rank).peer().table(range());
    const std::optional<Row> row = table != nullptr ? table->find(kKey) : std::nullopt;
    return (row ? row->head() : std::nullopt).value_or(Head{});
  }
  Head head() { return head_at(view().primary(range()).value_or(Member{}).rank); }

  // Keepers of the key that are neither holders, nor on the council, nor the client, by row.
  Ranks plain_keepers(size_t count) {
    Ranks found;
    for (const bool may_be_seated : {false, true}) {
      for (const Head::Fragment& row : head().rows) {
        const Rank rank = row.keeper.rank;
        if (found.size() < count && !is_listed(rank) && rank != client() &&
            view().is_seated(row.keeper) == may_be_seated) {
          found.push_back(rank);
        }
      }
    }
    return found;
  }
  // Two of those in different domains. Their loss leaves the block safe, with no fragment over.
  Ranks keepers_of_two_domains() {
    const Ranks keepers = plain_keepers(kMostRows);
    const Ranks near = domain_of(keepers.front());
    return {keepers.front(), *std::ranges::find_if(keepers, [&](Rank rank) {
              return std::ranges::count(near, rank) == 0;
            })};
  }
  [[nodiscard]] Ranks domain_of(Rank member) const {
    Ranks ranks = first_ranks(cluster.layout().size());
    std::erase_if(ranks, [&](Rank rank) {
      return cluster.layout().domain_of(rank) != cluster.layout().domain_of(member);
    });
    return ranks;
  }

  // How many fragments of each stripe the live processes have.
  std::map<StripeName, size_t> stripes() {
    std::map<StripeName, size_t> counts;
    for (const Process& process : cluster.processes()) {
      if (!process.live()) continue;
      for (const auto& [name, stored] : process.peer().keeper().fragments()) ++counts[name];
    }
    return counts;
  }
  // Whether nothing but the key's own stripe is kept.
  bool keeps_only_the_key() {
    const auto counts = stripes();
    return counts.size() == 1 && counts.contains(head().name);
  }
};

}  // namespace holdfast::sim
