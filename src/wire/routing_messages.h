#pragma once

#include <variant>
#include <vector>

#include "base/types.h"

namespace holdfast::core {

struct FindNode {
  uint64_t lookup = 0;
  KademliaId target;
  HOLDFAST_FIELDS(lookup, target)
};

struct FoundNodes {
  uint64_t lookup = 0;
  std::vector<Rank> closest;
  HOLDFAST_FIELDS(lookup, closest)
};

using RoutingMessage = std::variant<FindNode, FoundNodes>;

}  // namespace holdfast::core
