#pragma once

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// Both read only the layout's hardware.

// What the user `asked` for, or with 0 the fewest that may suit the job; never more than its nodes.
// Throws std::invalid_argument.
uint32_t choose_copies(const Layout& layout, uint32_t asked);

// The smallest limit on a range's copies in one domain with which all its copies fit.
uint32_t domain_share_for(const Layout& layout, uint32_t copies);

}  // namespace holdfast::core
