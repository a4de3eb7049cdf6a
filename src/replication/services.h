#pragma once

#include <algorithm>
#include <functional>

#include "membership/membership.h"
#include "membership/timing.h"
#include "replication/replier.h"

namespace holdfast::core {

// Spaces out transfers so that they keep to a rate.
class Pacer {
 public:
  [[nodiscard]] Time free_at() const { return free_at_; }
  void hold_until(Time time) { free_at_ = time; }
  void spend(Time now, uint64_t bytes, uint64_t bytes_per_second) {
    free_at_ = std::max(free_at_, now) + Duration(bytes * 1'000'000 / bytes_per_second);
  }

 private:
  Time free_at_ = Time::min();
};

// When to repeat a request for many bytes. The first answer may only be queued, so each repeat
// waits twice as long, or a slow link would fill up with copies.
constexpr Duration wait_before_repeat(uint32_t repeats) {
  return doubled(seconds(2), repeats, seconds(16));
}

// What all the ranges of one rank share.
struct Services {
  Context& context;
  Membership& membership;
  Replier& replier;
  std::function<uint64_t()> memory_bytes;
  Pacer repair_out;
  Pacer repair_in;
  Time copying_held_until = Time::min();

  // User data may take four fifths of the budget. The rest is for repair.
  [[nodiscard]] uint64_t room() const {
    const uint64_t limit = context.settings.memory_budget / 5 * 4;
    return limit - std::min(limit, memory_bytes());
  }
};

}  // namespace holdfast::core
