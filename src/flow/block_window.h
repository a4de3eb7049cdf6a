#pragma once

#include <array>
#include <random>

#include "flow/timing.h"

namespace holdfast::core {

// Bounds the blocks that a caller has on their way, so that each is done well within its deadline.
// Receivers pace pieces, but cannot see which other receivers share a port with them, and blocks
// that all move a little are all late.
//
// It grows and shrinks by how long whole blocks take. A block counts as at most half of it, so a
// huge or a stuck one never shuts out the next.
class BlockWindow {
 public:
  struct Flight {
    uint64_t charge = 0;  // 0 once it has ended.
    Time began;
    uint64_t digest = 0;  // Of its value, if that is known.
  };

  // `sharers` processes use this one's port, itself included.
  BlockWindow(uint32_t sharers, uint64_t seed);

  // When there is room, if no flight ends before: now or earlier, later, or kNever.
  [[nodiscard]] Time room_at(uint64_t bytes, uint64_t digest = 0) const;
  Flight take(uint64_t bytes, Time now, uint64_t digest = 0);
  // These three end the flight, and do nothing if it has ended.
  void on_done(Flight& flight, Time now);
  void on_late(Flight& flight, Time now);
  void abandon(Flight& flight);
  // Whether a block with this digest has begun before, and failed.
  [[nodiscard]] bool is_repeat(uint64_t digest) const;

 private:
  std::minstd_rand random_;
  uint64_t size_;
  uint64_t used_ = 0;
  uint64_t most_used_ = 0;  // Since it was last empty.
  uint32_t flights_ = 0;
  Time last_began_;
  std::array<uint64_t, 64> failed_{};  // The digests of the last blocks that failed.
  size_t failures_ = 0;
  Time repeats_until_ = Time::min();  // The caller counts as one that repeats such blocks.
  Time shrunk_at_ = Time::min();      // For a late block, if none has been in time since.
  Duration pause_{};  // Between the starts of blocks that are larger than the window.
};

}  // namespace holdfast::core
