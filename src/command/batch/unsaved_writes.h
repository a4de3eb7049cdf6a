#pragma once

#include <filesystem>
#include <vector>

#include "command/batch/stages.h"
#include "snapshot/series_entries.h"

// The evidence that a snapshot lacks no acknowledged write. Where it is missing, writes may be too.
namespace holdfast::tools {

// Only a sealed store takes no more writes, so only its snapshot can have them all.
bool is_sealed(const core::SeriesEntry& snapshot);

// Records what a store of this launch would change by opening. Call it before the ranks start.
void note_before_stores(const RunPlaces& run);
// For when its ranks have ended, so that the script's later stores are not taken for its own.
void note_if_storeless(const RunPlaces& run);
// False only if all that is still the same, or was when its ranks ended.
bool may_have_had_store(const RunPlaces& run);

// The stores that hold a claim on the series, and have left no sealed snapshot there.
std::vector<core::Tenant> unsaved_tenants(const std::filesystem::path& series);

}  // namespace holdfast::tools
