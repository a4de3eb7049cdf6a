#pragma once

#include "membership/view/view.h"

namespace holdfast::core {

// The claim of a process that is started for `old`'s rank, by default at the same site.
inline Join claim_on(const View& view, Member old, uint32_t nonce, bool refuses = true) {
  return {old,         view.next_incarnation(old.rank),
          {.port = 1}, view.layout().site_of(old.rank),
          nonce,       refuses,
          false,       view.epoch()};
}

inline Join confirmed(Join claim) {
  claim.confirmed = true;
  return claim;
}

// Both steps of each restart, in one change.
inline Change restarts(std::initializer_list<Join> claims, Change change = {}) {
  for (const Join& claim : claims)
    change.joins.insert(change.joins.end(), {claim, confirmed(claim)});
  return change;
}

}  // namespace holdfast::core
