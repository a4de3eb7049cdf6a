#include "tools/launcher/dead_store.h"

#include <algorithm>

#include "directory/answering_ranks.h"
#include "directory/restart_notes.h"
#include "membership/lifecycle/old_values.h"
#include "snapshot/series_entries.h"
#include "tools/launcher/job_notes.h"
#include "tools/launcher/job_view.h"

namespace holdfast::tools {
namespace {

using core::Rank;

constexpr auto kLookInterval = std::chrono::seconds(2);

// If the job's record lists none of the survivors, rank 0 has proved the store dead already.
bool is_gathering(const core::Directory& directory) {
  const std::optional<core::Meeting> meeting = directory.read_meeting();
  return meeting && meeting->failure.empty();
}

bool can_resume(const core::SavePlan& plan) {
  const auto is_its_own = [&](const core::SeriesEntry& entry) {
    return entry.origin && entry.origin->lineage.launch == plan.lineage.launch;
  };
  return plan.source.id != 0 || core::newest_in_series(plan.series.directory, {is_its_own});
}

bool has_no_copy(const core::View& view, const std::vector<Rank>& dead) {
  const auto has_ended = [&](core::Member who) {
    return view.is_gone(who) || std::ranges::binary_search(dead, who.rank);
  };
  for (core::RangeId range; range.value < view.layout().size(); range = range.next()) {
    if (!std::ranges::all_of(view.range(range).holders, has_ended)) return false;
  }
  return true;
}

// Whether the `running` hold nothing, or `holdfast recover` could not vouch for their copies.
bool is_beyond_recovery(const core::View& view, const std::vector<Rank>& running,
                        const std::filesystem::path& directory, const core::Secret& secret) {
  std::vector<Rank> all;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) all.push_back(rank);
  std::vector<Rank> dead;
  std::ranges::set_difference(all, running, std::back_inserter(dead));
  // A restart may have joined, and failed to note that. So the ranks are asked too.
  return (has_no_copy(view, dead) ||
          core::dead_could_have_written(core::recovery_on_record(directory, secret, dead), view)) &&
         core::answering_ranks(secret, view, all) == running;
}

}  // namespace

bool DeadStoreWatch::review(const std::filesystem::path& directory, uint32_t size) {
  if (std::chrono::steady_clock::now() < next_look_) return false;
  next_look_ = std::chrono::steady_clock::now() + kLookInterval;
  const auto before = std::exchange(stuck_in_, std::nullopt);
  try {
    const JobNotes notes(directory);
    if (notes.respawned_ranks().size() < size) return false;
    const std::set<uint32_t> waiting = notes.waiting_ranks();
    std::vector<Rank> running;
    for (Rank rank; rank.value < size; rank = rank.next()) {
      if (!waiting.contains(rank.value)) running.push_back(rank);
    }
    const core::Directory files(directory);
    const std::optional<core::JobRecord> job = files.read_job();
    if (running.empty() || !job || job->finished) return false;
    const core::ViewPtr view = view_of_job(directory);
    if (view ? !is_beyond_recovery(*view, running, directory, job->secret) ||
                   !can_resume(view->plan())
             : !waiting.contains(0) || !is_gathering(files)) {
      return false;
    }
    // A view that is only behind has moved on by the next look.
    stuck_in_ = {job->launch().value, view ? view->epoch() : core::Epoch{}};
    if (stuck_in_ != before || files.read_job() != job) return false;
    for (const Rank rank : running) notes.note_stranded(rank.value);
    stuck_in_.reset();
    return true;
  } catch (const std::runtime_error&) {
    return false;  // A file cannot be read. The next look tries again.
  }
}

}  // namespace holdfast::tools
