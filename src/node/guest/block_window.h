#pragma once

#include "protocol/flow/timing.h"

namespace holdfast::core {

// Bounds the large values that a guest has on their way to or from its gateway, so that each is
// done well within its deadline. Blocks that all move a little are all late.
//
// It grows and shrinks by how long whole blocks take. A block counts as at most half of it, so a
// huge or a stuck one never shuts out the next.
class BlockWindow {
 public:
  struct Flight {
    uint64_t charge = 0;  // 0 once it has ended.
    Time began;
  };

  [[nodiscard]] bool has_room(uint64_t bytes) const;
  Flight take(uint64_t bytes, Time now);
  // These two end the flight, and do nothing if it has ended.
  void on_done(Flight& flight, Time now);
  void abandon(Flight& flight);

 private:
  uint64_t size_ = uint64_t{4} << 20;  // With five copies, about half a second of 300 Mbit/s.
  uint64_t used_ = 0;
  uint64_t most_used_ = 0;  // Since it was last empty.
  uint32_t flights_ = 0;
};

}  // namespace holdfast::core
