#pragma once

#include "base/types.h"

namespace holdfast::core {

// A limit on the memory of one or more processes.
struct MemoryLimit {
  // The same for all ranks of a machine that are under this limit. 0 if it is one process's own.
  uint64_t scope = 0;
  uint64_t bytes = 0;
  HOLDFAST_FIELDS(scope, bytes)
};

// What a rank's limits left it at the launch, once each was divided among the ranks under it.
struct MemoryShare {
  uint64_t bytes = 0;
  uint64_t least_limit = 0;
  uint32_t ranks_on_machine = 0;
  bool operator==(const MemoryShare&) const = default;
  HOLDFAST_FIELDS(bytes, least_limit, ranks_on_machine)
};

}  // namespace holdfast::core
