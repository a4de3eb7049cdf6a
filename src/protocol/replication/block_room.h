#pragma once

#include <map>
#include <memory>
#include <set>

#include "protocol/membership/context.h"

namespace holdfast::core {

// Bounds the memory of a range's blocks, from before their first byte is pulled until their writes
// have committed or been given up. Every holder keeps the same blocks, so this bounds them all.
//
// Only the primary makes a block wait. Followers that did so too could each be full of blocks that
// wait for another.
//
// The largest block is not counted, so any size fits, and a huge one that arrives slowly leaves the
// whole limit to the others. Beside a block of a node that lags, one other of any size fits too.
// One node's blocks may take half of the limit, and so may those of all the nodes whose last block
// was slow. In a large job, only a few nodes have a turn at once.
//
// A block passes an older one only if it takes nothing that the older one waits for. A rewrite
// counts as the oldest, and needs no turn. A slow block soon loses its turn, and also its bytes if
// a prompt node needs them. See journal/room-for-blocks.md and journal/places-by-age.md.
class BlockRoom {
 public:
  struct Place {
    bool is_granted = false;
    bool is_recalled = false;  // Whoever has the write must cancel it, unless it is ordered.
  };
  // The place, or the wait for it, ends with the last copy of its ticket.
  using Ticket = std::shared_ptr<const Place>;

  explicit BlockRoom(const Context& context) : context_(context) {}

  // All attempts at one write get the same ticket. Its origin must be a rank of the job.
  Ticket ask(const Request& request, uint64_t bytes, uint64_t limit);
  // Gives the room that has come free to those that wait. Returns when to call it again, which is
  // now if a place has changed.
  Time review(uint64_t limit);
  [[nodiscard]] bool is_idle() const { return granted_.empty() && waiting_.empty(); }

 private:
  struct Entry {
    std::weak_ptr<Place> place;
    NodeId node;  // The origin's.
    uint64_t bytes = 0;
    Time began;
    bool is_rewrite = false;
    Time granted_at = kNever;
    uint64_t grants_before = 0;  // Its own grant, or while it waits, its arrival.
  };
  using Entries = std::map<WriteId, Entry>;
  class Load;

  [[nodiscard]] bool is_slow(NodeId node) const;
  [[nodiscard]] bool has_held(const Entry& entry, Duration time) const;
  [[nodiscard]] Load load_beside(const Entry& entry) const;
  [[nodiscard]] bool may_pass(const Entry& entry, const Entry& older, uint64_t limit) const;
  [[nodiscard]] bool may_begin(const Entry& entry, uint64_t limit) const;
  void grant(WriteId id);
  bool forget_ended();
  void find_lagging();
  bool grant_by_age(uint64_t limit);
  bool recall_if_needed(uint64_t limit);

  const Context& context_;
  Entries granted_;
  Entries waiting_;
  uint64_t grants_ = 0;
  uint64_t reviewed_limit_ = 0;
  Time review_at_;
  std::map<NodeId, Time> slow_until_;
  std::set<NodeId> lagging_;  // Their last block was slow, or one that is under way is.
};

}  // namespace holdfast::core
