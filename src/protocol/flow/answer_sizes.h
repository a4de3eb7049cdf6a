#pragma once

#include <array>
#include <bit>
#include <string_view>

#include "wire/excerpt.h"

namespace holdfast::core {

// The same for like keys: those that differ only in their digits, as "block/7" and "block/8" do.
inline size_t hash_without_digits(std::string_view key) {
  size_t hash = 0;
  for (const char byte : key) {
    if (byte < '0' || byte > '9') hash = hash * 31 + static_cast<uint8_t>(byte);
  }
  return hash;
}

// Guesses the size of a get's answer from the last for a like key. Excerpts of about one size are a
// kind of their own. A wrong guess costs only time.
class AnswerSizes {
 public:
  // The first key of a kind goes as a small one. Until it is answered, others count as blocks.
  size_t guess(const Call& read) {
    uint32_t& size = sizes_[kind_of(read)];
    if (size > 0) return size - 1;
    size = kUnknownBytes + 1;
    return 0;
  }
  void note(const Call& read, size_t bytes) { note(kind_of(read), bytes); }

  using Kind = uint8_t;
  template <class CallOrRequest>
  static Kind kind_of(const CallOrRequest& read) {
    size_t kind = hash_without_digits(read.key);
    if (const auto excerpt = Excerpt::asked_by(read.value)) {
      kind += 1 + std::bit_width(excerpt->most_bytes());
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
