#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "protocol/membership/context.h"
#include "protocol/transfer/block_sender.h"

namespace holdfast::core {

// Sends answers back along the path that their requests took. A large value goes directly if the
// reader has credit for it, and otherwise the answer has a handle to pull by. Hops carry it only if
// the reader asks for that.
class Replier {
 public:
  Replier(const Context& context, BlockSender& blocks) : context_(context), blocks_(blocks) {}

  // A writer's view may be newer than this rank's. Later answers say so, for those who read it.
  void note_epoch(Epoch epoch) { writers_epoch_ = std::max(writers_epoch_, epoch); }
  [[nodiscard]] Epoch epoch() const { return std::max(context_.view->epoch(), writers_epoch_); }
  void answer(ReturnPath path, Outcome outcome);
  void send_back(ReturnPath path) { pass_back({std::move(path), Verdict::kMoved}); }
  void pass_back(Reply&& reply);
  // Offers the value to the rank that the reply goes to next.
  void offer_back(Reply& reply, const Value& value);
  // Tells those whose large answers may have been lost to ask again. They cannot see a failed dial
  // or a connection that only this end still had, and would wait for their backstop.
  void on_link_lost(Member peer);

  // Replies to this rank's own requests, for the peer to pick up.
  std::vector<Reply> own;

 private:
  // A large answer that its caller may still be waiting for.
  struct Sent {
    Time awaited_until;
    ReturnPath path;
  };

  void send_directly(ReturnPath path, Outcome outcome);

  const Context& context_;
  BlockSender& blocks_;
  Epoch writers_epoch_;
  std::deque<Sent> sent_;  // Oldest first.
};

}  // namespace holdfast::core
