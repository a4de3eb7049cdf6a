#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

namespace holdfast::core {

// XXH3-64, with AVX2 where the processor has it.
uint64_t hash_of(std::string_view bytes);

// The checksum of values and frames. It is 0 for no bytes, so an empty value needs no memory.
inline uint32_t checksum_of(std::string_view bytes) {
  return bytes.empty() ? 0 : static_cast<uint32_t>(hash_of(bytes));
}

// Large values are moved and hashed in steps of this size, so that hashing finds them in cache.
inline constexpr size_t kCacheStepBytes = size_t{256} << 10;

// hash_of, for bytes that arrive in pieces.
class RunningHash {
 public:
  RunningHash();
  RunningHash(RunningHash&&) noexcept;
  RunningHash& operator=(RunningHash&&) noexcept;
  ~RunningHash();
  void reset();
  void add(std::string_view bytes);
  [[nodiscard]] uint64_t result() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::core
