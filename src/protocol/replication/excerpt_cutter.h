#pragma once

#include <deque>
#include <vector>

#include "protocol/replication/stripes.h"
#include "wire/excerpt.h"

namespace holdfast::core {

// Cuts a range's answers down to the excerpts that their reads ask for. Each excerpt is a copy,
// while a whole value is shared by its readers, who also pass it on to each other. So an answer
// stays whole if most of it is wanted, or if the copies on their way have used up their memory.
class ExcerptCutter {
 public:
  // What a get or a wait wants.
  struct Asked {
    std::string key;
    Value excerpt;  // The request's value.
  };

  ExcerptCutter(const Services& services, Stripes& stripes)
      : services_(services), stripes_(stripes) {}

  // Answers a get or a wait. `whole` has the key's value.
  void answer(ReturnPath path, const Asked& asked, Outcome whole);
  // The same if the key's value is the head of a coded block. Returns false if the block has to be
  // gathered, and `path` then says by whom.
  bool answer_from_keepers(ReturnPath& path, const Asked& asked, const Outcome& coded,
                           Time expires);
  Time tick();

 private:
  struct Copy {
    Asked asked;
    Version version = 0;
    Value part;  // It has no checksum while keepers are still sending it.
  };

  void cut(const Asked& asked, const ReturnPath& path, Outcome& outcome);
  [[nodiscard]] std::optional<Value> find_copy(const Asked& asked, Version version,
                                               const ReturnPath& path) const;
  [[nodiscard]] bool should_cut(uint64_t bytes, uint64_t whole_bytes);
  void note_copy(const Asked& asked, Version version, const Value& part, const ReturnPath& path);
  void answer_if_intact(ReturnPath path, Outcome whole);
  void forget_delivered();

  const Services& services_;
  Stripes& stripes_;
  std::vector<Copy> on_their_way_;  // Large excerpts, until nothing else refers to them.
  MemoryAccount::Charge charge_{services_.context.memory, MemoryAccount::Use::kCached};
  std::deque<std::pair<ReturnPath, Outcome>> unchecked_;  // Large answers to this rank itself.
};

}  // namespace holdfast::core
