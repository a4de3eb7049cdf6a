#pragma once

#include <optional>

#include "protocol/peer/peer.h"
#include "testing/sim/network/model.h"

namespace holdfast::sim {

// The memory that the system gives one process. A real one finishes each step from its reserve, so
// a refusal reaches the protocol in two ways only: as SpareMemory, and as a refused value.
class SystemMemory {
 public:
  // From now on, the process's copies may take this much.
  void limit(uint64_t bytes, bool critical = false) {
    limit_ = SpareMemory{bytes, critical};
    was_limited_ = true;
  }
  [[nodiscard]] bool was_limited() const { return was_limited_; }
  void lift() { limit_.reset(); }

  // Like the real gauge, it is read once in each waking.
  void review(const Peer& peer);
  [[nodiscard]] SpareMemory spare() const { return spare_; }

  // These take the bytes away from large values that do not fit.
  void admit(Call& call) const { admit(call.value); }
  void admit(Envelope& envelope) const;

 private:
  void admit(Value& value) const;

  std::optional<SpareMemory> limit_;
  SpareMemory spare_;
  bool was_limited_ = false;
};

}  // namespace holdfast::sim
