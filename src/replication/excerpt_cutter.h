#pragma once

#include <vector>

#include "replication/services.h"
#include "wire/excerpt.h"

namespace holdfast::core {

// Cuts a range's answers down to the excerpts that their reads ask for. Each excerpt is a copy,
// while a whole value is shared by its readers, who also pass it on to each other. So an answer
// stays whole if most of it is wanted, or if the copies on their way have used up their memory.
class ExcerptCutter {
 public:
  explicit ExcerptCutter(const Services& services) : services_(services) {}

  // Answers a get or a wait. `asked` is the request's value, and `whole` has the key's.
  void answer(ReturnPath path, const Value& asked, Outcome whole);
  Time tick();

 private:
  void cut(const Excerpt& excerpt, bool is_own, Outcome& outcome);
  [[nodiscard]] bool has_room_for(uint64_t bytes);
  void forget_delivered();

  const Services& services_;
  std::vector<Value> on_their_way_;  // Large excerpts, until nothing else refers to them.
};

}  // namespace holdfast::core
