#pragma once

#include <algorithm>
#include <chrono>

#include "base/types.h"

namespace holdfast::core {

using std::chrono::milliseconds;
using std::chrono::seconds;

// A rank that falls silent is accused after kHeartbeatPeriod + kOverdue + kWitnessWait at the
// latest (half a period sooner if it was busy), and one that stalls for less than kOverdue +
// kWitnessWait never is. A shorter period narrows the gap between the two, at the cost of idle
// wake-ups.
inline constexpr Duration kHeartbeatPeriod = milliseconds(100);
inline constexpr Duration kOverdue = milliseconds(70);
inline constexpr Duration kWitnessWait = milliseconds(140);

// A silent rank is expected back for this long: it keeps its seat, and close waits for it.
inline constexpr Duration kExpectedBack = seconds(30);

constexpr uint64_t stamp_of(Time time) {
  return static_cast<uint64_t>(time.time_since_epoch().count());
}
constexpr Time time_of(uint64_t stamp) { return Time(Duration(static_cast<int64_t>(stamp))); }

// `first`, doubled `times` times, up to `limit`.
constexpr Duration doubled(Duration first, uint32_t times, Duration limit) {
  return std::min(first * (int64_t{1} << std::min(times, 20U)), limit);
}

// `first`, halved for each `half_life` of its age.
constexpr Duration halved(Duration first, Duration age, Duration half_life) {
  return first / (int64_t{1} << std::clamp<int64_t>(age / half_life, 0, 32));
}

}  // namespace holdfast::core
