#pragma once

#include "client/config/sources.h"
#include "wire/numbering.h"

namespace holdfast::core {

inline constexpr const char* kRanksPerNodeVariable = "HOLDFAST_RANKS_PER_NODE";

// From HOLDFAST_STORERS, for a job of `size` ranks. It is off by default, as the few storers of a
// node slow a program in lockstep unless they have spare cores. It divides a wide node's sockets
// and views by about the ratio, so set it beyond 32 ranks a node. See journal/thin-ranks.md.
uint32_t read_storers(const Sources& sources, uint32_t size);  // 0 for all.
// With ranks placed as the launcher says.
Numbering read_numbering(const Sources& sources, uint32_t size);

}  // namespace holdfast::core
