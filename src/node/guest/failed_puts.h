#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/secret_hash.h"
#include "wire/call.h"

namespace holdfast::core {

// Gives the repeat of a block's failed put the digest of its first try, by which a gateway finds
// the pieces that it has kept. Only blocks that were offered and then failed, and their repeats,
// are hashed.
class FailedPuts {
 public:
  void on_begun(CallId id, Call& call);
  void on_ended(CallId id, Status status);  // It does not allocate.

 private:
  struct Try {
    uint32_t checksum = 0;  // It only finds a candidate.
    uint64_t digest = 0;
    std::optional<SecretHash> hash;
  };

  std::map<CallId, std::pair<Try, Value>> under_way_;
  std::vector<Try> failed_;  // A ring.
  size_t failures_ = 0;
};

}  // namespace holdfast::core
