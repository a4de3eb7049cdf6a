#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "protocol/flow/triage.h"
#include "protocol/membership/context.h"
#include "protocol/storage/board.h"

namespace holdfast::core {

// One rank's part in its node's line for blocks, outgoing or incoming. The line decides when a
// block may begin to move. Without it a node's blocks would share its link and processors, and all
// be late.
//
// - The oldest block goes first.
// - A node may have as many bytes left to move as it has moved in about the last 0.4 s. That is its
//   allowance.
// - Blocks that have waited and may be late earn four times as much. Where delays set a block's
//   time, and not its link, the allowance would otherwise shrink to one block.
// - One block of any size fits, and leaves a third of the allowance for others.
// - A block that has stopped moving does not count.
// - A block that takes longer than a call holds up only blocks for the same destination.
//
// Each rank posts its part on its board and reads those of the others, so no rank is in charge. A
// rank that is dead, suspended or silent does not count. See journal/uploads.md.
class NodeLine {
 public:
  using Id = uint64_t;
  struct Block {
    Time since;  // When its caller first asked for it.
    uint64_t bytes = 0;
    uint64_t destination = 0;  // As destination_of gives it.
    bool may_be_late = false;  // Its caller will wait for it, or come back.
  };

  // Several may share a line. Each must outlive its blocks' places.
  class User {
   public:
    virtual ~User() = default;
    virtual void take_turn(Id id) = 0;                          // It calls either begin or leave.
    [[nodiscard]] virtual double share_moved(Id id) const = 0;  // Of a block that has begun.
  };

  NodeLine(const Context& context, Board::Line which) : context_(context), which_(which) {}

  // Blocks with the same destination are slow together: it names the range's crew, or its primary's
  // node if all ranges have one crew.
  [[nodiscard]] uint64_t destination_of(RangeId range) const;

  [[nodiscard]] Id draw_id() { return ++last_id_; }  // Never 0.
  void join(Id id, User& user, Block block);
  [[nodiscard]] bool is_waiting(Id id) const { return waiting_.contains(id); }
  // Whether a block waits for its node, and not only for a slow destination.
  [[nodiscard]] bool is_backed_up() const { return is_backed_up_ && !waiting_.empty(); }
  bool give_turn();  // To the next block, if it may begin now.
  // Whether the block whose turn it is would probably be late, so that a first try had better not
  // begin.
  [[nodiscard]] bool is_too_late(Id id, Time deadline);
  void on_late() { triage_.on_late(context_.now); }  // A block has run out of time.
  [[nodiscard]] bool is_overloaded() const { return triage_.is_overloaded(context_.now); }
  void begin(Id id);
  // These two do nothing for a block that is not in the line.
  void finish(Id id);
  void leave(Id id);
  // Asks how far the blocks under way have got, unless it has just done so.
  void measure();

  // Posts what has changed, and wakes the ranks whose turn has come by that.
  Time tick();

 private:
  struct Waiting {
    Block block;
    Time joined;
    User* user = nullptr;
  };
  struct Moving {
    uint64_t bytes = 0;
    uint64_t left = 0;
    uint64_t destination = 0;
    Time began;
    Time moved_at;
    const User* user = nullptr;
    uint32_t weight = 1;  // Of its bytes in the allowance.
  };
  struct Part : Board::LinePart {
    Rank rank;
  };
  // The whole line, as the boards show it now.
  struct Node {
    absl::InlinedVector<Part, 8> parts;  // This rank's is the last.
    uint64_t allowance = 0;
    uint64_t moved_at = 0;
    size_t own_blocks = 0;  // Those of this rank that count.

    [[nodiscard]] bool is_slow(uint64_t destination) const;
    [[nodiscard]] uint64_t charge(uint64_t bytes) const;
    [[nodiscard]] uint64_t load_before(const Part& waiting) const;
    [[nodiscard]] bool has_room_for(const Part& waiting) const;
  };
  struct Told {
    uint64_t since = 0;
    Time at;
  };

  [[nodiscard]] uint64_t stamp(Time time) const;
  [[nodiscard]] Duration memory() const;
  [[nodiscard]] double faded(double bytes, Duration age) const;
  [[nodiscard]] Part as_oldest(Part own, const Block& block) const;
  [[nodiscard]] Node read();
  [[nodiscard]] bool has_own_room(const Node& node, const Part& waiting) const;
  void add_own_part(Node& node);
  [[nodiscard]] bool may_set_apart(const Node& node, uint64_t destination) const;
  void note_left(Moving& block, uint64_t left);
  void wake_mates(const Node& node);

  const Context& context_;
  Board::Line which_;
  Id last_id_ = 0;
  std::map<Id, Waiting> waiting_;
  absl::btree_set<std::pair<Time, Id>> by_age_;  // The same.
  std::map<Id, Moving> moving_;
  double moved_bytes_ = 0;  // A fading sum, as it was at moved_at_.
  Time moved_at_;
  Time measured_at_;
  Triage triage_;
  bool is_backed_up_ = false;
  bool has_changed_ = false;  // Since the last tick.
  Time due_ = kNever;
  std::map<Rank, Told> told_;
};

}  // namespace holdfast::core
