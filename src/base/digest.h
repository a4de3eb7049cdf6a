#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/value.h"

// A large value's digest is its checksum below 31 bits that its maker draws, or that a secret
// decides. It goes wherever the value does. Values can be made to share any plain hash, but not
// those bits.
namespace holdfast::core {

uint64_t draw_digest(uint32_t checksum);
// Each cut of one excerpt from one value gets the same, so that a repeated read goes on.
uint64_t digest_of_excerpt(uint64_t whole, std::string_view excerpt, uint32_t checksum);

// Gives a block the digest that its bytes have in all processes of the job. So a put that any of
// them repeats finds the pieces and fragments that ranks have kept of its earlier tries. A block
// that has been offered or stored keeps the digest by which it is known.
void name_by_bytes(Value& value, const std::array<uint8_t, 32>& job_secret);

}  // namespace holdfast::core
