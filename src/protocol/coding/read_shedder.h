#pragma once

#include "protocol/coding/pace.h"
#include "wire/block_handle.h"

namespace holdfast::core {

// Has a keeper that is far slower than its peers decline a part of the reads, for which parity rows
// can stand in. Readers that pass it over do not wait for it, so nothing else would bound its
// queue, and its own node's calls would starve. See journal/bugs/1953-weakest-machine-starves.md.
class ReadShedder {
 public:
  void on_served(uint64_t bytes, Time now) { served_.add(bytes, now); }
  void on_passed_over(uint64_t bytes, Time now) { passed_over_.add(bytes, now); }
  // All pulls of one fragment by one reader get the same answer, unless the share changes
  // meanwhile.
  [[nodiscard]] bool declines(Member reader, BlockId fragment, uint64_t bytes, Time now) const;

 private:
  RecentBytes served_;
  RecentBytes passed_over_;
};

}  // namespace holdfast::core
