#pragma once

#include "protocol/flow/timing.h"

namespace holdfast::core {

// Decides by a primary's load and its last rounds whether the next may pass from follower to
// follower, as a chain. That takes one message for each holder instead of two for each follower.
// But it takes longer, and does not show which follower is slow. journal/chain.md has what each
// rule gains.
class ChainPolicy {
 public:
  // Slower chains take turns with direct rounds, which show where the delay is.
  static constexpr Duration kPrompt = kMostQueueDelay;

  explicit ChainPolicy(size_t followers) : crossings_(static_cast<int64_t>(followers) + 1) {}

  [[nodiscard]] bool suits_path(Duration least_round_trip) const;
  [[nodiscard]] bool allows(Time now, Duration least_round_trip) const;
  // What to add to the wait for a chain, as for a direct round Congestion::slack() is.
  [[nodiscard]] Duration slack() const { return 2 * std::max(expected_ - kPrompt / 2, Duration{}); }
  // For how long after another primary's chain has passed, a round waits to go with the next.
  [[nodiscard]] Duration patience() const;

  void on_calls(uint64_t count, Time now);
  void on_direct_answer(Duration round_trip, bool is_first, Time now);
  // Returns the round trip of the slowest follower, if one alone caused what was slower than usual.
  Duration on_chain_returned(Duration took);
  // Two followers may be cut off from each other, which direct rounds never show. So each failure
  // in a row doubles the time until the next try.
  void on_chain_failed(Time now);
  void forgive_lone_failure(Time now);

 private:
  // What a chain takes beyond a direct round, if every link has this round trip.
  [[nodiscard]] Duration extra(Duration round_trip) const {
    return round_trip * (crossings_ - 2) / 2;
  }

  int64_t crossings_;  // Of the network, by a chain.
  Duration expected_{};
  Duration quickest_{};  // Of the last direct round's answers.
  Time asked_each_at_ = Time::min();
  uint32_t failures_ = 0;
  Time resumes_at_ = kNever;  // The first round is direct.
  uint64_t calls_ = 0;
  Time count_ends_ = Time::min();
  Time busy_until_ = Time::min();
};

}  // namespace holdfast::core
