#pragma once

#include <absl/container/btree_map.h>

#include "node/runtime/handshake.h"
#include "wire/call.h"

namespace holdfast::core {

// Tickets for writes that a caller gave up while the machine could not end them, as when it waited
// for memory or was stopped. The machine's own outcome comes later, and settles them.
class LateOutcomes {
 public:
  [[nodiscard]] uint64_t ticket_of(CallId id) const { return salt_ + id; }
  // The machine's tickets lack the top bit. Another process's ticket gives a call that never was.
  [[nodiscard]] std::optional<CallId> call_of(uint64_t ticket) const {
    return ticket >= kTopBit ? std::optional(ticket - salt_) : std::nullopt;
  }

  // Keeps the outcome as a settle tells it.
  void keep(CallId id, Outcome&& outcome) {
    if (outcome.status == Status::kUnavailable || outcome.status == Status::kClosed) {
      outcome = {Status::kCancelled};
    }
    if (outcomes_.size() >= kMostKept) outcomes_.erase(outcomes_.begin());
    outcomes_.emplace(id, std::move(outcome));
  }

  [[nodiscard]] Outcome outcome_of(CallId id) const {
    const auto found = outcomes_.find(id);
    return found != outcomes_.end() ? found->second : Outcome{Status::kInvalid};
  }

 private:
  static constexpr uint64_t kTopBit = uint64_t{1} << 63;
  static constexpr size_t kMostKept = size_t{1} << 18;

  uint64_t salt_ = kTopBit | random_number() >> 2;
  absl::btree_map<CallId, Outcome> outcomes_;
};

}  // namespace holdfast::core
