#include "policy/outset.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "directory/launcher_marks.h"
#include "snapshot/series.h"
#include "snapshot/series_entries.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;
using Reason = RestoreSource::Reason;

// What ranks that name a series agree on. The ID of a snapshot is odd.
constexpr uint64_t kNewestInSeries = 2;

}  // namespace

OutsetChooser::OutsetChooser(const RankOptions& options, Tenancy& tenancy)
    : options_(options), tenancy_(tenancy) {
  std::error_code ignored;  // Rank 0 tries again if it launches a job, and then reports it.
  if (options.series.saves_itself()) fs::create_directories(options.series.directory, ignored);
  if (options.restore.empty()) return;
  const fs::path named = options.restore;
  names_series_ = !exists(named / kManifestName, ignored) &&
                  (fs::absolute(named) == options.series.directory || is_directory(named, ignored));
  if (!names_series_) named_.emplace(options.restore);
}

void OutsetChooser::configure(RankConfig& config) const {
  config.has_series = options_.series.saves_itself();
  if (names_series_) config.snapshot_id = kNewestInSeries;
  if (named_) {
    config.snapshot_id = named_->snapshot_id();
    config.first_generation = named_->first_generation();
  }
  config.has_snapshot = [this](const RestoreSource& source) {
    return find(source).problem().empty();
  };
  config.choose_outset = [this](const std::optional<DeadJob>& dead) {
    try {
      return choose(dead);
    } catch (const SnapshotError& error) {
      throw StartError(error.what());
    }
  };
}

Outset OutsetChooser::choose(const std::optional<DeadJob>& dead) const {
  const SeriesOptions& series = options_.series;
  Outset outset{.plan = {series, {.batch_job = options_.system_job}}};
  if (series.saves_itself()) {
    // So that a job which could never save fails now, and not hours later.
    std::error_code error;
    fs::create_directories(series.directory, error);
    if (error) throw SnapshotError("create HOLDFAST_SNAPSHOT_DIR", series.directory, error);
    outset.plan.tenant = tenancy_.take(series.directory, options_.config, options_.system_job);
    claim_series(series.directory, options_.system_job);
  }
  if (RestoreSource source = choose_source(dead); !source.path.empty()) {
    const bool is_named =
        named_ && source.reason == Reason::kNamed && source.path == options_.restore;
    const Restore restore = is_named ? *named_ : Restore(source.path);
    if (!restore.problem().empty()) throw SnapshotError(restore.problem());
    outset.first_generation = restore.first_generation();
    outset.plan.source = {restore.snapshot_id(), fs::absolute(source.path), source.reason};
  }
  if (!series.directory.empty()) {
    trace_lineage(outset.plan.lineage, series.directory, outset.plan.source);
  }
  return outset;
}

RestoreSource OutsetChooser::choose_source(const std::optional<DeadJob>& dead) const {
  if (std::string path = dead ? to_resume(*dead) : ""; !path.empty()) {
    return {.path = std::move(path), .reason = Reason::kStoreDied};
  }
  if (std::string path = after_requeue(); !path.empty()) {
    return {.path = std::move(path), .reason = Reason::kRequeued};
  }
  // Only a store that saves itself carries on from the one before it.
  const bool names_old_run =
      !options_.launch_resume.empty() && options_.restore == options_.launch_resume;
  if (names_old_run && !options_.series.saves_itself()) return {};
  return {.path = as_told()};
}

// The run's first store resumes whatever the program names. A later one that names nothing itself
// carries on from what the run has saved since. Empty if neither is the case.
std::string OutsetChooser::after_requeue() const {
  const std::string& resume = options_.launch_resume;
  if (resume.empty()) return {};
  if (!has_noted_open_store(options_.launch_notes)) return resume;
  if (options_.restore != resume) return {};
  const auto earlier = noted_series(options_.launch_notes);
  const auto is_of_this_run = [&](const SeriesEntry& entry) {
    return entry.origin &&
           std::ranges::count(earlier | std::views::keys, entry.origin->lineage.launch) > 0;
  };
  return newest_in_series(options_.series.directory, {is_of_this_run, options_.config.log})
      .value_or("");
}

// Empty if the job is to start empty.
std::string OutsetChooser::as_told() const {
  std::error_code ignored;
  if (!fs::is_directory(options_.restore, ignored)) return options_.restore;
  refuse_if_being_closed(options_.restore);
  // A series may have begun as a copy of one snapshot, which those in it then outdate.
  if (const auto newest = newest_in_series(options_.restore, {.log = options_.config.log})) {
    return *newest;
  }
  if (!names_series_) return options_.restore;
  return fs::equivalent(options_.restore, options_.series.directory, ignored) ? ""
                                                                              : options_.restore;
}

// The ranks may all have failed before their first open, or the record may be lost.
std::string OutsetChooser::to_resume_without_record() const {
  if (LauncherMarks(options_.config.dir).is_unused()) return {};
  const std::string& directory = options_.series.directory;
  std::error_code ignored;
  if (directory.empty() || fs::equivalent(options_.restore, directory, ignored)) return {};
  const BatchJob& job = options_.system_job;
  const auto may_be_its_own = [&](const SeriesEntry& entry) {
    return entry.origin && entry.origin->lineage.batch_job == job;
  };
  const auto newest = newest_in_series(directory, {may_be_its_own, options_.config.log});
  if (!newest || !job.id.empty()) return newest.value_or("");
  throw SnapshotError(fmt::format(
      "all ranks are restarts (HOLDFAST_RESTARTS), but no job is on record in {}, so {} may or may "
      "not be theirs; start the job anew, with HOLDFAST_RESTORE to resume from it",
      quoted_path(options_.config.dir), quoted_path(*newest)));
}

// Empty if these ranks are not there to take a store's place after all.
std::string OutsetChooser::to_resume(const DeadJob& dead) const {
  if (dead.launch == 0) return to_resume_without_record();
  if (std::to_string(dead.launch) == options_.earlier_launch) return {};
  const LauncherMarks marks(options_.config.dir);
  if (dead.has_finished && marks.has_lived(dead.launch, options_.config.restarts.value_or(0))) {
    return {};
  }
  const auto is_its_own = [&](const SeriesEntry& entry) {
    return (entry.origin && entry.origin->lineage.launch == dead.launch) ||
           (dead.snapshot_id != 0 && Restore(entry.path).snapshot_id() == dead.snapshot_id);
  };
  const std::string& directory = options_.series.directory;
  if (!directory.empty()) {
    if (auto newest = newest_in_series(directory, {is_its_own, options_.config.log}))
      return *newest;
  }
  if (dead.snapshot_id != 0) {
    for (const std::string& path : {options_.launch_resume, as_told()}) {
      if (!path.empty() && Restore(path).snapshot_id() == dead.snapshot_id) return path;
    }
  }
  marks.mark_lost(dead.launch);
  throw SnapshotError(
      "all ranks of the job have died with their data, and it has saved no snapshot to resume "
      "from. A restarted rank (HOLDFAST_RESTARTS) starts no empty store: start the job anew, with "
      "HOLDFAST_SNAPSHOT_DIR and HOLDFAST_SNAPSHOT_EVERY");
}

Restore OutsetChooser::find(const RestoreSource& source) const {
  if (named_ && named_->snapshot_id() == source.id) return *named_;
  Restore restore(source.reason != Reason::kNamed || options_.restore.empty()
                      ? fs::path(source.path)
                      : options_.restore / fs::path(source.path).filename());
  restore.expect(source.id);
  return restore;
}

std::string OutsetChooser::describe(const RestoreSource& source) const {
  if (source.reason == Reason::kStoreDied) {
    return fmt::format(
        "all ranks had died, so the job resumes from {}; what it stored after that snapshot is "
        "lost",
        quoted_path(source.path));
  }
  if (options_.restore.empty() || (named_ && named_->snapshot_id() == source.id)) return {};
  if (source.id != 0) return "the job resumes from " + quoted_path(source.path);
  return quoted_path(options_.restore) + " has no snapshot yet, so the job starts empty";
}

}  // namespace holdfast::core
