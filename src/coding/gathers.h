#pragma once

#include <deque>

#include "coding/gather.h"

namespace holdfast::core {

// Runs a rank's gathers. All who want one stripe share its gather. What a gather has is kept for a
// while in spare room: for a late call that is repeated, or for the next readers of a hot block.
class Gathers {
 public:
  Gathers(CodingParts& parts, const Keeper& keeper) : parts_(parts), keeper_(keeper) {}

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
    Time started = kNever;  // Since it was last wanted.
  };
  using Entries = std::map<StripeName, Entry>;

  [[nodiscard]] bool is_worth_keeping(Entry& entry) const;
  void trim();
  void start_waiting();

  CodingParts& parts_;
  const Keeper& keeper_;
  DoubtedKeepers doubted_;
  Entries wanted_;  // Those that have started.
  Entries waiting_;
  std::deque<std::pair<StripeName, Time>> line_;  // The same, with their deadlines.
  Triage triage_;
  Entries kept_;
  // For those, at the last trim. However full the store is, one may be kept.
  MemoryAccount::Charge charge_{parts_.context.memory, MemoryAccount::Use::kCached};
  Time trim_at_;
};

}  // namespace holdfast::core
