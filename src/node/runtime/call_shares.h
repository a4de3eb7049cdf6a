#pragma once

#include <absl/container/flat_hash_map.h>

namespace holdfast::core {

// How many calls a rank has under way for each of its guests. A null guest stands for the rank.
//
// A guest that comes back from a partition brings hundreds of calls to its new gateway. Those of a
// process with a small share need not queue behind them.
class CallShares {
 public:
  void add(const void* guest) {
    ++(guest == nullptr ? own_ : guests_[guest]);
    ++total_;
  }
  void remove(const void* guest) {
    const auto found = guests_.find(guest);
    if (guest != nullptr && found == guests_.end()) return;  // Its add() had no memory.
    --total_;
    if (guest == nullptr) {
      --own_;
    } else if (--found->second == 0) {
      guests_.erase(found);
    }
  }

  [[nodiscard]] bool has_guests() const { return !guests_.empty(); }
  // At most a quarter of the mean, among the processes that have calls.
  [[nodiscard]] bool is_small(const void* guest) const {
    const auto found = guests_.find(guest);
    const size_t of_guest = found == guests_.end() ? 0 : found->second;
    const size_t calls = guest == nullptr ? own_ : of_guest;
    return calls > 0 && 4 * calls * (guests_.size() + (own_ > 0 ? 1 : 0)) <= total_;
  }

 private:
  absl::flat_hash_map<const void*, size_t> guests_;
  size_t own_ = 0;
  size_t total_ = 0;
};

}  // namespace holdfast::core
