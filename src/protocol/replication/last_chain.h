#pragma once

#include "base/types.h"

namespace holdfast::core {

// The last chain of another primary that this rank has passed on. Neighbouring ranges have the same
// holders, so their chains take one cycle through them, and each can save the next one packets.
struct LastChain {
  Rank sent_to;
  Time sent_at = Time::min();
  bool is_leaving = false;   // It goes out at the end of this turn.
  bool is_reversed = false;  // Also set by this rank's own chains.
};

}  // namespace holdfast::core
