#pragma once

#include <atomic>
#include <stop_token>

#include "holdfast/store.h"
#include "testing/harness/history/history_file.h"
#include "wire/stats.h"

namespace holdfast::harness {

core::Stats own_stats(Store& store);

// Notes each view that this rank adopts in a new `file`, timed from `start`.
void watch_views(const std::stop_token& stop, Store& store, Time start,
                 const std::filesystem::path& file, const std::atomic<bool>& has_load_ended);

// Scans `prefix` now and then, from `start` on.
void keep_scanning(const std::stop_token& stop, Store& store, Time start, core::Member self,
                   const std::string& prefix, HistoryWriter& history);

}  // namespace holdfast::harness
