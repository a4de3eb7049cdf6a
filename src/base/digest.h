#pragma once

#include <cstdint>
#include <string_view>

// A large value's digest is its checksum below 31 bits that its maker draws, and goes wherever the
// value does. Values can be made to share any plain hash, but their bytes have no say in those
// bits.
namespace holdfast::core {

uint64_t draw_digest(uint32_t checksum);
// Each cut of one excerpt from one value gets the same, so that a repeated read goes on.
uint64_t digest_of_excerpt(uint64_t whole, std::string_view excerpt, uint32_t checksum);

}  // namespace holdfast::core
