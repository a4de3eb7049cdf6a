#pragma once

#include <cstddef>
#include <cstdint>

namespace holdfast::core {

// A leaf's records, end to end. A small arena is on the heap. A larger one owns kMaxBytes of
// addresses, of which only the pages in use take memory, so it grows without moving or slack.
class Arena {
 public:
  static constexpr int kOffsetBits = 18;
  static constexpr size_t kMaxBytes = size_t{1} << kOffsetBits;

  Arena() = default;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  void reserve(size_t size);
  void resize(size_t size);  // At most kMaxBytes. It may move the bytes.

  [[nodiscard]] char* data() const { return data_; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t memory_bytes() const { return capacity_; }

 private:
  [[nodiscard]] bool paged() const;
  void set_capacity(size_t size);
  void free();

  char* data_ = nullptr;
  uint32_t size_ = 0;
  uint32_t capacity_ = 0;
};

}  // namespace holdfast::core
