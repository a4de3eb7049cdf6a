// What a job's coded blocks would survive.
#include <algorithm>

#include "client/policy/health.h"
#include "protocol/kademlia/odds.h"

namespace holdfast::core {
namespace {

// Primaries count the fragments on these, as the view still has their ranks up.
uint32_t nodes_silent_but_up(const Reading& now) {
  const Layout& layout = now.view->layout();
  const auto is_silent = [&](Rank rank) {
    return now.view->is_up(rank) && !now.answered[rank.value];
  };
  uint32_t nodes = 0;
  for (NodeId node; node.value < layout.node_count(); node = node.next()) {
    nodes += std::ranges::any_of(layout.ranks_of(node), is_silent) ? 1 : 0;
  }
  return nodes;
}

// Each crew is taken to be as weak as the weakest block that its primaries' nodes report.
double chance_of_losing_a_block(const Reading& now) {
  const Layout& layout = now.view->layout();
  const auto answers = [](const NodeFigures& node) { return !node.members.empty(); };
  const auto nodes_up = static_cast<uint32_t>(std::ranges::count_if(now.nodes, answers));
  double chance = 0;
  for (const RangeId range : layout.distinct_crews()) {
    uint32_t spare = UINT32_MAX;
    uint32_t keepers = 0;
    uint32_t silent = 0;
    for (const Rank rank : layout.crew_of(range)) {
      const Rank primary = now.view->primary({rank.value}).value_or(Member{rank}).rank;
      const BlockStats& blocks = now.nodes[layout.node_of(primary).value].sum.blocks;
      spare = blocks.lost > 0 ? 0 : std::min(spare, blocks.fewest_spare);
      keepers += answers(now.nodes[layout.node_of(rank).value]) ? 1 : 0;
      silent += now.view->is_up(rank) && !now.answered[rank.value] ? 1 : 0;
    }
    if (spare == UINT32_MAX) continue;
    chance +=
        chance_of_hits(nodes_up, std::min(keepers, nodes_up), spare - std::min(spare, silent) + 1);
  }
  return chance;
}

}  // namespace

void assess_blocks(const Reading& now, const Safety& safety, HealthReport& health) {
  if (!now.view->codes_blocks()) return;
  const BlockStats& blocks = safety.blocks();
  health["blocks"] = {{"coded", blocks.coded},
                      {"coded_bytes", blocks.coded_bytes},
                      {"fragments", blocks.fragments},
                      {"fragment_bytes", blocks.fragment_bytes},
                      {"uncounted", blocks.uncounted},
                      {"thin", blocks.thin},
                      {"unsafe", blocks.unsafe},
                      {"unavailable", blocks.out_of_reach},
                      {"lost", blocks.lost}};
  const bool is_known = safety.are_blocks_counted() && blocks.uncounted == 0;
  if (blocks.coded == 0 && is_known) return;

  const uint32_t silent = nodes_silent_but_up(now);
  const uint32_t spare = is_known && blocks.lost == 0 ? blocks.fewest_spare : 0;
  HealthReport& survives = health["survives"];
  survives["nodes"] = std::min(survives["nodes"].get<uint32_t>(), spare - std::min(spare, silent));
  if (!is_known || blocks.unsafe + blocks.lost + silent > 0) survives["any_domain"] = false;
  HealthReport& chance = survives["five_percent_loss_chance"];
  chance = std::min(chance.get<double>() + chance_of_losing_a_block(now), 1.0);
}

}  // namespace holdfast::core
