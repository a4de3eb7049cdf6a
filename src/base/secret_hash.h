#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace holdfast::core {

// Stands for bytes that this process cannot keep, and must know again. Values can be made to share
// a hash_of, but any two of 64 MiB share this with a chance of 2^-81.
//
// It is Poly1305, under a key that the process draws. It would give that key away, so it is never
// sent, stored or shown.
using SecretHash = std::array<uint8_t, 16>;

SecretHash secret_hash_of(std::initializer_list<std::string_view> parts);

}  // namespace holdfast::core
