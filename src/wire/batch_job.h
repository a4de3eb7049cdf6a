#pragma once

#include <string>

#include "base/types.h"

namespace holdfast::core {

// The batch job that started a process, as far as the process knows.
struct BatchJob {
  std::string id;    // Empty outside a batch system.
  uint32_t run = 0;  // From 1, and one more with each requeue. 0 if it is not known.

  // Whether a rank of `other` may be part of this job. One that was started by hand may.
  [[nodiscard]] bool admits(const BatchJob& other) const {
    return other.id.empty() || (id == other.id && !supersedes(other) && !other.supersedes(*this));
  }
  // A later run proves that the earlier one is over, whether or not its ranks still answer.
  [[nodiscard]] bool supersedes(const BatchJob& other) const {
    return id == other.id && other.run != 0 && run > other.run;
  }
  // What to tell a rank of `other`, which is not admitted.
  [[nodiscard]] std::string refusal_of(const BatchJob& other) const;

  bool operator==(const BatchJob&) const = default;
  HOLDFAST_FIELDS(id, run)
};

// The value of HOLDFAST_JOB with which a process ignores its batch system.
inline constexpr const char* kNoBatchJob = "none";

}  // namespace holdfast::core
