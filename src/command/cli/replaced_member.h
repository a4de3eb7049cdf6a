#pragma once

#include <stdexcept>
#include <string>

#include "client/config/launch_variables.h"
#include "command/launcher/job_view.h"
#include "node/directory/directory.h"
#include "node/directory/launcher_marks.h"
#include "node/guest/attach.h"

namespace holdfast::cli {

// For commands that change the job, whose `record` is in `dir`. The gateway fences only a member's
// calls on keys, and only from its successor's first one. The launcher's mark is there sooner, but
// may be lost.
inline void refuse_replaced_member(const std::string& dir,
                                   const std::optional<core::JobRecord>& record) {
  const auto member = core::start_of_member(dir, core::process_environment);
  if (!member || !record) return;
  if (member->launch != record->launch().value) throw core::StoreReplaced(dir);
  if (record->finished) return;
  const auto does_job_say_so = [&] {
    const core::ViewPtr view = tools::view_of_job(
        core::attach(core::GuestConfig{.dir = dir, .launch = member->launch}).get());
    if (!view) {
      throw std::runtime_error(
          "the job did not say whether this member is still its own; try again");
    }
    return view->has_replaced(member->life);
  };
  if (core::LauncherMarks(dir).has_replaced(member->launch, member->life) || does_job_say_so()) {
    throw std::runtime_error("a restart has replaced this member, so it cannot change the job");
  }
}

}  // namespace holdfast::cli
