#pragma once

#include <vector>

#include "protocol/membership/view/view.h"

namespace holdfast::core {

// Those of `leaves` that ask for Departure::kReleased and may all be granted it at once, sorted.
// None has a seat, and each range that lists one keeps a holder that is up.
std::vector<Member> releasable(const View& view, std::span<const Leave> leaves);

// Whether a leaver that asks for its release must first be barred from its seat.
bool is_held_by_seat(const View& view, Member leaver);

}  // namespace holdfast::core
