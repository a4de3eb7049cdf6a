#pragma once

#include <gtest/gtest.h>

#include <string>
#include <utility>

#include "base/checksum.h"

namespace holdfast::core {

// Two values of over 240 bytes that differ, and have one hash_of. XXH3 adds each word to one sum,
// and the product of its masked halves to another. Where the low half equals the mask that product
// is 0, so two such words of a lane can swap their high halves.
inline std::pair<std::string, std::string> colliding_values(size_t size) {
  const auto make = [&](const std::string& one, const std::string& other) {
    return std::string(size, 'v')
        .replace(0, 8, "\xb8\xfe\x6c\x39" + one)
        .replace(64, 8, "\x7c\x01\x81\x2c" + other);
  };
  std::pair values{make("left", "RITE"), make("RITE", "left")};
  EXPECT_EQ(hash_of(values.first), hash_of(values.second));
  return values;
}

}  // namespace holdfast::core
