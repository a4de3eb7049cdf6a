#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/types.h"

namespace holdfast::core {

// Lets an origin repeat calls only as fast as it gets answers, so that ranks which are cut off or
// overloaded do not multiply their own load. The newest call goes first: its caller still waits.
class RetryBudget {
 public:
  explicit RetryBudget(Time now) : counted_until_(now) {}

  void enqueue(uint64_t number) { queued_.insert(number); }
  void withdraw(uint64_t number) { queued_.erase(number); }

  // A retry that rescued its call pays for two more, so a backlog drains in a few round trips.
  void on_answer(bool rescued) {
    credit_ += rescued ? 2 * kPrice : kPrice / kAnswersPerRetry;
    if (queued_.empty()) credit_ = std::min(credit_, kMostSaved);
  }

  // The next call to repeat, if there is one and it can be paid for.
  std::optional<uint64_t> take(Time now) {
    const Duration passed = now - std::exchange(counted_until_, now);
    credit_ = std::min(credit_ + passed, std::max(credit_, kMostSaved));
    if (queued_.empty() || credit_ < kPrice) return std::nullopt;
    credit_ -= kPrice;
    return queued_.extract(std::prev(queued_.end())).value();
  }

  // When take() will next have a call, if no answer comes before.
  [[nodiscard]] Time due_at() const {
    return queued_.empty() ? kNever : counted_until_ + kPrice - credit_;
  }

 private:
  // Credit is counted in time, which also earns it: a rank that hears nothing still sends scouts.
  static constexpr Duration kPrice = std::chrono::milliseconds(100);
  static constexpr int kAnswersPerRetry = 4;
  // Enough for the calls that a silent chassis catches at a rank's peak rate, twice over.
  static constexpr Duration kMostSaved = 48 * kPrice;

  absl::btree_set<uint64_t> queued_;
  Duration credit_ = kMostSaved;
  Time counted_until_;
};

}  // namespace holdfast::core
