#pragma once

#include <array>
#include <string_view>

#include "base/value.h"

namespace holdfast::core {

// Guesses the size of a get's answer from the last for a like key: one that differs only in its
// digits, as "block/7" does from "block/8". A wrong guess costs only time.
class AnswerSizes {
 public:
  // The first key of a kind goes as a small one. Until it is answered, others count as blocks.
  size_t guess(std::string_view key) {
    uint32_t& size = sizes_[kind_of(key)];
    if (size > 0) return size - 1;
    size = kUnknownBytes + 1;
    return 0;
  }
  void note(std::string_view key, size_t bytes) { note(kind_of(key), bytes); }

  using Kind = uint8_t;
  static Kind kind_of(std::string_view key) {
    size_t kind = 0;
    for (const char byte : key) {
      if (byte < '0' || byte > '9') kind = kind * 31 + static_cast<uint8_t>(byte);
    }
    return static_cast<Kind>(kind % kKinds);
  }
  [[nodiscard]] bool knows(Kind kind) const { return sizes_[kind] > 0; }
  [[nodiscard]] size_t last(Kind kind) const { return knows(kind) ? sizes_[kind] - 1 : 0; }
  void note(Kind kind, size_t bytes) { sizes_[kind] = static_cast<uint32_t>(bytes + 1); }

 private:
  static constexpr size_t kKinds = 251;
  static constexpr uint32_t kUnknownBytes = uint32_t{2} << 20;

  std::array<uint32_t, kKinds> sizes_{};  // One more than the size, or 0.
};

}  // namespace holdfast::core
