#pragma once

#include <array>
#include <optional>
#include <queue>
#include <vector>

#include "flow/patience.h"
#include "kademlia/router.h"
#include "membership/context.h"

namespace holdfast::core {

// Decides when an origin sends a late small call a second time, and where to. A hedge goes round a
// late hop, and it tells a follower that its leader may be late.
class Hedges {
 public:
  // Where an attempt has gone.
  struct Way {
    Rank target;
    Rank first_hop;
  };

  Hedges(const Context& context, const Router& router) : context_(context), router_(router) {}

  // The call is late if it is still there at the time that this returns.
  Time watch(uint64_t number, uint32_t earlier_hedges, bool is_heavy);
  Time watch_for(uint64_t number, Duration span);
  Time watch_taken(uint64_t number, uint32_t hedges);  // The same once a follower has its hedge.
  [[nodiscard]] std::optional<std::pair<Time, uint64_t>> first() const {
    return watched_.empty() ? std::nullopt : std::optional(watched_.top());
  }
  void forget_first() { watched_.pop(); }

  void earn();                                     // By any answer.
  void on_answer(Duration took, bool was_hedged);  // Of a small call.
  // Where many calls are late, hedges would only add to the load that delays them.
  [[nodiscard]] bool take(size_t bytes);
  // Whether few have been, so that a late call says nothing of the others.
  [[nodiscard]] bool are_rare() const {
    return credit_ >= kMostCredit / 2 &&
           context_.congestion.standing_queue(context_.now) == Duration{};
  }

  // To another holder than the `last` attempt, by a way that shares no node with that one's.
  [[nodiscard]] Way way_after(Way last, RangeId range, bool is_first) const;

 private:
  // Where nothing is answered, the fault is likely this rank's own.
  static constexpr uint32_t kMostWithoutAnswer = 8;
  static constexpr int kPatiencesOfHelp = 5;
  static constexpr uint32_t kCreditPerAnswer = 3;
  static constexpr uint32_t kCreditPerHedge = 10;
  static constexpr uint32_t kMostCredit = 20 * kCreditPerHedge;

  [[nodiscard]] Duration patience() const;

  using Watch = std::pair<Time, uint64_t>;

  const Context& context_;
  const Router& router_;
  Patience patience_{milliseconds(12)};
  std::array<Duration, 5> last_answers_{};
  size_t answers_ = 0;
  uint32_t credit_ = kMostCredit;
  uint32_t since_answer_ = 0;
  std::priority_queue<Watch, std::vector<Watch>, std::greater<>> watched_;  // Some have ended.
};

// A hedge's next hop: to the target's seat in this group, to that seat in the target's group, and
// to the target on that node. Walks keep these links open, and the ways to two seats share no node.
Rank hop_by_seat(const Context& context, const Router& router, Rank target);

}  // namespace holdfast::core
