#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace holdfast::core::models {

struct SmallLog {
  static constexpr int kMostWrites = 3;

  uint8_t size = 0;
  std::array<uint8_t, kMostWrites> writes{};  // Each has a number of its own, from 1.

  void add(uint8_t write) { writes[size++] = write; }
  void cut(int to) {
    while (size > to) writes[--size] = 0;
  }
  [[nodiscard]] SmallLog first(int count) const {
    SmallLog part = *this;
    part.cut(count);
    return part;
  }
  [[nodiscard]] uint8_t shared_with(const SmallLog& other) const {
    uint8_t count = 0;
    while (count < std::min(size, other.size) && writes[count] == other.writes[count]) ++count;
    return count;
  }
  [[nodiscard]] bool begins_with(const SmallLog& other) const {
    return shared_with(other) == other.size;
  }
};

// What clients have been told.
struct Acknowledged {
  SmallLog log;
  bool is_contradicted = false;  // Two writes were acknowledged in one place.

  void add(const SmallLog& committed) {
    if (committed.begins_with(log)) log = committed;
    is_contradicted |= !log.begins_with(committed);
  }
};

}  // namespace holdfast::core::models
