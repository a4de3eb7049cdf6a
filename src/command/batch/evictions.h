#pragma once

#include "command/batch/dispatch.h"
#include "node/directory/launcher_marks.h"
#include "node/runtime/endpoint.h"

// A lost node may return before its spare's ranks have joined, and its tasks may never hear that
// they are to kill the old ones. So the spare's ranks are told to replace those in the store.
namespace holdfast::tools {

// For the slots that have moved since `before`.
void list_old_ranks(Roster& roster, const std::vector<Slot>& before, const StoreNews& store,
                    const core::LauncherMarks& marks);

// Also evicts them once the store has replaced them, or once they are back and no data needs them.
void review_old_ranks(Roster& roster, const Evidence& evidence, core::Endpoint* store,
                      const core::LauncherMarks& marks);

}  // namespace holdfast::tools
