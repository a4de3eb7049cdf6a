#pragma once

#include "wire/call.h"

namespace holdfast::core {

// What became of a write, for the repeat of a recipe that failed after making it.
struct WriteFate {
  Status status = Status::kUnavailable;
  uint64_t ticket = 0;
  int64_t number = 0;  // As in its Outcome.

  [[nodiscard]] bool may_have_happened() const {
    return status == Status::kOk || status == Status::kUnknown;
  }
};

}  // namespace holdfast::core
