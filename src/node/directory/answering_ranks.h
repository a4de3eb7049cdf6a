#pragma once

#include <span>
#include <vector>

#include "node/runtime/handshake.h"
#include "protocol/membership/view/view.h"

namespace holdfast::core {

// Dials the process that `view` has for each of `ranks`, and returns those that answer, sorted. It
// takes 1.5 s for every 512 that are silent.
std::vector<Rank> answering_ranks(const Secret& secret, const View& view,
                                  std::span<const Rank> ranks);
// Those of them that take guests, which a rank that has been drained does not.
std::vector<Rank> serving_ranks(const Secret& secret, const View& view,
                                std::span<const Rank> ranks);

}  // namespace holdfast::core
