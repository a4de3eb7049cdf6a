#pragma once

#include <string>

#include "client/policy/unsaved_stores.h"
#include "command/batch/stages.h"

// The evidence that a snapshot lacks no acknowledged write. Where it is missing, writes may be too.
namespace holdfast::tools {

// Records what a store of this launch would change by opening. Call it before the ranks start.
void note_before_stores(const RunPlaces& run);
// For when its ranks have ended, so that the script's later stores are not taken for its own.
void note_if_storeless(const RunPlaces& run);
// False only if all that is still the same, or was when its ranks ended, or if its only store was
// unwritten.
bool may_have_had_store(const RunPlaces& run);

// For a store that was sealed before it could take a write. `notes` is as in RunPlaces.
void note_unwritten(const std::string& notes, const core::SavePlan& plan);

}  // namespace holdfast::tools
