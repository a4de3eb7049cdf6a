#include "tools/batch/earlier_runs.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/store_owner.h"
#include "policy/tenancy.h"
#include "snapshot/series.h"
#include "snapshot/writer.h"
#include "tools/batch/snapshot_owners.h"
#include "tools/system/files.h"
#include "wire/codec.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStageExtension = ".stage";

// A job's first run removes those of an earlier job with the same ID, as from another cluster.
std::vector<Stage> read_stages(const fs::path& folder, const core::BatchJob& job,
                               const std::string& submitted) {
  std::vector<Stage> stages;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (path.extension() != kStageExtension) continue;
    std::optional<Stage> stage = core::decode<Stage>(read_file(path));
    if (!stage) continue;
    const bool is_known = !submitted.empty() && !stage->submitted.empty();
    if (job.run == 1 && is_known && stage->submitted != submitted) {
      remove(path);
    } else {
      stages.push_back(*std::move(stage));
    }
  }
  std::ranges::sort(stages, {}, &Stage::file);
  return stages;
}

void write_stage(const fs::path& path, const Stage& stage) {
  try {
    const fs::path draft = path.native() + ".new";
    write_file(draft, core::encode(stage));
    rename(draft, path);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): most jobs never need it.
  }
}

std::optional<core::SeriesEntry> newest_of(const Stage& stage, const core::SeriesSearch& search) {
  for (const std::string& series : series_of(stage)) {
    if (auto newest = core::newest_entry(series, search)) return newest;
  }
  return std::nullopt;
}

std::optional<uint64_t> read_old_mark(const fs::path& file) {
  if (!exists(file)) return std::nullopt;
  return core::series_number(fs::path(read_file(file)).filename().native()).value_or(0);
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

using NewsLog = std::function<void(std::string_view)>;

std::optional<core::SeriesEntry> newest_of_job(const Stage& stage, const SnapshotOwners& owners,
                                               const NewsLog& log) {
  const auto is_jobs = [&](const core::SeriesEntry& entry) { return owners.is_of_job(entry); };
  std::optional<core::SeriesEntry> newest = newest_of(stage, {is_jobs, log});
  if (!newest) return {};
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
  throw std::runtime_error(fmt::format(
      "the job has been requeued, and {:?} may be this stage's snapshot or another store's; submit "
      "the job again, with that snapshot in HOLDFAST_RESTORE where it is wanted. To avoid this, "
      "give each launch a --stage NAME and each other store its own HOLDFAST_SNAPSHOT_DIR, and "
      "have "
      "wrappers pass on all HOLDFAST_ variables",
      newest->path.native()));
}

}  // namespace

EarlierRuns::EarlierRuns(const fs::path& folder, core::BatchJob job, const std::string& submitted,
                         const Invocation& invocation, const Orders& orders, const Places& places)
    : folder_(folder),
      job_(std::move(job)),
      old_mark_(job_.run > 1 ? read_old_mark(places.old_mark) : std::nullopt),
      stages_(read_stages(folder, job_, submitted)),
      index_(find_stage(stages_, invocation, job_.run).value_or(stages_.size())) {
  if (index_ == stages_.size()) {
    if (job_.run > 1) rule_out_doubt(invocation, places.restore);
    stages_.push_back({fmt::format("{:06}-{}", index_, core::unique_suffix()), 0, invocation});
  }
  uint32_t turn = 0;
  for (Stage& before : stages_) {
    turn += std::ranges::count(before.runs, job_.run, &RunPlaces::run);
    if (before.last_run == job_.run && !std::exchange(before.has_ended, true)) store(before);
  }
  Stage& stage = stages_[index_];
  stage.last_run = job_.run;
  stage.submitted = submitted;
  stage.tries = std::exchange(stage.has_ended, false) ? 1 : stage.tries + 1;
  const fs::path notes = places.notes / fmt::format("launch-{}.saves", core::unique_suffix());
  stage.runs.insert(stage.runs.begin(),
                    {places.series, notes, job_.run, newest_whole_number(places.series), turn,
                     orders.command, orders.members > 0});
  store(own());
}

void EarlierRuns::rule_out_doubt(const Invocation& invocation, const fs::path& restore) {
  const SnapshotOwners owners(folder_, stages_, job_.id, old_mark_);
  for (const size_t index : doubtful_stages(stages_, invocation, job_.run)) {
    Stage& stage = stages_[index];
    const auto is_its_own = [&](const core::SeriesEntry& entry) {
      return owners.turn_of(entry).stage == &stage;
    };
    const std::optional<core::SeriesEntry> newest = newest_of(stage, {is_its_own});
    if (!newest) continue;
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

fs::path EarlierRuns::file_of(const Stage& stage) const {
  return folder_ / (stage.file + std::string(kStageExtension));
}

void EarlierRuns::store(const Stage& stage) const { write_stage(file_of(stage), stage); }

void note_success(const fs::path& stage_file) {
  try {
    std::optional<Stage> stage = core::decode<Stage>(read_file(stage_file));
    if (stage && !std::exchange(stage->has_ended, true)) write_stage(stage_file, *stage);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it had found no room.
  }
}

core::RunningLaunch EarlierRuns::launch() const {
  return {job_, key_of(own().invocation, job_.id), turn_name(own().runs.front())};
}

ExitPlan EarlierRuns::plan_exit() const {
  const RunPlaces& run = own().runs.front();
  return {directory_of(run), exit_file(folder_, run), run.series, core::tenants_of(run.series)};
}

std::optional<fs::path> EarlierRuns::newest_snapshot(bool chained,
                                                     std::vector<std::string>& news) const {
  for (const std::string& series : series_of(own())) {
    if (fs::exists(series)) core::claim_series(series, job_);
  }
  const SnapshotOwners owners(folder_, stages_, job_.id, old_mark_);
  const auto log = [&](std::string_view line) { news.emplace_back(line); };
  const std::optional<core::SeriesEntry> newest =
      chained ? newest_of_job(own(), owners, log) : newest_of_stage(own(), owners, log);
  return newest ? std::optional(newest->path) : std::nullopt;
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
