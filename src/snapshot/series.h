#pragma once

#include <filesystem>

#include "snapshot/save.h"
#include "snapshot/series_entries.h"

// Saving into a series, a directory of snapshots named snapshot-NUMBER. A job removes only what it
// saved itself or descends from, as each snapshot's origin file shows.
namespace holdfast::core {

// Saves the next snapshot, and removes the oldest and what dead savers left behind. A store
// that has lost its claim does so in its detached series. Throws SnapshotError, also if a later run
// of the batch job has taken the series over.
SnapshotSummary extend_series(Endpoint& endpoint, const SeriesOptions& series,
                              const SaveHooks& hooks = {});

// For a job that has ended, of which `state` is the latest news. Empty only if that or the series
// proves its last snapshot whole, or if it owes none.
std::string why_unsaved(const SaveState& state, bool has_closed);

// Whether the store that saved `entry` began with what `ancestor` holds, at any remove.
bool descends_from(const SeriesEntry& entry, const SeriesEntry& ancestor);

// For a launch that restores `source`: fills in what it descends from in `directory`, and sees to
// it that its numbers go on above that snapshot's.
void trace_lineage(Lineage& lineage, const std::filesystem::path& directory,
                   const RestoreSource& source);

// Stops the earlier runs of a requeued job, whose nodes may live on, from saving or removing there.
// With no room for the claim the run must still start, and its first snapshot stops them instead.
void claim_series(const std::filesystem::path& directory, const BatchJob& job);

}  // namespace holdfast::core
