#include "tools/batch/earlier_runs.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "directory/launcher_marks.h"
#include "snapshot/series.h"
#include "snapshot/writer.h"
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

// Latest first. The series of the last run comes last, as that run may have yet to save.
std::vector<std::string> series_of(const Stage& stage) {
  std::vector<std::string> all;
  const auto add = [&](const std::string& series) {
    if (std::ranges::count(all, series) == 0) all.push_back(series);
  };
  for (const RunPlaces& run : stage.runs) {
    for (const auto& noted : core::noted_series(run.notes)) add(noted.second);
    if (&run != &stage.runs.front()) add(run.series);
  }
  add(stage.runs.front().series);
  return all;
}

std::optional<fs::path> newest_of(const Stage& stage, const core::SeriesSearch& search) {
  for (const std::string& series : series_of(stage)) {
    if (auto newest = core::newest_in_series(series, search)) return newest;
  }
  return std::nullopt;
}

// In the same series, and in the same run if the store knew its batch job, which a wrapper may
// hide. The snapshot must have an origin.
bool began_before(const RunPlaces& run, const core::SeriesEntry& snapshot) {
  std::error_code ignored;
  const core::BatchJob& job = snapshot.origin->lineage.batch_job;
  return (job.id.empty() || job.run == run.run) && run.newest_before < snapshot.number &&
         equivalent(snapshot.path.parent_path(), run.series, ignored);
}

bool precedes(const core::SeriesEntry& snapshot, const RunPlaces& run) {
  std::error_code ignored;
  return snapshot.number <= run.newest_before &&
         equivalent(snapshot.path.parent_path(), run.series, ignored);
}

uint64_t newest_whole_number(const fs::path& series) {
  const std::vector<core::SeriesEntry> entries = core::list_series(series);
  const auto newest = std::ranges::find(entries, false, &core::SeriesEntry::is_partial);
  return newest == entries.end() ? 0 : newest->number;
}

std::optional<uint64_t> read_old_mark(const fs::path& file) {
  if (!exists(file)) return std::nullopt;
  return core::series_number(fs::path(read_file(file)).filename().native()).value_or(0);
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
  for (const size_t index : doubtful_stages(stages_, invocation, job_.run)) {
    Stage& stage = stages_[index];
    const auto is_its_own = [&](const core::SeriesEntry& entry) {
      return saver_of(entry) == &stage;
    };
    const std::optional<fs::path> newest = newest_of(stage, {is_its_own});
    if (!newest) continue;
    std::error_code ignored;
    if (!equivalent(restore, newest->parent_path(), ignored) &&
        !equivalent(restore, *newest, ignored)) {
      throw std::runtime_error(fmt::format(
          "the job has been requeued, and this launch may or may not be meant to carry on the one "
          "that saved {:?}; give each launch of the script a --stage NAME that is the same in "
          "every run, and submit it again, with that snapshot in HOLDFAST_RESTORE where it is "
          "wanted",
          newest->native()));
    }
    stage.has_ended = true;  // The script itself passes its data on.
    store(stage);
  }
}

// A store leaves no note if that finds no room, if the program names a directory itself, or if a
// wrapper passes on only the manual's variables. Its
// launch is then the last that began before the save. But if that has noted a store, this is
// another that it opened on the side.
const Stage* EarlierRuns::saver_of(const core::SeriesEntry& entry) const {
  if (!entry.origin) return heir_of(entry);
  const core::Lineage& lineage = entry.origin->lineage;
  const Stage* saver = nullptr;
  const bool may_be_ours = lineage.batch_job.id == job_.id || lineage.batch_job.id.empty();
  std::pair<uint32_t, uint32_t> latest;
  for (const Stage& stage : stages_) {
    for (const RunPlaces& run : stage.runs) {
      const auto noted = core::noted_series(run.notes);
      if (std::ranges::count(noted | std::views::keys, lineage.launch) > 0) return &stage;
      if (may_be_ours && began_before(run, entry) && std::pair(run.run, run.turn) >= latest) {
        saver = noted.empty() ? &stage : nullptr;
        latest = {run.run, run.turn};
      }
    }
  }
  return saver;
}

// What the job saved under the last release goes to the first stage since that has used its series.
const Stage* EarlierRuns::heir_of(const core::SeriesEntry& old) const {
  if (!old_mark_ || old.number <= *old_mark_) return nullptr;
  const auto holds_it = [&](const std::string& series) {
    std::error_code ignored;
    return equivalent(old.path.parent_path(), series, ignored);
  };
  const auto heir = std::ranges::find_if(
      stages_, [&](const Stage& stage) { return std::ranges::any_of(series_of(stage), holds_it); });
  return heir != stages_.end() ? &*heir : nullptr;
}

// A stage that had ended begins new work, as in a script's loop.
std::optional<core::SeriesEntry> EarlierRuns::interrupted_work() const {
  const RunPlaces& first = own().runs.at(own().tries - 1);
  std::optional<core::SeriesEntry> last_tried;
  const auto is_of_this_work = [&](const core::SeriesEntry& entry) {
    if (!entry.origin || saver_of(entry) != &own() || precedes(entry, first)) return false;
    last_tried = entry;
    return true;
  };
  try {
    return own().tries > 1 && newest_of(own(), {is_of_this_work}) ? last_tried : std::nullopt;
  } catch (const core::SnapshotError&) {
    return std::nullopt;  // The search among all stages' snapshots reports it.
  }
}

// The script may have gone on to the stage's next turn if its command has changed, or if its
// program had closed the store. But a program may also close as it is told to end, as `serve` does.
void EarlierRuns::demand_same_work(const core::SeriesEntry& work, const fs::path& newer) const {
  const auto saver = std::ranges::find_if(
      own().runs, [&](const RunPlaces& run) { return began_before(run, work); });
  const bool is_same_command =
      saver != own().runs.end() && saver->command == own().runs.front().command;
  if (is_same_command && (work.origin->sealed_in == 0 || saver->has_members)) return;
  throw std::runtime_error(fmt::format(
      "the job has been requeued, and this launch may be meant to carry on from its own {:?}, or "
      "to begin new work from {:?}; submit the job again with the right one in HOLDFAST_RESTORE, "
      "and have the script skip finished stages, or give each turn of a loop its own --stage",
      work.path.native(), newer.native()));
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

std::optional<fs::path> EarlierRuns::newest_snapshot(bool chained,
                                                     std::vector<std::string>& news) const {
  for (const std::string& series : series_of(own())) {
    if (fs::exists(series)) core::claim_series(series, job_);
  }
  const auto is_its_own = [&](const core::SeriesEntry& entry) {
    if (const Stage* saver = saver_of(entry)) return chained || saver == &own();
    if (!entry.origin || entry.origin->lineage.batch_job.id != job_.id) return false;
    if (chained) return true;  // As of an `srun` between two stages.
    // The list of stages may have found no room either, or may have been removed.
    const auto rules_out = [&](const RunPlaces& run) {
      return began_before(run, entry) || (run.run == 1 && precedes(entry, run));
    };
    return std::ranges::none_of(
        stages_, [&](const Stage& stage) { return std::ranges::any_of(stage.runs, rules_out); });
  };
  const auto log = [&](std::string_view line) { news.emplace_back(line); };
  std::optional<fs::path> newest = newest_of(own(), {is_its_own, log});
  const std::optional<core::SeriesEntry> work = chained ? interrupted_work() : std::nullopt;
  if (!newest || !work) return newest;
  const auto has_work = [&](const core::SeriesEntry& entry) {
    return entry.path == work->path || (is_its_own(entry) && core::descends_from(entry, *work));
  };
  std::optional<fs::path> with_work = newest_of(own(), {has_work});
  if (with_work == newest) return newest;
  demand_same_work(*work, *newest);
  log(fmt::format("passing over {:?}, which lacks this stage's interrupted work",
                  newest->native()));
  return with_work;
}

}  // namespace holdfast::tools
