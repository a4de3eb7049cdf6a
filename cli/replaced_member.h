#pragma once

#include <stdexcept>
#include <string>

#include "config/launch_variables.h"
#include "directory/directory.h"
#include "directory/launcher_marks.h"
#include "guest/attach.h"

namespace holdfast::cli {

// For commands that change the job, whose `record` is in `dir`. The gateway fences only a member's
// calls on keys, and only from its successor's first one.
inline void refuse_replaced_member(const std::string& dir,
                                   const std::optional<core::JobRecord>& record) {
  const auto member = core::start_of_member(dir, core::process_environment);
  if (!member || !record) return;
  if (member->launch != record->launch().value) throw core::StoreReplaced(dir);
  if (!record->finished && core::LauncherMarks(dir).has_replaced(member->launch, member->life)) {
    throw std::runtime_error("a restart has replaced this member, so it cannot change the job");
  }
}

}  // namespace holdfast::cli
