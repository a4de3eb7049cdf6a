#pragma once

#include <array>
#include <deque>

#include "protocol/flow/triage.h"
#include "wire/call.h"

namespace holdfast::core {

// A guest's calls of one size class that wait to be sent, oldest first. Calls that their caller
// waits for alone take turns with all the others together.
class GuestLine {
 public:
  void push(CallId id, bool is_alone) { lines_[is_alone ? 1 : 0].push_back(id); }
  void push_front(CallId id, bool is_alone) { lines_[is_alone ? 1 : 0].push_front(id); }
  void clear() { *this = {}; }

  [[nodiscard]] size_t size() const { return lines_[0].size() + lines_[1].size(); }
  [[nodiscard]] CallId next() const { return lines_[turn()].front(); }
  // The newest of the calls that wait behind next().
  [[nodiscard]] CallId last() const { return lines_[turn()].back(); }
  void pop() {
    const size_t served = turn();
    lines_[served].pop_front();
    turn_ = 1 - served;
  }

  Triage triage;

 private:
  [[nodiscard]] size_t turn() const { return lines_[turn_].empty() ? 1 - turn_ : turn_; }

  std::array<std::deque<CallId>, 2> lines_;
  size_t turn_ = 0;
};

}  // namespace holdfast::core
