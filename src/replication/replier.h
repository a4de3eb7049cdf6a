#pragma once

#include <deque>
#include <vector>

#include "transfer/block_sender.h"

namespace holdfast::core {

// Sends answers back along the path that their requests took. Large values go directly, and one
// that many ranks want at once goes down a tree of those ranks, so that no one port carries it all.
class Replier {
 public:
  Replier(const Context& context, BlockSender& blocks) : context_(context), blocks_(blocks) {}

  void answer(ReturnPath path, Outcome outcome);
  void pass_back(Reply&& reply);
  // Gets a large answer to all of `paths`, sending it only a few times from here.
  void spread(std::vector<ReturnPath> paths, const Outcome& outcome);
  // Tells those whose large answers may have been lost to ask again. They cannot see a failed dial
  // or a connection that only this end still had, and would wait until their deadline.
  void on_link_lost(Member peer);
  Time tick();

  // Replies to this rank's own requests, for the peer to pick up.
  std::vector<Reply> own;

 private:
  // A large value that was sent a moment ago.
  struct Transfer {
    const char* bytes;
    Version version;
    Time busy_until;  // An estimate.
    Outcome outcome;  // Kept only while anyone waits.
    std::vector<ReturnPath> waiting;
  };

  // A large answer that its caller may still be waiting for.
  struct Sent {
    Time awaited_until;
    Member through;  // The caller, or the rank that passes it on.
    ReturnPath path;
  };

  void remember(Member through, const Reply& reply);

  const Context& context_;
  BlockSender& blocks_;
  std::deque<Sent> sent_;  // Oldest first.
  std::vector<Transfer> transfers_;
};

}  // namespace holdfast::core
