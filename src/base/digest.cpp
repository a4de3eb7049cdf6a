#include "base/digest.h"

#include <pthread.h>
#include <sodium.h>

#include <array>
#include <atomic>
#include <cstring>

namespace holdfast::core {
namespace {

// With the top bit set all take as many bytes on the wire, so chance changes no simulated run.
uint64_t digest_from(uint32_t name, uint32_t checksum) {
  return uint64_t{1} << 63 | uint64_t{name} << 32 | checksum;
}

constexpr size_t kWordsPerStretch = 256;

struct NamingKeys {
  std::array<uint64_t, kWordsPerStretch> of_stretches;
  std::array<uint8_t, crypto_onetimeauth_KEYBYTES> of_sums;
  std::array<uint8_t, crypto_shorthash_KEYBYTES> of_name;
};

// NH, as in VMAC. Any two stretches have one sum under at most 2^-64 of the keys.
__uint128_t sum_of_stretch(const char* bytes, const NamingKeys& keys) {
  const auto word = [&](size_t index) {
    uint64_t read = 0;
    std::memcpy(&read, bytes + index * sizeof read, sizeof read);
    return read + keys.of_stretches[index];
  };
  __uint128_t sum = 0;
  for (size_t index = 0; index < kWordsPerStretch; index += 2) {
    sum += static_cast<__uint128_t>(word(index)) * word(index + 1);
  }
  return sum;
}

// NH shortens the bytes for Poly1305, which is much slower. SipHash keeps the name from giving
// their keys away.
uint32_t name_of_bytes(std::string_view bytes, const NamingKeys& keys) {
  constexpr size_t kStretchBytes = kWordsPerStretch * sizeof(uint64_t);
  crypto_onetimeauth_state state;
  crypto_onetimeauth_init(&state, keys.of_sums.data());
  for (; bytes.size() >= kStretchBytes; bytes.remove_prefix(kStretchBytes)) {
    const __uint128_t sum = sum_of_stretch(bytes.data(), keys);
    crypto_onetimeauth_update(&state, reinterpret_cast<const uint8_t*>(&sum), sizeof sum);
  }
  crypto_onetimeauth_update(&state, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  std::array<uint8_t, crypto_onetimeauth_BYTES> hash{};
  crypto_onetimeauth_final(&state, hash.data());
  uint64_t name = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&name), hash.data(), hash.size(),
                   keys.of_name.data());
  return static_cast<uint32_t>(name);
}

}  // namespace

void name_by_bytes(Value& value, const std::array<uint8_t, 32>& job_secret) {
  if (value.bytes().size() <= kMostLoggedBytes || value.digest() == 0 || value.was_offered() ||
      value.was_stored())
    return;
  NamingKeys keys{};
  randombytes_buf_deterministic(&keys, sizeof keys, job_secret.data());
  const uint64_t digest = digest_from(name_of_bytes(value.bytes(), keys), value.checksum());
  if (digest != value.digest()) value.set_digest(digest);
}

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
