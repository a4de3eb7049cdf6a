#include "base/secret_hash.h"

#include <sodium.h>

#include <tuple>

namespace holdfast::core {

SecretHash secret_hash_of(std::initializer_list<std::string_view> parts) {
  static const auto key = [] {
    std::ignore = sodium_init();  // Picks the fastest code for this processor.
    std::array<uint8_t, crypto_onetimeauth_KEYBYTES> drawn{};
    crypto_onetimeauth_keygen(drawn.data());
    return drawn;
  }();
  crypto_onetimeauth_state state;
  crypto_onetimeauth_init(&state, key.data());
  for (const std::string_view part : parts) {
    const uint64_t size = part.size();
    crypto_onetimeauth_update(&state, reinterpret_cast<const uint8_t*>(&size), sizeof size);
    crypto_onetimeauth_update(&state, reinterpret_cast<const uint8_t*>(part.data()), size);
  }
  SecretHash hash;
  crypto_onetimeauth_final(&state, hash.data());
  return hash;
}

}  // namespace holdfast::core
