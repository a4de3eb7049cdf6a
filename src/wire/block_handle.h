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
  Member source;       // Whom to pull from.
  uint32_t ready = 0;  // The bytes that the source has so far.
  // Unless it is 0, the source is another reader, and has yet to hear of this one. The first sender
  // numbers a block's referrals in order.
  uint32_t referral = 0;
  // Of offers to one receiver. A new series begins when the source has forgotten the earlier ones.
  uint32_t series = 0;
  uint64_t digest = 0;  // As in Value. It finds the pieces that an earlier try has left.
  HOLDFAST_FIELDS(block, size, kept, checksum, source, ready, referral, series, digest)

  [[nodiscard]] bool is_referral() const { return referral != 0; }
};

}  // namespace holdfast::core
