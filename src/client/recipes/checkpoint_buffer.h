#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

namespace holdfast::core {

// The library's copy of a part. It grows without copying its bytes again, and in huge pages, as
// the model waits while it is filled.
class PartBuffer {
 public:
  PartBuffer() = default;
  PartBuffer(PartBuffer&& other) noexcept { swap(other); }
  PartBuffer& operator=(PartBuffer&& other) noexcept {
    swap(other);
    return *this;
  }
  ~PartBuffer();

  // Returns room for so many more bytes. Throws if the system has none, and then changes nothing.
  char* extend(uint64_t bytes);
  void append(std::string_view bytes) { bytes.copy(extend(bytes.size()), bytes.size()); }
  void truncate(uint64_t size) { size_ = size; }
  [[nodiscard]] const char* data() const { return data_; }
  [[nodiscard]] char* data() { return data_; }
  [[nodiscard]] uint64_t size() const { return size_; }
  [[nodiscard]] std::string_view bytes() const { return {data_, size_}; }

 private:
  void move_to_spare();
  void swap(PartBuffer& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

  char* data_ = nullptr;
  uint64_t size_ = 0;
  uint64_t capacity_ = 0;
};

}  // namespace holdfast::core
