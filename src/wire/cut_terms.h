#pragma once

#include "base/types.h"
#include "wire/call.h"

namespace holdfast::core {

// The value of Op::kCut.
struct CutTerms {
  Duration hold{};  // Commits wait so long at most for Op::kCheckCut.
  // Once the cut's old values have used up a budget, writes wait for it unless its primary has
  // saved nothing for so long. Then the cut is given up.
  Duration patience{};
  HOLDFAST_FIELDS(hold, patience)
};

// The value of Op::kCheckCut, by which any later primary can tell whether the log has grown.
struct CutMark {
  Version version = 0;
  uint32_t ballot = 0;  // In which the cut was taken.
  HOLDFAST_FIELDS(version, ballot)
};

inline CutMark mark_of(const Outcome& cut) {
  return {cut.version, static_cast<uint32_t>(cut.number)};
}

}  // namespace holdfast::core
