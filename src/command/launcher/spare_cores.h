#pragma once

#include "client/config/spare_cores.h"

namespace holdfast::tools {

// A launcher polls, so it too belongs on the cores of HOLDFAST_CORES. This moves the calling thread
// there, and returns the cores for its ranks: those that it had, less the spare ones unless that
// leaves none. Nothing if the variable is not set. Throws std::invalid_argument.
inline core::Cores move_to_spare_cores() {
  const core::Cores spare = core::spare_cores(core::process_environment);
  if (spare.empty()) return {};
  const core::Cores own = core::Cores::of_this_thread();
  spare.move_this_thread();
  const core::Cores rest = own.without(spare);
  return rest.empty() ? own : rest;
}

}  // namespace holdfast::tools
