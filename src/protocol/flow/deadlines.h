#pragma once

#include <chrono>

#include "base/types.h"

namespace holdfast::core {

// No call blocks for longer. The limits below are in the order in which they strike.
inline constexpr Duration kPromisedBound = std::chrono::seconds(2);

// A rank gives up on a call this soon, which leaves a busy machine time to wake the caller.
inline constexpr Duration kCallDeadline = kPromisedBound * 80 / 100;
// A write that has been sent by then is awaited for so much longer, unless the rank is short of
// processor time. So one that starts late need not end unknown.
inline constexpr Duration kWriteGrace = kPromisedBound * 10 / 100;
// No call ends later, on a rank or a guest. One that has lately been kept from running ends its
// calls sooner: see Lateness::margin.
inline constexpr Duration kGuestDeadline = kCallDeadline + kWriteGrace;
// Only a wait that asks for more than the bound may be kept past it.
inline constexpr Duration kLongestShortWait = kGuestDeadline;
// A caller leaves even if its rank or guest has not ended the call.
inline constexpr Duration kLongestCall = kGuestDeadline + kPromisedBound / 40;

// Whether a call's retry_for gives it longer than any call has.
constexpr bool is_patient(Duration retry_for) { return retry_for > kCallDeadline; }

// A guest and its gateway take each other for stopped after this long, while calls are under way.
inline constexpr Duration kGuestSilence = std::chrono::milliseconds(600);

}  // namespace holdfast::core
