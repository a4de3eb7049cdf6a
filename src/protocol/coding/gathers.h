#pragma once

#include "protocol/coding/gather.h"
#include "protocol/pacing/node_line.h"

namespace holdfast::core {

// Runs a rank's gathers. All who want one stripe share its gather. What a gather has is kept for a
// while in spare room: for a late call that is repeated, or for the next readers of a hot block.
//
// A gather waits for its turn in the node's line, unless it is a reader's, which has had that.
class Gathers : private NodeLine::User {
 public:
  Gathers(CodingParts& parts, const Keeper& keeper, NodeLine& line)
      : parts_(parts), keeper_(keeper), line_(line) {}

  // It is stopped when all results are dropped, which must not outlive this object.
  [[nodiscard]] std::shared_ptr<const Gather> begin(const Head& head, Gather::Purpose purpose,
                                                    Time deadline, bool is_hot = false);
  // Whether the block is here, or on its way.
  [[nodiscard]] bool has(StripeName name) const;
  // Whether another block could be kept without pushing one out.
  [[nodiscard]] bool has_room_for(uint64_t bytes) const {
    return charge_.bytes() + bytes <= charge_.limit();
  }
  void forget(StripeName name);  // No call will want it again.

  void on_denied(Member from, FragmentName name);
  Time tick();

 private:
  struct Entry {
    std::shared_ptr<Gather> gather;
    Time began;
    Time used;
    bool is_hot = false;
    bool is_for_others = false;
    NodeLine::Id place = 0;        // While it has one.
    Time first_deadline = kNever;  // Of the call that has made it, until another wants it too.
  };
  using Entries = std::map<StripeName, Entry>;

  [[nodiscard]] bool is_worth_keeping(Entry& entry) const;
  void trim();
  [[nodiscard]] uint64_t destination_of(const Head& head) const;
  void leave_line(Entry& entry);
  void take_turn(NodeLine::Id id) override;
  [[nodiscard]] double share_moved(NodeLine::Id id) const override;

  CodingParts& parts_;
  const Keeper& keeper_;
  NodeLine& line_;
  DoubtedKeepers doubted_;
  Entries wanted_;  // Those that have had their turns.
  Entries waiting_;
  std::map<NodeLine::Id, StripeName> places_;
  Entries kept_;
  // For those, at the last trim. However full the store is, one may be kept.
  MemoryAccount::Charge charge_{parts_.context.memory, MemoryAccount::Use::kCached};
  Time trim_at_;
};

}  // namespace holdfast::core
