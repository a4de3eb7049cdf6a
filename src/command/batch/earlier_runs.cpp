#include "command/batch/earlier_runs.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/config/store_owner.h"
#include "client/policy/tenancy.h"
#include "command/batch/unsaved_writes.h"
#include "snapshot/series.h"
#include "snapshot/writer.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

std::optional<core::SeriesEntry> newest_of(const Stage& stage, const core::SeriesSearch& search) {
  for (const std::string& series : series_of(stage)) {
    if (auto newest = core::newest_entry(series, search)) return newest;
  }
  return std::nullopt;
}

// The latest of these runs that may have had a store, if any.
const RunPlaces* last_with_store(std::span<const RunPlaces> runs) {
  const auto last = std::ranges::find_if(runs, may_have_had_store);
  return last != runs.end() ? &*last : nullptr;
}

// The newest snapshot that the stage has saved since it last ended. One that had ended begins new
// work, as in a script's loop.
std::optional<core::SeriesEntry> interrupted_work(const Stage& stage,
                                                  const SnapshotOwners& owners) {
  const RunPlaces& first = stage.runs.at(stage.tries - 1);
  const auto is_of_this_work = [&](const core::SeriesEntry& entry) {
    return entry.origin && owners.turn_of(entry).stage == &stage && !precedes(entry, first);
  };
  try {
    return stage.tries > 1 ? newest_of(stage, {is_of_this_work}) : std::nullopt;
  } catch (const core::SnapshotError&) {
    return std::nullopt;  // The search among all stages' snapshots reports it.
  }
}

// The script may have gone on to the stage's next turn if its command has changed, or if its
// program had closed the store. But a program may also close as it is told to end, as `serve` does.
void demand_same_work(const SnapshotOwners::Turn& saver, const core::SeriesEntry& work,
                      const fs::path& newer) {
  const bool is_same_command = saver.run->command == saver.stage->runs.front().command;
  const bool had_closed = work.origin->sealed_in != 0 && !core::was_interrupted(work.path);
  if (is_same_command && (!had_closed || saver.run->has_members)) return;
  throw std::runtime_error(fmt::format(
      "the job has been requeued, and this launch may be meant to carry on from its own {:?}, or "
      "to begin new work from {:?}; submit the job again with the right one in HOLDFAST_RESTORE, "
      "and have the script skip finished stages, or give each turn of a loop its own --stage",
      work.path.native(), newer.native()));
}

[[noreturn]] void refuse_in_doubt(const core::SeriesEntry& snapshot) {
  throw std::runtime_error(fmt::format(
      "the job has been requeued, and {:?} may be this stage's snapshot or another store's; submit "
      "the job again, with that snapshot in HOLDFAST_RESTORE where it is wanted. To avoid this, "
      "give each launch a --stage NAME and each other store its own HOLDFAST_SNAPSHOT_DIR, and "
      "have wrappers pass on all HOLDFAST_ variables",
      snapshot.path.native()));
}

using NewsLog = std::function<void(std::string_view)>;

std::optional<core::SeriesEntry> newest_of_job(const Stage& stage, const SnapshotOwners& owners,
                                               const NewsLog& log) {
  const auto is_jobs = [&](const core::SeriesEntry& entry) { return owners.is_of_job(entry); };
  const auto may_be_jobs = [&](const core::SeriesEntry& entry) {
    return entry.origin ? is_jobs(entry)
                        : owners.is_of(stage, entry) != SnapshotOwners::Answer::kNo;
  };
  std::optional<core::SeriesEntry> newest = newest_of(stage, {may_be_jobs, log});
  if (!newest) return {};
  if (!newest->origin) refuse_in_doubt(*newest);
  const std::optional<core::SeriesEntry> work = interrupted_work(stage, owners);
  if (!work) return newest;
  const auto has_work = [&](const core::SeriesEntry& entry) {
    return entry.path == work->path || (is_jobs(entry) && core::descends_from(entry, *work));
  };
  if (has_work(*newest)) return newest;
  demand_same_work(owners.turn_of(*work), *work, newest->path);
  log(fmt::format("passing over {:?}, which lacks this stage's interrupted work",
                  newest->path.native()));
  return newest_of(stage, {has_work}).value_or(*work);
}

std::optional<core::SeriesEntry> newest_of_stage(const Stage& stage, const SnapshotOwners& owners,
                                                 const NewsLog& log) {
  const auto may_be_own = [&](const core::SeriesEntry& entry) {
    return owners.is_of(stage, entry) != SnapshotOwners::Answer::kNo;
  };
  std::optional<core::SeriesEntry> newest = newest_of(stage, {may_be_own, log});
  if (!newest || owners.is_of(stage, *newest) == SnapshotOwners::Answer::kYes) return newest;
  refuse_in_doubt(*newest);
}

}  // namespace

EarlierRuns::EarlierRuns(const fs::path& folder, core::BatchJob job, JobToken token,
                         const Invocation& invocation, const Orders& orders, const Places& places)
    : folder_(folder),
      job_(std::move(job)),
      token_(std::move(token)),
      list_(take_stage_list(folder, job_, token_, orders.submitted)),
      index_(find_stage(list_.stages, invocation, job_.run).value_or(list_.stages.size())) {
  if (index_ == list_.stages.size()) {
    if (job_.run > first_run()) rule_out_doubt(invocation, places.restore);
    list_.stages.push_back({fmt::format("{:06}-{}", index_, core::unique_suffix()), 0, invocation});
  }
  uint32_t turn = 0;
  for (Stage& before : list_.stages) {
    turn += std::ranges::count(before.runs, job_.run, &RunPlaces::run);
    if (before.last_run == job_.run && !std::exchange(before.has_ended, true)) store(before);
  }
  Stage& stage = list_.stages[index_];
  before_ = stage;
  stage.last_run = job_.run;
  stage.submitted = orders.submitted;
  stage.tries = std::exchange(stage.has_ended, false) ? 1 : stage.tries + 1;
  const fs::path notes = places.notes / (new_turn_name(token_) + ".saves");
  stage.runs.insert(stage.runs.begin(),
                    {places.series, notes, job_.run, newest_whole_number(places.series), turn,
                     orders.command, orders.members > 0});
  store(own());
  note_before_stores(own().runs.front());
}

void EarlierRuns::rule_out_doubt(const Invocation& invocation, const fs::path& restore) {
  const SnapshotOwners owners = this->owners();
  for (const size_t index : doubtful_stages(list_.stages, invocation, job_.run)) {
    Stage& stage = list_.stages[index];
    const auto is_its_own = [&](const core::SeriesEntry& entry) {
      return owners.turn_of(entry).stage == &stage;
    };
    const std::optional<core::SeriesEntry> newest = newest_of(stage, {is_its_own});
    if (!newest) {
      may_follow_unsaved_stage_ |=
          !stage.has_ended && stage.last_run < job_.run &&
          last_with_store(std::span(stage.runs).first(stage.tries)) != nullptr;
      continue;
    }
    std::error_code ignored;
    if (!equivalent(restore, newest->path.parent_path(), ignored) &&
        !equivalent(restore, newest->path, ignored)) {
      throw std::runtime_error(fmt::format(
          "the job has been requeued, and this launch may or may not be meant to carry on the one "
          "that saved {:?}; give each launch of the script a --stage NAME that is the same in "
          "every run, and submit it again, with that snapshot in HOLDFAST_RESTORE where it is "
          "wanted",
          newest->path.native()));
    }
    stage.has_ended = true;  // The script itself passes its data on.
    store(stage);
  }
}

void EarlierRuns::store(const Stage& stage) const {
  store_stage(tools::stage_file(folder_, stage), stage);
}

void EarlierRuns::withdraw() const {
  if (!before_.runs.empty()) return store(before_);
  std::error_code ignored;
  remove(stage_file(), ignored);
}

SnapshotOwners EarlierRuns::owners() const { return {folder_, list_, job_.id, token_}; }

core::RunningLaunch EarlierRuns::launch() const {
  return {job_, key_of(own().invocation, job_.id), turn_name(own().runs.front())};
}

ExitPlan EarlierRuns::plan_exit() const {
  const RunPlaces& run = own().runs.front();
  return {directory_of(run), exit_file(folder_, run), run.series, run.notes,
          core::tenants_of(run.series)};
}

std::optional<core::SeriesEntry> EarlierRuns::newest_snapshot(
    bool chained, std::vector<std::string>& news) const {
  for (const std::string& series : series_of(own())) {
    if (fs::exists(series)) core::claim_series(series, job_);
  }
  const SnapshotOwners owners = this->owners();
  const auto log = [&](std::string_view line) { news.emplace_back(line); };
  return chained ? newest_of_job(own(), owners, log) : newest_of_stage(own(), owners, log);
}

// A store of a stage that had ended took its data with it, as its program meant.
bool EarlierRuns::had_no_store() const {
  const auto interrupted = std::span(own().runs).subspan(1, own().tries - 1);
  if (may_follow_unsaved_stage_ || last_with_store(interrupted) != nullptr) return false;
  const auto is_earlier = [&](const Stage& stage) { return stage.runs.back().run < job_.run; };
  if (std::ranges::any_of(list_.stages, is_earlier)) return true;
  // The list may have been removed, and so may the claims. The comment may have been cleared.
  if (!token_.shows_no_earlier_launch) return false;
  const auto is_of_job = [&](const core::Tenant& tenant) {
    return job_.supersedes(tenant.batch_job);
  };
  return std::ranges::none_of(core::unsaved_tenants(own().runs.front().series), is_of_job);
}

bool EarlierRuns::has_every_write(const std::optional<core::SeriesEntry>& newest,
                                  bool chained) const {
  if (!newest) return had_no_store();
  if (!core::is_sealed(*newest)) return false;
  // In a chain, later stages have carried on the work that this one finished.
  const size_t count = chained ? own().tries : own().runs.size();
  const RunPlaces* last = last_with_store(std::span(own().runs).subspan(1, count - 1));
  const auto stores = core::noted_series(last != nullptr ? last->notes : "");
  // The claim is of the last store in the series, which is another stage's if the notes say so.
  if ((chained || stores.empty()) && !core::unsaved_tenants(newest->path.parent_path()).empty())
    return false;
  if (last == nullptr) return true;
  const SnapshotOwners owners = this->owners();
  const auto is_of_last_store = [&](const core::SeriesEntry& entry) {
    return stores.empty() ? owners.turn_of(entry).run == last
                          : core::is_saved_by(entry, stores.front().first);
  };
  if (is_of_last_store(*newest)) return true;
  const std::optional<core::SeriesEntry> work = newest_of(own(), {is_of_last_store});
  return work && core::is_sealed(*work) && core::descends_from(*newest, *work);
}

// A store that cannot see `launch`'s variables leaves no notes.
bool EarlierRuns::saved_periodically(const std::optional<core::SeriesEntry>& newest) const {
  const RunPlaces* last = last_with_store(std::span(own().runs).subspan(1));
  return (last != nullptr && core::has_noted_periodic_saves(last->notes)) ||
         (newest && newest->origin->by_jobs_saver && !core::is_sealed(*newest));
}

fs::path EarlierRuns::launch_directory_of(const fs::path& snapshot) const {
  const std::optional<core::StoreOwner> owner = core::read_owner(snapshot);
  const bool names_directory = core::read_tenant(snapshot).has_value();
  for (const RunPlaces& run : own().runs) {
    if (names_directory ? core::was_saved_from(snapshot, directory_of(run))
                        : owner && owner->is_main && owner->turn == turn_name(run)) {
      return directory_of(run);
    }
  }
  return {};
}

}  // namespace holdfast::tools
