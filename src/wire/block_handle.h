#pragma once

#include "base/types.h"

namespace holdfast::core {

// Names a value's bytes along the whole chain of processes that pass them on.
struct BlockId {
  Member first_sender;
  uint64_t number = 0;

  auto operator<=>(const BlockId&) const = default;
  HOLDFAST_FIELDS(first_sender, number)
};

// Stands for a value in a message. Its receiver pulls the bytes.
struct BlockHandle {
  BlockId block;
  uint32_t size = 0;
  uint32_t kept = 0;  // As in Value::hollow.
  uint32_t checksum = 0;
  Member source;             // Whom to pull from.
  uint32_t ready = 0;        // The bytes that the source has so far.
  bool is_referral = false;  // The source is another reader, and has yet to hear of this one.
  // Of offers to one receiver. A new series begins when the source has forgotten the earlier ones.
  uint32_t series = 0;
  uint64_t digest = 0;  // As in Value. It finds the pieces that an earlier try has left.
  HOLDFAST_FIELDS(block, size, kept, checksum, source, ready, is_referral, series, digest)
};

}  // namespace holdfast::core
