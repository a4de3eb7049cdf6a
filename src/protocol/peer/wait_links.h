#pragma once

#include <absl/container/btree_map.h>

#include "protocol/membership/context.h"

namespace holdfast::core {

// Sends a few bytes each second on the links by which long-held waits left this rank. A cut breaks
// only a connection that has something to deliver, and until it does the waits would miss their
// answers.
class WaitLinks {
 public:
  explicit WaitLinks(const Context& context) : context_(context) {}

  void on_sent(Rank to, const Request& request) {
    if (request.hold <= 1) return;
    Time& until = until_[to];
    until = std::max(until, context_.now + request.hold_time());
    due_at_ = std::min(due_at_, context_.now + kWaitHold);
  }
  void on_link_lost(Rank peer) { until_.erase(peer); }

  Time tick() {
    if (context_.now < due_at_) return due_at_;
    absl::erase_if(until_, [&](const auto& link) { return context_.now >= link.second; });
    for (const auto& [rank, until] : until_) {
      // No call has the number 0, so it is ignored.
      context_.send(rank, Reply{{context_.view->member(rank), 0}, Verdict::kHeld});
    }
    return due_at_ = until_.empty() ? kNever : context_.now + kWaitHold;
  }

 private:
  const Context& context_;
  absl::btree_map<Rank, Time> until_;
  Time due_at_ = kNever;
};

}  // namespace holdfast::core
