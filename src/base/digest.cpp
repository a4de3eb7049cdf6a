#include "base/digest.h"

#include <pthread.h>
#include <sodium.h>

#include <array>
#include <atomic>

namespace holdfast::core {
namespace {

// With the top bit set all take as many bytes on the wire, so chance changes no simulated run.
uint64_t digest_from(uint32_t name, uint32_t checksum) {
  return uint64_t{1} << 63 | uint64_t{name} << 32 | checksum;
}

}  // namespace

uint64_t draw_digest(uint32_t checksum) {
  static std::atomic<uint32_t> next = randombytes_random();
  [[maybe_unused]] static const int registered =
      pthread_atfork(nullptr, nullptr, [] { next = randombytes_random(); });
  return digest_from(next.fetch_add(1, std::memory_order_relaxed), checksum);
}

uint64_t digest_of_excerpt(uint64_t whole, std::string_view excerpt, uint32_t checksum) {
  if (whole == 0) return draw_digest(checksum);
  const std::array<uint64_t, 2> key{whole};
  uint64_t name = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&name),
                   reinterpret_cast<const uint8_t*>(excerpt.data()), excerpt.size(),
                   reinterpret_cast<const uint8_t*>(key.data()));
  return digest_from(static_cast<uint32_t>(name), checksum);
}

}  // namespace holdfast::core
