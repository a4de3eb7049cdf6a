#pragma once

#include "wire/call.h"

namespace holdfast::core {

// The outcome of a read that was answered, but whose value of `size` bytes did not arrive in time.
inline Outcome late_answer(uint32_t size) {
  return {.status = Status::kUnavailable, .number = size};
}

inline bool was_arriving(const Outcome& outcome) {
  return outcome.status == Status::kUnavailable && outcome.number > 0;
}

}  // namespace holdfast::core
