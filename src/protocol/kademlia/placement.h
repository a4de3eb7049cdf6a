#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

using Placement = absl::InlinedVector<Rank, kMaxCopies>;

// The one placement rule: the eligible ranks closest to the range, closest first, on distinct
// nodes and with no domain above its share. The share rises, a copy at a time, only if too few
// domains are eligible. Fewer than layout.copies() only if nodes run out. Making one rank
// ineligible never displaces another. It takes a short walk, plus time in proportion to the domains
// that are down, except `down`, of which no rank may be eligible.
Placement place(const Layout& layout, RangeId range, absl::FunctionRef<bool(Rank)> eligible,
                std::optional<DomainId> down = std::nullopt);

}  // namespace holdfast::core
