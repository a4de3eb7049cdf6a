#include "command/launcher/dead_store.h"

#include <algorithm>
#include <csignal>

#include "command/launcher/job_notes.h"
#include "command/launcher/job_view.h"
#include "node/directory/answering_ranks.h"
#include "node/directory/restart_notes.h"
#include "protocol/membership/lifecycle/old_values.h"
#include "snapshot/series_entries.h"
#include "wire/codec.h"

namespace holdfast::tools {
namespace {

using core::Rank;

constexpr auto kNotesInterval = std::chrono::milliseconds(500);
constexpr auto kLookInterval = std::chrono::seconds(2);  // If the view is needed too.

// If the job's record lists none of the survivors, rank 0 has proved the store dead already.
bool is_gathering(const core::Directory& directory) {
  const std::optional<core::Meeting> meeting = directory.read_meeting();
  return meeting && meeting->failure.empty();
}

// The ranks then end one after another, which must not pass for some having ended before.
bool has_failed_to_start(const core::Directory& directory) {
  const std::optional<core::Meeting> meeting = directory.read_meeting();
  return meeting && !meeting->failure.empty();
}

// A few ranks that were given up get another life, so that the others can resume. If most were, the
// program itself keeps failing. A kill from outside says nothing about it.
bool are_most_given_up(const DeadStoreWatch::Ranks& ranks) {
  const auto has_failed = [](const auto& ended) {
    return ended.second != 0 && ended.second != 128 + SIGKILL && ended.second != 128 + SIGTERM;
  };
  return std::ranges::count_if(ranks.ended, has_failed) > ranks.size / 2;
}

// If its newest snapshot is broken or detached, it is for the restarts' `open` to say so.
bool can_resume(const core::SavePlan& plan) {
  return plan.source.id != 0 ||
         (!plan.series.directory.empty() &&
          !core::snapshots_of(plan.series.directory, plan.lineage.launch).empty());
}

// What has become of a job's first processes, by the launcher's notes.
struct Census {
  std::vector<Rank> running;  // Those that have opened the store.
  std::set<uint32_t> absent;  // Those that have ended or left, and so will not come by themselves.
  bool has_waiters = false;
  bool have_all_died = true;
  bool have_all_just_died = true;  // Since the store was last settled.
};

Census take_census(const JobNotes& notes, const DeadStoreWatch::Ranks& ranks,
                   const std::set<uint32_t>& unsettled) {
  Census census;
  const std::set<uint32_t> left = notes.ranks_that_left();
  const std::set<uint32_t> respawned = notes.respawned_ranks();
  for (uint32_t rank = 0; rank < ranks.size; ++rank) {
    if (ranks.gone.contains(rank)) continue;
    if (ranks.ended.contains(rank) || left.contains(rank)) {
      census.absent.insert(rank);
      continue;
    }
    const bool waits = respawned.contains(rank) && !notes.has_opened(rank);
    if (!waits) census.running.push_back({rank});
    census.has_waiters |= waits;
    census.have_all_died &= respawned.contains(rank);
    census.have_all_just_died &= unsettled.contains(rank);
  }
  return census;
}

// By the store's numbers, which keep the storers' order.
std::vector<Rank> running_storers(const core::View& view, const Census& census) {
  std::vector<Rank> storers;
  for (const Rank programs : census.running) {
    const Rank rank = view.numbering().in_store(programs.value);
    if (!view.numbering().is_thin(rank)) storers.push_back(rank);
  }
  return storers;
}

std::vector<Rank> dead_in(const core::View& view, const Census& census) {
  const std::vector<Rank> running = running_storers(view, census);
  std::vector<Rank> dead;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (!std::ranges::binary_search(running, rank)) dead.push_back(rank);
  }
  return dead;
}

// The launcher has seen every other process end, so no operator need vouch for that. The recovery
// is refused if one of the dead answers, or if the copies may be old.
void mend_council(core::Endpoint& store, const core::View& view, const core::Safety& safety,
                  const Census& census, const DeadStoreWatch::Ranks& ranks,
                  const core::Directory& files) {
  if (!census.has_waiters || ranks.has_old_ranks || !ranks.gone.empty() || !ranks.silent.empty())
    return;
  const size_t seats = std::ranges::count_if(
      running_storers(view, census), [&](Rank rank) { return view.is_seated(view.member(rank)); });
  const std::vector<Rank> dead = dead_in(view, census);
  if (2 * seats > view.council().size() || safety.is_any_lost(dead)) return;
  const std::optional<core::JobRecord> job = files.read_job();
  if (!job) return;
  const core::Recovery recovery = core::recovery_on_record(files.path(), job->secret, dead);
  store.run({.op = core::Op::kRecover, .value = core::encode_value(recovery)});
}

// Whether the running ranks hold nothing, lack data that went in the same wave of deaths as all
// their earlier processes, or have copies for which `holdfast recover` could not vouch.
bool is_beyond_recovery(const core::View& view, const core::Safety& safety, const Census& census,
                        const std::filesystem::path& directory, const core::Secret& secret) {
  std::vector<Rank> all;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) all.push_back(rank);
  const std::vector<Rank> dead = dead_in(view, census);
  const bool has_lost_data =
      census.have_all_just_died ? safety.is_any_lost(dead) : safety.is_all_lost(dead);
  // A restart may have joined, and failed to note that. So the ranks are asked too.
  return (has_lost_data ||
          (census.has_waiters && core::dead_could_have_written(
                                     core::recovery_on_record(directory, secret, dead), view))) &&
         core::answering_ranks(secret, view, all) == running_storers(view, census);
}

bool must_resume(const core::View& view, const core::Safety& safety, const Census& census,
                 const std::filesystem::path& directory, const core::Secret& secret) {
  return census.have_all_died && is_beyond_recovery(view, safety, census, directory, secret) &&
         can_resume(view.plan());
}

// For a store of which no rank answers.
bool has_no_survivor(const Census& census, const JobNotes& notes,
                     const std::filesystem::path& directory) {
  if (!census.have_all_died) return false;
  return census.running.empty() ||
         (!notes.has_opened(0) && is_gathering(core::Directory(directory)));
}

// A store that has outlived a loss of data settles too, once the wave of deaths is seen to
// have spared some ranks. Later deaths must not add to it.
bool has_wave_ended(const core::View& view, const core::Safety& safety, const Census& census) {
  const auto is_gone = [&](Rank rank) { return view.is_gone(view.member(rank)); };
  const bool may_take_all =
      census.have_all_just_died || std::ranges::any_of(running_storers(view, census), is_gone);
  return (!may_take_all || !safety.is_any_lost()) && safety.is_repaired();
}

// What is lost needs no repair, so after a loss one look may fall between two deaths. It then takes
// two in a row.
void forget_restarts(const JobNotes& notes, const core::Safety& safety,
                     const std::set<uint32_t>& wave, const std::set<uint32_t>& at_last_look) {
  if (safety.is_any_lost() && wave != at_last_look) return;
  for (const uint32_t rank : wave) {
    if (notes.has_opened(rank)) notes.note_settled(rank);
  }
}

void strand(const JobNotes& notes, const Census& census, bool also_absent) {
  for (const Rank rank : census.running) notes.note_stranded(rank.value);
  if (!also_absent) return;
  for (const uint32_t rank : census.absent) notes.note_stranded(rank);
}

}  // namespace

bool DeadStoreWatch::review(const std::filesystem::path& directory, const Ranks& ranks) {
  if (std::chrono::steady_clock::now() < next_look_) return false;
  next_look_ = std::chrono::steady_clock::now() + kNotesInterval;
  try {
    return look(directory, ranks);
  } catch (const std::runtime_error&) {
    return false;  // A file cannot be read. The next look tries again.
  }
}

bool DeadStoreWatch::look(const std::filesystem::path& directory, const Ranks& ranks) {
  const auto was_stuck_in = std::exchange(stuck_in_, std::nullopt);
  const std::set<uint32_t> earlier_wave = std::exchange(ended_wave_, {});
  const JobNotes notes(directory);
  const std::set<uint32_t> unsettled = notes.unsettled_ranks();
  const core::Directory files(directory);
  const std::optional<core::JobRecord> job = files.read_job();
  if (unsettled.empty() || !job || job->finished) return false;
  const Census census = take_census(notes, ranks, unsettled);
  const auto is_watched = [&](Rank rank) { return !ranks.silent.contains(rank.value); };
  notes.note_held_up(census.has_waiters && std::ranges::any_of(census.running, is_watched));
  const bool is_hopeless = are_most_given_up(ranks);
  if (is_hopeless && census.running.empty()) {
    core::LauncherMarks(directory).mark_lost(job->launch().value);
  }
  const bool revives = !is_hopeless && !census.absent.empty() &&
                       revived_in_ != job->launch().value && !has_failed_to_start(files);
  if (census.running.empty() && !(revives && census.has_waiters)) return false;
  if (census.has_waiters && !census.have_all_died) return false;

  next_look_ = std::chrono::steady_clock::now() + kLookInterval;
  const std::unique_ptr<core::Endpoint> store = try_to_attach(directory);
  const core::ViewPtr view = view_of_job(store.get());
  bool is_dead = !view && has_no_survivor(census, notes, directory);
  if (view) {
    const core::Safety safety = core::read_safety(*store, view);
    if (has_wave_ended(*view, safety, census)) ended_wave_ = unsettled;
    forget_restarts(notes, safety, ended_wave_, earlier_wave);
    is_dead = must_resume(*view, safety, census, directory, job->secret);
    if (!is_dead) mend_council(*store, *view, safety, census, ranks, files);
  }
  if (!is_dead) return false;
  // A view that is only behind has moved on by the next look.
  stuck_in_ = {job->launch().value, view ? view->epoch() : core::Epoch{}};
  const bool is_sure = stuck_in_ == was_stuck_in || (census.running.empty() && !view);
  if (!is_sure || files.read_job() != job) return false;

  strand(notes, census, revives);
  if (revives) revived_in_ = job->launch().value;
  stuck_in_.reset();
  return true;
}

}  // namespace holdfast::tools
