#pragma once

#include <string>
#include <vector>

#include "base/erasure.h"
#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// A range takes writes on no fewer members than this. With fewer holders, it is copied urgently.
inline constexpr uint32_t kHoldersToServe = 3;

// The default copies keep Odds::loss below this.
inline constexpr double kMostChanceOfLoss = 0.001;

// 5% of `nodes`, rounded up.
constexpr uint32_t five_percent_of(uint32_t nodes) { return (nodes + 19) / 20; }

// The chance that a random 5% of `nodes` takes at least `least` from a given set of `size`.
double chance_of_hits(uint32_t nodes, uint32_t size, uint32_t least);

// The fewest copies, at least 4, for which a random 5% of nodes dying at once loses anything
// less than one time in 1,000, if the job is even. It may exceed `nodes`.
uint32_t default_copies(uint32_t nodes);

// What a job's launch placement withstands.
struct Odds {
  uint32_t replica_sets = 0;  // Distinct sets of nodes that hold a range.
  double fullest_node = 0;    // Copies a rank on the fullest node, over the mean.
  double fullest_rank = 0;    // The same for the fullest rank.
  NodeId fullest;
  uint32_t dead_nodes = 0;  // 5% of the nodes. If a random so many die at once, the chance...
  double loss = 0;          // ...that some range loses every copy,
  double too_few = 0;       // ...and that some range is left with under kHoldersToServe copies.
  uint32_t copies_after_domain_loss = 0;  // The fewest that any range has left.
  // Whether a majority of the council, and enough holders to serve, are left after the loss of two
  // nodes, and after that of any one domain. If not, the data may survive, but the job needs
  // `holdfast recover` to carry on.
  bool outvotes_two_nodes = false;
  bool outvotes_domain = false;
};

// Places every range, so it takes a few milliseconds at 16,000 ranks.
Odds odds_of(const Layout& layout);

// What the blocks withstand if they are coded while every rank is up.
struct CodedOdds {
  std::vector<Code> codes;  // The commonest first. Empty if every crew keeps whole copies.
  uint32_t least_parity = kMostRows;
  double loss = 0;            // Odds::loss, plus the chance that a block loses too many fragments.
  double loss_one_short = 0;  // The same if each crew already lacks a keeper.
};
CodedOdds coded_odds_of(const Layout& layout, const Odds& odds);

// "16+9", or "10+6 or 13+7".
std::string describe_codes(const std::vector<Code>& codes);

// One line that says what the job survives, such as "5 copies on 2000 nodes in 32 domains:
// data survives the loss of any 2 nodes (4 while all copies are in place) or any one domain; ...".
std::string describe_survival(const Layout& layout, bool codes_blocks = false);

// "0", "1 in 9,000" for small chances, or a percentage.
std::string describe_chance(double chance);

}  // namespace holdfast::core
