#pragma once

#include "base/types.h"

namespace holdfast::core {

// The value of Op::kCut.
struct CutTerms {
  Duration hold{};  // Commits wait so long at most for Op::kCheckCut.
  // Once the cut's old values have used up a budget, writes wait for it unless its primary has
  // saved nothing for so long. Then the cut is given up.
  Duration patience{};
  HOLDFAST_FIELDS(hold, patience)
};

}  // namespace holdfast::core
