#pragma once

#include <vector>

#include "base/types.h"

namespace holdfast::core {

// How a new view differs from the one before it. The lists are sorted.
struct ViewNews {
  std::vector<Rank> down;  // Newly suspended, or replaced by a restart.
  std::vector<Rank> up;    // Newly resumed or restarted.
  bool reset = false;      // A lost range may have been given new, empty holders.
};

}  // namespace holdfast::core
