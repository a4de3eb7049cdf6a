#pragma once

#include "protocol/membership/view/view.h"

namespace holdfast::core {

// The claim of a process that is started for `old`'s rank, by default at the same site.
inline Join claim_on(const View& view, Member old, uint32_t nonce) {
  return {
      old, view.next_incarnation(old.rank), {.port = 1}, view.layout().site_of(old.rank), nonce};
}

inline Join confirmed(Join claim) {
  claim.confirmed = true;
  return claim;
}

// The death and both steps of each restart, in one change.
inline Change restarts(std::initializer_list<Join> claims, Change change = {}) {
  for (const Join& claim : claims) {
    change.dead.push_back(claim.replaces);
    change.joins.insert(change.joins.end(), {claim, confirmed(claim)});
  }
  return change;
}

}  // namespace holdfast::core
