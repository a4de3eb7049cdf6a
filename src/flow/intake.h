#pragma once

#include "flow/deadlines.h"

namespace holdfast::core {

// Which calls a rank wants now from the callers that can wait before they copy them.
struct Intake {
  bool takes_small = true;
  bool takes_large = true;
  Duration longest_wait = kCallDeadline;  // A call that is older would be turned away.
};

}  // namespace holdfast::core
