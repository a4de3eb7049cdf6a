#pragma once

#include "bench/overload/keys.h"
#include "bench/overload/outcomes.h"
#include "testing/harness/bench/target.h"

namespace holdfast::bench {

struct Load {
  bool puts = true;
  double start = 0;  // By seconds_now.
  double seconds = 0;
  // Calls a second, due at random times whatever becomes of the earlier ones. If 0, a call is due
  // whenever fewer than `depth` are in flight.
  double rate = 0;
  uint32_t depth = 1;  // With a rate, a call that is due beyond this many is shed.
  uint64_t count = 0;  // If not 0, only this many calls are made, on the keys in order.
  double prompt = 2;   // A call that takes longer from when it was due is trouble, as an error is.
  double quiet = 0;    // If not 0, the load ends once it has had no trouble for this long.
  double tick = 1;     // The seconds that each of Outcomes::ticks covers.
  uint64_t seed = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Load, puts, start, seconds, rate, depth, count,
                                              prompt, quiet, tick, seed)
};

// Returns once every call has been answered, or has been given up long after its deadline.
Outcomes offer(const Load& load, const Keys& keys, Target& target);

}  // namespace holdfast::bench
