#pragma once

#include "base/types.h"
#include "wire/call.h"

namespace holdfast::core {

// By rising need. Each kind has some cuts and writers that those before it cannot take.
enum class SaveKind : uint8_t { kOther, kOfSeries, kHasty, kLast = kHasty };

// The value of Op::kCut.
struct CutTerms {
  Duration hold{};  // Commits wait so long at most for Op::kCheckCut.
  // Once the cut's old values have used up a budget, writes wait for it unless its primary has
  // saved nothing for so long. Then the cut is given up.
  Duration patience{};
  SaveKind kind = SaveKind::kOther;
  HOLDFAST_FIELDS(hold, patience, kind)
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
