#pragma once

#include <algorithm>
#include <cstddef>

namespace holdfast::core {

// Tells whether messages have lately been arriving several to a read. A rank is then loaded, and
// gains by reading again before it sends: more messages share each packet. Any other rank would
// only answer later.
class Crowding {
 public:
  void on_turn(size_t messages, size_t sockets) {
    const bool is_crowd = messages >= 2 * std::max<size_t>(sockets, 2);
    turns_left_ = is_crowd ? kRememberedTurns : std::max(turns_left_ - 1, 0);
  }
  [[nodiscard]] bool is_crowded() const { return turns_left_ > 0; }

 private:
  static constexpr int kRememberedTurns = 16;

  int turns_left_ = 0;
};

}  // namespace holdfast::core
