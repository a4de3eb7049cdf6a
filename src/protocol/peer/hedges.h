#pragma once

#include <deque>
#include <optional>
#include <queue>
#include <vector>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"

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

  // A call is hedged beside others only if some answer has been prompt since the last hedge, as all
  // may be late for one queue. Otherwise it is deferred.
  [[nodiscard]] bool take(uint64_t number);
  // Whether few are, so that a late call says nothing of the others.
  [[nodiscard]] bool are_rare() const;
  void on_prompt_answer() { since_answer_ = 0; }
  void on_ended(uint64_t number);
  // A first attempt counts for the patience even if a hedge has overtaken it. So ways that are slow
  // get more time, and only those that are silent do not.
  void note_time(Duration took);
  void on_overtaken(uint64_t number, Time sent);
  void on_stray_answer(const ReturnPath& path);
  // The deferred call whose turn it is, after a prompt answer.
  [[nodiscard]] std::optional<uint64_t> take_deferred();

  // To another holder than the `last` attempt, by a way that shares no node with that one's.
  [[nodiscard]] Way way_after(Way last, RangeId range, bool is_first) const;

 private:
  struct Hedged {
    uint64_t number;
    Time since;
  };

  [[nodiscard]] Duration patience() const { return context_.call_patience.limit(); }

  using Watch = std::pair<Time, uint64_t>;

  const Context& context_;
  const Router& router_;
  std::vector<Hedged> out_;
  std::vector<Hedged> overtaken_;
  std::deque<uint64_t> deferred_;
  uint32_t since_answer_ = 0;
  std::priority_queue<Watch, std::vector<Watch>, std::greater<>> watched_;  // Some have ended.
};

// A hedge's next hop: to the target's seat in this group, to that seat in the target's group, and
// to the target on that node. Walks keep these links open, and the ways to two seats share no node.
Rank hop_by_seat(const Context& context, const Router& router, Rank target);

}  // namespace holdfast::core
