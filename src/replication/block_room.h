#pragma once

#include <map>
#include <memory>

#include "membership/context.h"

namespace holdfast::core {

// Bounds the memory of a range's blocks, from before their first byte is pulled until their writes
// have committed or been given up. Every holder keeps the same blocks, so this bounds them all.
//
// Only the primary makes a block wait. Followers that did so too could each be full of blocks that
// wait for another.
//
// The largest block is not counted, so any size fits, and a huge one that arrives slowly leaves the
// whole limit to the others. One node's blocks may take half of the limit, and so may those of all
// the nodes whose last block was slow. In a large job, only a few nodes write at once. Of the
// blocks that fit, the oldest goes first. See journal/room-for-blocks.md.
class BlockRoom {
 public:
  struct Place {
    NodeId node;  // The origin's.
    uint64_t bytes = 0;
    Time began;
    bool is_granted = false;
  };
  // The place, or the wait for it, ends with the last copy of its ticket.
  using Ticket = std::shared_ptr<const Place>;

  explicit BlockRoom(const Context& context) : context_(context) {}

  // All attempts at one write get the same ticket. Its origin must be a rank of the job.
  Ticket ask(const Request& request, uint64_t bytes, uint64_t limit);
  // Gives the room that has come free to those that wait. Returns whether any got some.
  bool review(uint64_t limit);
  [[nodiscard]] bool is_idle() const { return granted_.empty() && waiting_.empty(); }

 private:
  struct Entry {
    std::weak_ptr<Place> place;
    NodeId node;
    Time granted_at;
  };
  using Entries = std::map<WriteId, Entry>;

  [[nodiscard]] bool fits(const Place& place, uint64_t limit) const;
  bool forget_ended();

  const Context& context_;
  Entries granted_;
  Entries waiting_;
  uint64_t reviewed_limit_ = 0;
  std::map<NodeId, Time> slow_until_;
};

}  // namespace holdfast::core
