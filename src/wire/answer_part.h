#pragma once

#include "base/value.h"

namespace holdfast::core {

// A part of the block that is likely to answer a read, while it arrives at the reader's rank. It is
// all of a whole block, or one data row of a coded one.
struct AnswerPart {
  uint32_t whole_size = 0;
  uint64_t whole_digest = 0;
  uint32_t offset = 0;
  Value bytes;  // They have a checksum of their own. A last row ends with padding.
  uint32_t received = 0;
};

}  // namespace holdfast::core
