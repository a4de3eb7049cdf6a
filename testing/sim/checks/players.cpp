#include "testing/sim/checks/players.h"

#include <fmt/format.h>

#include "protocol/membership/view/rosters.h"
#include "protocol/replication/replica.h"
#include "testing/sim/describe.h"

namespace holdfast::sim {
namespace {

// A process that has yet to hear of the present roster may have a lineup of an earlier one.
std::optional<Lineup> lineup_at(Cluster& cluster, Member who, RangeId range) {
  const Process* process = cluster.find(who);
  if (process == nullptr || cluster.view().has_abandoned(process->peer().view().epoch())) return {};
  std::optional<Lineup> lineup = process->peer().lineup_of(range);
  if (lineup && lineup->generation < cluster.view().range(range).roster.since) lineup.reset();
  return lineup;
}

}  // namespace

Members players_of(Cluster& cluster, RangeId range) {
  const RangeState& state = cluster.view().range(range);
  // A lineup of the whole list may be known only to that list.
  const auto runs = [&](Member who) { return cluster.find(who) != nullptr; };
  if (!state.roster.exists() || std::ranges::none_of(state.holders, runs)) return state.holders;
  Lineup newest{.players = state.holders};
  for (const Members& members : {state.voters(), state.roster.notaries}) {
    for (const Member who : members) {
      const std::optional<Lineup> lineup = lineup_at(cluster, who, range);
      if (lineup && newest.age() < lineup->age()) newest = *lineup;
    }
  }
  return newest.has_all(state.holders) ? state.holders : newest.players;
}

bool is_in_doubt(Cluster& cluster, RangeId range) {
  const auto runs = [&](Member who) { return cluster.find(who) != nullptr; };
  return !can_elect(cluster.view(), range, runs) &&
         std::ranges::any_of(cluster.view().range(range).holders, runs);
}

// A later term may have changed any copy.
void check_lineup(Cluster& cluster, const Process& sender, const Append& round) {
  const Term term = round.term;
  if (!round.lineup || sender.peer().view().epoch() != cluster.view().epoch()) return;
  for (const Member player : round.lineup->players) {
    const Process* process = cluster.find(player);
    const Replica* replica = process != nullptr ? process->peer().replica(term.range) : nullptr;
    if (replica == nullptr || replica->last() >= round.committed ||
        !cluster.view().range(term.range).lists(player) ||
        cluster.view().range(term.range).excuses_the_gone) {
      continue;
    }
    throw Violation("bench", fmt::format("{} is called a player of range {}, but lacks a write",
                                         describe(player), term.range.value));
  }
}

// Counted here, and not by the product's rules, so that a mistake there cannot hide itself.
void check_bench(Cluster& cluster, RangeId range, Member benched) {
  const auto fail = [&](std::string_view why) {
    throw Violation("bench", fmt::format("{} lacks a write of range {}, {}", describe(benched),
                                         range.value, why));
  };
  const auto unaware =
      std::ranges::count_if(cluster.view().range(range).roster.notaries, [&](Member notary) {
        const std::optional<Lineup> lineup = lineup_at(cluster, notary, range);
        return cluster.find(notary) != nullptr && (!lineup || contains(lineup->players, benched));
      });
  if (unaware > 1) fail(fmt::format("and {} notaries do not know that", unaware));
  const Members players = players_of(cluster, range);
  const Layout& layout = cluster.view().layout();
  const auto is_apart = [&](Member who) {
    return !cluster.view().is_current(who) ||
           layout.domain_of(who.rank) != layout.domain_of(players.front().rank);
  };
  if (players.size() < 3 ||
      (cluster.layout().domain_count() > 1 && std::ranges::none_of(players, is_apart))) {
    fail("and the players are no quorum");
  }
}

}  // namespace holdfast::sim
