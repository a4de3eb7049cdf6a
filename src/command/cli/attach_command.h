#pragma once

#include "client/config/launch_variables.h"
#include "node/guest/own_job.h"

namespace holdfast::cli {

// Attaches to the job that the user means by `dir`. Throws StartError.
inline std::unique_ptr<core::Endpoint> attach_command(const std::string& dir,
                                                      std::optional<core::Rank> through = {}) {
  return core::attach_to_own_job(
      {.dir = dir, .through = through, .turn = core::turn_in(dir, core::process_environment)});
}

}  // namespace holdfast::cli
