#pragma once

#include <stdexcept>
#include <string>

#include "config/launch_variables.h"
#include "tools/launcher/job_view.h"

namespace holdfast::cli {

// For commands that change the job. The gateway fences only a member's calls on keys.
inline void refuse_replaced_member(const std::string& dir) {
  const auto member = core::start_of_member(dir, core::process_environment);
  if (!member) return;
  const core::ViewPtr view = tools::view_of_job(
      core::attach(core::GuestConfig{.dir = dir, .launch = member->launch}).get());
  if (!view) {
    throw std::runtime_error("the job did not say whether this member is still its own; try again");
  }
  if (view->has_replaced(member->life)) {
    throw std::runtime_error("a restart has replaced this member, so it cannot change the job");
  }
}

}  // namespace holdfast::cli
