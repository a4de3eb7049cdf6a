#pragma once

#include "protocol/flow/window.h"

namespace holdfast::core {

// The messages of a call, without its key and value.
inline constexpr uint64_t kMessageBytes = 256;
// From this size on a value takes a window's bulk track, and lighter calls pass it.
inline constexpr uint64_t kHeavyBytes = uint64_t{4} << 10;

// What a call takes of a window, if its key and value cross the network `transfers` times.
inline Window::Cost cost_of_call(uint64_t key_bytes, uint64_t value_bytes, uint32_t transfers) {
  const uint64_t bytes = kMessageBytes + (key_bytes + value_bytes) * transfers;
  return value_bytes < kHeavyBytes ? Window::Cost{bytes} : Window::Cost{.bulk = bytes};
}

// An answer that is a block is only offered, and its pieces have a window of their own.
inline Window::Cost cost_of_read(uint64_t key_bytes, uint64_t answer_bytes) {
  return cost_of_call(key_bytes, answer_bytes > kMostLoggedBytes ? 0 : answer_bytes, 1);
}

}  // namespace holdfast::core
