#pragma once

#include <string_view>
#include <vector>

#include "storage/table.h"

namespace holdfast::core {

// The keys of the calls that last ran out of time. Under a lasting overload each try has the same
// odds, so without this a caller that repeats a call could lose for half a minute.
class Refusals {
 public:
  void note(std::string_view key) {
    if (marks_.empty()) marks_.resize(kPlaces);
    const uint64_t hash = position_of(key);
    marks_[hash % kPlaces] = mark_of(hash);
  }

  // Whether the key is among them, which it then no longer is.
  bool take(std::string_view key) {
    if (marks_.empty()) return false;
    const uint64_t hash = position_of(key);
    uint16_t& mark = marks_[hash % kPlaces];
    if (mark != mark_of(hash)) return false;
    mark = 0;
    return true;
  }

 private:
  static constexpr size_t kPlaces = 4096;
  static uint16_t mark_of(uint64_t hash) { return static_cast<uint16_t>(hash / kPlaces) | 1U; }

  std::vector<uint16_t> marks_;
};

}  // namespace holdfast::core
