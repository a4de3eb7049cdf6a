#include "command/batch/snapshot_owners.h"

#include <algorithm>
#include <ranges>

#include "client/config/launch_variables.h"
#include "client/config/store_owner.h"
#include "node/directory/launcher_marks.h"

namespace holdfast::tools {
namespace {

bool lies_in(const core::SeriesEntry& snapshot, const std::string& series) {
  std::error_code ignored;
  return equivalent(snapshot.path.parent_path(), series, ignored);
}

bool is_whole_script(const Invocation& invocation) {
  return invocation.name.empty() && invocation.command.empty();
}

std::string stated_turn(const core::SeriesEntry& entry) {
  return entry.owner ? entry.owner->turn : "";
}

// In the same series, and in the same run if the store knew its batch job, which a wrapper may
// hide. The snapshot must have an origin.
bool began_before(const RunPlaces& run, const core::SeriesEntry& snapshot) {
  const core::BatchJob& job = snapshot.origin->lineage.batch_job;
  return (job.id.empty() || job.run == run.run) && run.newest_before < snapshot.number &&
         lies_in(snapshot, run.series);
}

}  // namespace

bool precedes(const core::SeriesEntry& snapshot, const RunPlaces& run) {
  return snapshot.number <= run.newest_before && lies_in(snapshot, run.series);
}

SnapshotOwners::SnapshotOwners(const std::filesystem::path& folder, const StageList& list,
                               std::string job, JobToken token)
    : stages_(list.stages),
      first_run_(list.first_run),
      job_(std::move(job)),
      token_(std::move(token)) {
  std::set<std::string> all_series;
  for (const Stage& stage : stages_) {
    for (const RunPlaces& run : stage.runs) {
      const std::string turn = turn_name(run);
      turns_[turn] = {&stage, &run};
      for (const auto& noted : core::noted_series(run.notes)) noted_stores_[noted.first] = turn;
      all_series.insert(run.series);
      if (const auto exit = read_exit(exit_file(folder, run))) exits_[turn] = *exit;
    }
  }
  for (const std::string& series : all_series) read_owners_in(series);
}

void SnapshotOwners::read_owners_in(const std::string& series) {
  try {
    for (const core::SeriesEntry& entry : core::list_series(series)) {
      if (!entry.owner) continue;
      saved_turns_[entry.owner->turn] |= entry.owner->is_main;
      if (!has_jobs_id(entry)) continue;
      saved_stages_[entry.owner->stage][entry.origin->lineage.batch_job.run].insert(
          entry.owner->turn);
    }
  } catch (const core::SnapshotError&) {  // NOLINT(bugprone-empty-catch): its own stage reports it.
  }
}

SnapshotOwners::Turn SnapshotOwners::turn_of(const core::SeriesEntry& entry) const {
  if (!entry.origin) return {};
  if (const auto noted = noted_stores_.find(entry.origin->lineage.launch);
      noted != noted_stores_.end()) {
    return turns_.at(noted->second);
  }
  const bool is_stated = entry.owner && turns_.contains(entry.owner->turn);
  const Turn turn = is_stated ? turns_.at(entry.owner->turn) : last_begun_before(entry);
  if (turn.run == nullptr || (is_stated && entry.owner->is_main)) return turn;
  const std::string name = turn_name(*turn.run);
  return std::ranges::count(noted_stores_ | std::views::values, name) == 0 ? turn : Turn{};
}

bool SnapshotOwners::is_of_job(const core::SeriesEntry& entry) const {
  return has_jobs_id(entry) || turn_of(entry).stage != nullptr;
}

SnapshotOwners::Answer SnapshotOwners::is_of(const Stage& stage,
                                             const core::SeriesEntry& entry) const {
  if (const std::optional<core::StoreOwner>& owner = entry.owner) {
    // A store in another directory than the job's counts only if its launch had none in the job's.
    const bool is_side_store =
        !owner->is_main && saved_turns_.contains(owner->turn) && saved_turns_.at(owner->turn);
    if (is_side_store || owner->stage.empty()) return Answer::kNo;
  }
  const Turn turn = turn_of(entry);
  if (turn.stage != nullptr) {
    if (turn.stage != &stage) return Answer::kNo;
    if (noted_stores_.contains(entry.origin->lineage.launch)) return Answer::kYes;
  }
  const Answer answer =
      turn.stage != nullptr ? was_saved_in(turn, entry) : is_unlisted_of(stage, entry);
  return answer == Answer::kYes && has_rival(turn, entry) ? Answer::kInDoubt : answer;
}

SnapshotOwners::Answer SnapshotOwners::was_saved_in(const Turn& turn,
                                                    const core::SeriesEntry& entry) const {
  const auto exit = exits_.find(turn_name(*turn.run));
  const bool has_exited = exit != exits_.end();
  // No other step meets in a directory that `launch` has chosen.
  const RunPlaces& latest = turn.stage->runs.front();
  const bool has_private_directory =
      directory_of(latest).filename() == "holdfast-" + run_name({job_, latest.run});
  if (entry.owner) {
    return !entry.owner->is_presumed || has_exited || has_private_directory ? Answer::kYes
                                                                            : Answer::kInDoubt;
  }
  const bool met_there = core::was_saved_from(entry.path, directory_of(*turn.run));
  const bool is_private = has_private_directory && met_there;
  if (saved_turns_.contains(turn_name(*turn.run))) {
    // Its stores record their owner, but for one that wrapped ranks open once its mark has gone.
    const bool may_lack_mark = has_exited && !exit->second.have_ranks_ended && met_there;
    if (!may_lack_mark) return Answer::kNo;
    if (is_private || has_jobs_id(entry)) return Answer::kYes;
    return entry.origin->lineage.ancestors.empty() ? Answer::kNo : Answer::kInDoubt;
  }
  if (has_exited && exit->second.have_ranks_ended) {
    return entry.number <= exit->second.newest_after ? Answer::kYes : Answer::kNo;
  }
  // No step followed in that run if the launch lasted until the requeue, or replaced the script.
  if (has_jobs_id(entry) && (has_exited || is_whole_script(turn.stage->invocation))) {
    return Answer::kYes;
  }
  // Only `launch` gives a series to a store that does not save itself, and so has no tenant.
  const std::optional<core::Tenant> tenant = core::read_tenant(entry.path);
  if (is_private || !tenant) return Answer::kYes;
  // A store that hides its job may be of the next run, unless the launch saw it.
  const bool was_seen = has_exited && std::ranges::count(exit->second.tenants, *tenant) > 0;
  return was_seen ? Answer::kYes : Answer::kInDoubt;
}

// Whether the launch has had stores in several directories, of which none is known to be the job's.
bool SnapshotOwners::has_rival(const Turn& turn, const core::SeriesEntry& entry) const {
  const std::optional<core::Tenant> tenant = core::read_tenant(entry.path);
  if (!tenant || (entry.owner && entry.owner->is_main)) return false;
  const auto is_rival = [&](const core::SeriesEntry& other) {
    if (other.is_partial || stated_turn(other) != stated_turn(entry)) return false;
    const bool is_of_launch =
        entry.owner || (turn_of(other).run == turn.run && was_saved_in(turn, other) != Answer::kNo);
    return is_of_launch && !core::was_saved_from(other.path, tenant->directory);
  };
  return std::ranges::any_of(core::list_series(entry.path.parent_path()), is_rival);
}

SnapshotOwners::Answer SnapshotOwners::is_unlisted_of(const Stage& stage,
                                                      const core::SeriesEntry& entry) const {
  const auto any_run = [&](const auto& test) {
    return std::ranges::any_of(turns_, [&](const auto& turn) { return test(*turn.second.run); });
  };
  const auto is_first_to_find = [&](const RunPlaces& run) {
    return run.run == first_run_ && precedes(entry, run);
  };
  // What the first run found there is of earlier work, whatever its ID.
  if (any_run(is_first_to_find)) return Answer::kNo;
  if (!entry.origin) return entry.is_partial ? Answer::kNo : Answer::kInDoubt;
  if (!has_jobs_id(entry)) return Answer::kNo;
  if (entry.owner) {
    if (turns_.contains(entry.owner->turn)) return Answer::kNo;
    const Answer answer = is_same_stage(stage, entry.owner->stage);
    return answer == Answer::kYes && !is_turn_of(entry.owner->turn, token_) ? Answer::kInDoubt
                                                                            : answer;
  }
  // It is another step's, unless the list has lost the launches of that time.
  const uint32_t saved_in = entry.origin->lineage.batch_job.run;
  const bool is_covered = std::ranges::count(stage.runs, saved_in, &RunPlaces::run) > 0 ||
                          any_run([&](const RunPlaces& run) { return began_before(run, entry); });
  return is_covered ? Answer::kNo : Answer::kInDoubt;
}

// `key` is that of a launch which is not on the list.
SnapshotOwners::Answer SnapshotOwners::is_same_stage(const Stage& stage,
                                                     const std::string& key) const {
  const std::string own = key_of(stage.invocation, job_);
  if (!is_key_of_unnamed(own) || !is_key_of_unnamed(key)) {
    return key == own ? Answer::kYes : Answer::kNo;
  }
  const auto listed = std::ranges::count_if(
      stages_, [&](const Stage& other) { return key_of(other.invocation, job_) == key; });
  // A stage that has no snapshot may be meant to carry on one that had other arguments.
  if (key != own) return listed > 0 || saved_stages_.contains(own) ? Answer::kNo : Answer::kInDoubt;
  // One call may do other work each time that a run makes it.
  const auto is_repeated = [](const auto& run) { return run.second.size() > 1; };
  const bool was_repeated =
      saved_stages_.contains(own) && std::ranges::any_of(saved_stages_.at(own), is_repeated);
  return listed > 1 || was_repeated ? Answer::kInDoubt : Answer::kYes;
}

bool SnapshotOwners::has_jobs_id(const core::SeriesEntry& entry) const {
  return entry.origin && entry.origin->lineage.batch_job.id == job_ &&
         entry.origin->lineage.batch_job.run >= first_run_;
}

SnapshotOwners::Turn SnapshotOwners::last_begun_before(const core::SeriesEntry& entry) const {
  if (!has_jobs_id(entry) && !entry.origin->lineage.batch_job.id.empty()) return {};
  const auto order = [](const Turn& turn) { return std::pair(turn.run->run, turn.run->turn); };
  const std::string stage = entry.owner ? entry.owner->stage : "";
  Turn last;
  for (const Turn& turn : turns_ | std::views::values) {
    if (!stage.empty() && stage != key_of(turn.stage->invocation, job_)) continue;
    if (!began_before(*turn.run, entry)) continue;
    if (last.run == nullptr || order(turn) >= order(last)) last = turn;
  }
  return last;
}

}  // namespace holdfast::tools
