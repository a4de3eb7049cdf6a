#pragma once

#include <algorithm>
#include <chrono>

#include "protocol/flow/deadlines.h"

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

// A follower that keeps a write waiting for this long is looked into.
inline constexpr Duration kHoldUp = milliseconds(400);

// A snapshot's cut holds commits for so long at most, unless its request's value asks for more.
inline constexpr Duration kCutHold = milliseconds(200);

// A silent rank is expected back for this long: it keeps its seat, and close waits for it.
inline constexpr Duration kExpectedBack = seconds(30);

// A lost link, a refusal or a view says when to send again. This is for a loss that nothing
// reports, so it is far above any queue that the windows allow, and still leaves time to succeed.
inline constexpr Duration kResendBackstop = kCallDeadline / 2;
// The ends of a transfer ask after each other once a backstop, and give it up after so many.
inline constexpr int kSilentBackstops = 4;
// An origin that rests from a range for repair asks so often whether it still must.
inline constexpr Duration kRestCheckPeriod = kCallDeadline / 2;
// What has waited this long for a connection is no longer wanted: its sender has tried again.
inline constexpr Duration kLongestWaitForLink = seconds(1);
// A block's transfer outlasts its call by so long, for a repeat of the call to go on with.
inline constexpr Duration kResumeWithin = kPromisedBound;
// Once a queue has made something late, what has less time left gives way to what has more.
inline constexpr Duration kAmpleTime = kCallDeadline * 5 / 8;
// After a refusal or a lost link, whose cause needs a moment to pass.
inline constexpr Duration kSetbackPause = milliseconds(50);

inline constexpr uint64_t kPacketBytes = 1448;  // What TCP fits in a standard Ethernet frame.
// More than any Ethernet's largest packet.
inline constexpr size_t kFullProbeBytes = size_t{12} << 10;
// For a dial and a full-sized probe. TCP may resend a packet once in that time.
inline constexpr Duration kTimeForLink = milliseconds(300);

// The delay that a window aims for, each time that a flight crosses the network. The least
// still lets a link stay busy, and the most is well below the silence that gets a rank accused.
inline constexpr Duration kLeastQueueDelay = std::chrono::microseconds(2500);
inline constexpr Duration kMostQueueDelay = milliseconds(50);
// A primary gives up on a write so long before its origin does, for that to be heard in time.
inline constexpr Duration kWayBack = 6 * kMostQueueDelay;
// What is known of the network and of this rank's processor counts half after so long.
inline constexpr Duration kHalfLife = seconds(1);

// Whether a node that takes `own` holds up work, where its peers take `usual`. A wait within the
// queue that the windows aim for holds up nothing.
constexpr bool is_far_later(Duration own, Duration usual) {
  return own > 4 * usual + 2 * kLeastQueueDelay;
}

// What to add to a wait that covers `count` round trips, each of them `slack` slower than usual.
constexpr Duration slack_for(int count, Duration slack) {
  return std::min(count * slack, kCallDeadline);
}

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
