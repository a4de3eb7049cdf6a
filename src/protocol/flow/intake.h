#pragma once

#include "protocol/flow/deadlines.h"

namespace holdfast::core {

// So many calls of a rank, or of a guest, may wait for ranges that are down. It is half of what a
// blocking batch keeps under way.
inline constexpr size_t kMostAwaitingCalls = 2048;

// Which calls a rank wants now from the callers that can wait before they copy them.
struct Intake {
  bool takes_small = true;
  Duration longest_wait = kCallDeadline;  // A call that is older would be turned away.
  bool is_unanswered = false;             // The queue stands for an outage, and not for overload.
  bool turns_blocks_away = false;         // Its node's line lately has.
  bool has_waiting_block = false;
};

}  // namespace holdfast::core
