#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/membership/context.h"

namespace holdfast::core {

// The deputies that have lately answered this rank's calls. They are only hints, as any holder
// passes a small call on to the leader.
class Deputies {
 public:
  explicit Deputies(const Context& context) : context_(context) {}

  // Of the range's present generation. 0 if the view's primary leads, as far as is known.
  [[nodiscard]] uint32_t ballot_in(RangeId range) const {
    const auto found = known_.empty() ? known_.end() : known_.find(range.value);
    return found != known_.end() && is_fresh(range, found->second) ? found->second.ballot : 0;
  }
  // Returns whether that is news of a deputy.
  bool note(RangeId range, uint32_t ballot) {
    if (ballot == 0) {
      if (!known_.empty()) known_.erase(range.value);
      return false;
    }
    const bool is_news = ballot > ballot_in(range);
    if (is_news) {
      absl::erase_if(known_,
                     [&](const auto& each) { return !is_fresh({each.first}, each.second); });
    }
    known_[range.value] = {context_.view->range(range).generation,
                           std::max(ballot, ballot_in(range)), context_.now + kHintLife};
    return is_news;
  }

 private:
  // A stale hint costs one more hop, and a missing one two more messages to a slow primary.
  static constexpr Duration kHintLife = seconds(3);

  struct Hint {
    Generation generation;
    uint32_t ballot = 0;
    Time until;
  };

  [[nodiscard]] bool is_fresh(RangeId range, const Hint& hint) const {
    return context_.now < hint.until && context_.view->range(range).generation == hint.generation;
  }

  const Context& context_;
  absl::flat_hash_map<uint32_t, Hint> known_;
};

}  // namespace holdfast::core
