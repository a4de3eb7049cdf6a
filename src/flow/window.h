#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

namespace holdfast::core {

// An origin's calls to one range, by number. Only so many are out at once, which keeps a huge batch
// from flooding the links. The range keeps the results of all writes from the lowest one on.
class Window {
 public:
  // Whether the call may be sent now. If not, it is queued.
  bool enter(uint64_t number, size_t bytes) {
    if (!queued_.empty() || !has_room()) {
      queued_.insert(number);
      return false;
    }
    take(number, bytes);
    return true;
  }

  void leave(uint64_t number) {
    if (queued_.erase(number) > 0) return;
    const auto* found = std::ranges::find(out_, number, &Out::number);
    bytes_ -= found->bytes;
    out_.erase(found);
  }

  // The call stays out, but its value is gone.
  void lighten(uint64_t number) {
    auto* found = std::ranges::find(out_, number, &Out::number);
    bytes_ -= std::exchange(found->bytes, 0);
  }

  // Lets queued calls out while there is room.
  template <class Bytes, class Send>
  void refill(const Bytes& bytes_of, const Send& send) {
    while (!queued_.empty() && has_room()) {
      const uint64_t number = queued_.extract(queued_.begin()).value();
      take(number, bytes_of(number));
      send(number);
    }
  }

  // Every call with a lower number is over.
  [[nodiscard]] uint64_t lowest() const { return out_.front().number; }
  [[nodiscard]] bool empty() const { return out_.empty() && queued_.empty(); }

 private:
  static constexpr size_t kCalls = 256;
  static constexpr size_t kBytes = size_t{32} << 20;

  struct Out {
    uint64_t number;
    size_t bytes;
  };

  [[nodiscard]] bool has_room() const { return out_.size() < kCalls && bytes_ < kBytes; }
  void take(uint64_t number, size_t bytes) {
    out_.push_back({number, bytes});
    bytes_ += bytes;
  }

  absl::InlinedVector<Out, 2> out_;  // By rising number.
  size_t bytes_ = 0;
  absl::btree_set<uint64_t> queued_;
};

}  // namespace holdfast::core
