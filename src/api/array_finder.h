#pragma once

#include <string>
#include <vector>

#include "rank/rank.h"

namespace holdfast::core {

// Goes round the keys of the ranges that a rank leads, and finds the arrays that have chunks.
class ArrayFinder {
 public:
  explicit ArrayFinder(LocalRank& rank) : rank_(rank) {}

  // Goes on from where it stopped, to the end of the round or for a bounded number of keys.
  std::vector<std::string> find_more();

 private:
  void begin_round(const View& view, Member self);
  void walk_on(const Peer& peer, std::vector<std::string>& found);

  LocalRank& rank_;
  std::vector<RangeId> ranges_;  // The rest of the round. It is at the last.
  std::string next_key_;
};

}  // namespace holdfast::core
