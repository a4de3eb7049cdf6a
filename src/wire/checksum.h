#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

struct XXH3_state_s;

namespace holdfast::core {

// XXH3-64, with the widest vector instructions that this processor has.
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
  void add(std::string_view bytes);
  [[nodiscard]] uint64_t result() const;

 private:
  struct Free {
    void operator()(XXH3_state_s* state) const;
  };
  std::unique_ptr<XXH3_state_s, Free> state_;
};

}  // namespace holdfast::core
