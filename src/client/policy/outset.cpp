#include "client/policy/outset.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include "client/config/launch_variables.h"
#include "client/config/store_owner.h"
#include "client/policy/unsaved_stores.h"
#include "node/directory/directory.h"
#include "node/directory/launcher_marks.h"
#include "node/guest/attach.h"
#include "snapshot/series.h"
#include "snapshot/series_entries.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;
using Reason = RestoreSource::Reason;

// With no owner, only a store that died in the same directory and run of a batch job is sure to be
// this one.
bool has_died_here(const fs::path& snapshot, const RankOptions& options) {
  return !options.system_job.id.empty() && was_saved_from(snapshot, options.config.dir) &&
         read_origin(snapshot).value_or(SnapshotOrigin{}).sealed_in == 0;
}

// A wrapper may hide Slurm's variables. But the turns of one job's launches differ only after their
// last dash.
bool is_of_own_batch_job(const SeriesEntry& entry, const RankOptions& options) {
  if (!entry.origin) return false;
  std::string own = options.system_job.id;
  if (const auto launch = LauncherMarks(options.config.dir).running_launch(); launch && own.empty())
    own = launch->job.id;
  if (const std::string& job = entry.origin->lineage.batch_job.id; !job.empty() && !own.empty())
    return job == own;
  const auto job_in = [](const std::string& turn) { return turn.substr(0, turn.rfind('-')); };
  return entry.owner && options.owner && !entry.owner->stage.empty() &&
         job_in(entry.owner->turn) == job_in(options.owner->turn);
}

// Restarts resume from their own store's snapshot, and their next would hide that of a job which
// took the series over while they hung. This must look before they make a claim of their own.
void refuse_to_hide_successor(const RankOptions& options, const DeadJob& dead) {
  const fs::path series = options.series.directory;
  std::vector<SeriesEntry> entries = list_series(series);
  std::erase_if(entries, [](const SeriesEntry& entry) { return entry.is_partial; });
  if (entries.empty()) return;
  const SeriesEntry& newest = entries.front();
  const auto is_own = [&](const SeriesEntry& entry) {
    if (dead.launch != 0) return is_saved_by(entry, dead.launch);
    if (options.owner) return entry.owner && entry.owner->turn == options.owner->turn;
    return entry.origin && entry.origin->lineage.batch_job == options.system_job;
  };
  const auto is_here = [&](const Tenant& tenant) {
    return is_same_place(tenant.directory, options.config.dir);
  };
  const std::optional<Tenant> saver = read_tenant(newest.path);
  if (!saver || is_own(newest) || (dead.launch != 0 && is_here(*saver))) return;
  if (newest.owner && options.owner && newest.owner->turn == options.owner->turn) return;
  // A store that has yet to save may have begun with that one, or passed it over as it was told.
  if (std::ranges::none_of(entries, is_own)) {
    if (std::ranges::any_of(tenants_of(series), is_here)) return;
    if (dead.launch != 0 && Restore(newest.path).snapshot_id() == dead.snapshot_id) return;
    // With no record there may have been no store, and only our own launchers' marks speak against
    // that. Even so it may resume from that snapshot, or follow another stage of its batch job.
    if (dead.launch == 0 && (!options.owner || is_same_place(options.restore, newest.path) ||
                             is_of_own_batch_job(newest, options))) {
      return;
    }
  }
  LauncherMarks(options.config.dir).mark_lost(dead.launch);
  throw SnapshotError(fmt::format(
      "all ranks of the job have died, and another job has saved {} since this one started; start "
      "the job anew, with the snapshot that is wanted in HOLDFAST_RESTORE",
      quoted_path(newest.path)));
}

// Likewise after a requeue. A job's own stages may share a series, and pass over each other's.
void refuse_to_hide_later_job(const RankOptions& options, const fs::path& resume) {
  const fs::path series = options.series.directory;
  if (!options.series.saves_itself() || !is_same_place(resume.parent_path(), series)) return;
  for (const SeriesEntry& entry : list_series(series)) {
    if (entry.is_partial || !entry.origin) continue;
    if (entry.path.filename() == resume.filename() || is_of_own_batch_job(entry, options)) return;
    const std::string& job = entry.origin->lineage.batch_job.id;
    throw SnapshotError(fmt::format(
        "the job has been requeued, but {} has saved {} since; submit it again, with the snapshot "
        "that is wanted in HOLDFAST_RESTORE",
        job.empty() ? "another store" : "batch job " + job, quoted_path(entry.path)));
  }
}

// Ranks from which a wrapper hides `launch`'s variables get a requeue's snapshot in
// HOLDFAST_RESTORE.
bool is_wrapped_resume(const fs::path& snapshot, const RankOptions& options) {
  const std::optional<RunningLaunch> launch = LauncherMarks(options.config.dir).running_launch();
  if (!launch || !options.owner || launch->job.run == 1 || !options.launch_resume.empty())
    return false;
  const std::optional<StoreOwner> saver = read_owner(snapshot);
  return saver && saver->stage == launch->stage && saver->turn != launch->turn;
}

// If its notes are lost, `launch` cannot tell that a stage had a store in HOLDFAST_DIR which had
// yet to save.
void refuse_side_store(const fs::path& snapshot, const RankOptions& options) {
  const std::optional<RunningLaunch> launch = LauncherMarks(options.config.dir).running_launch();
  if (!launch || !options.owner || launch->job.run == 1 || launch->is_chained) return;
  const std::optional<StoreOwner> saver = read_owner(snapshot);
  if (!saver || saver->is_main || saver->stage != launch->stage ||
      was_saved_from(snapshot, options.config.dir))
    return;
  throw SnapshotError(fmt::format(
      "the job has been requeued, but {} is of a store that this stage had opened outside "
      "HOLDFAST_DIR; submit the job again, with that snapshot in HOLDFAST_RESTORE if it is wanted",
      quoted_path(snapshot)));
}

// In a chain, a store that this launch opened elsewhere may have carried on from the requeue's
// snapshot, and then pruned it.
std::string resume_or_heir(const RankOptions& options) {
  const std::optional<RunningLaunch> launch = LauncherMarks(options.config.dir).running_launch();
  std::error_code error;
  if (!launch || !launch->is_chained || fs::exists(options.launch_resume, error) || error)
    return options.launch_resume;
  const auto is_of_turn = [&](const SeriesEntry& entry) {
    return entry.owner && entry.owner->turn == launch->turn;
  };
  return newest_in_series(options.series.directory, {is_of_turn, options.config.log})
      .value_or(options.launch_resume);
}

// Whether that store is there to say what becomes of its data.
bool still_answers(const Tenant& tenant, const RankOptions& options) {
  if (options.system_job.supersedes(tenant.batch_job)) return false;
  const std::string directory = where_to_ask(options.series.directory, tenant);
  return !is_same_place(directory, options.config.dir) && job_answers(directory);
}

// The unsaved stores of the series that have opened. Each puts its record in its claim then.
std::vector<Tenant> tenants_with_writes(const fs::path& series, const BatchJob& job) {
  std::vector<Tenant> tenants = unsaved_tenants(series);
  std::erase_if(tenants, [&](const Tenant& tenant) {
    if (has_unsaved_forerunner(series / tenant.claim)) return false;
    try {
      const std::optional<JobRecord> claimed = Directory(series / tenant.claim).read_job();
      if (!claimed) return !has_any_snapshot(series, tenant.claim);
      if (job.supersedes(tenant.batch_job)) return false;  // Its directory may hang.
      const std::optional<JobRecord> own = Directory(tenant.directory).read_job();
      return own && own->secret == claimed->secret && own->has_failed_to_restore();
    } catch (const StartError&) {
      return false;
    }
  });
  return tenants;
}

// A periodic snapshot has no other use, so whoever asks for those has agreed to go back to one.
bool may_go_back(const RankOptions& options) { return options.series.every > Duration{}; }

[[noreturn]] void refuse_to_go_back(std::string_view event, const std::optional<fs::path>& to) {
  const std::string state = to ? quoted_path(*to) + " may lack" : "there is no snapshot with the";
  throw SnapshotError(fmt::format(
      "{}, and {} writes that were acknowledged: {}; start the job anew, {}. {}", event, state,
      what_is_missing(to),
      to ? "with that snapshot in HOLDFAST_RESTORE if it is wanted" : "without HOLDFAST_RESTORE",
      kHowToGoBack));
}

// A handler of SIGTERM may open a store that saves itself, as its close does so.
void refuse_if_job_is_ending(const RankOptions& options) {
  if (options.series.saves_itself()) return;
  if (options.launch_notes.empty() || !has_noted_ending(options.launch_notes)) return;
  throw SnapshotError("the job is being ended, so a store that opened now would not be saved");
}

// `launch` has put a requeue's snapshot in the place of the user's HOLDFAST_RESTORE.
std::string as_the_user_told(const RankOptions& options) {
  const std::optional<RunningLaunch> launch = LauncherMarks(options.config.dir).running_launch();
  std::string told = launch && launch->is_chained
                         ? options.series.directory
                         : of_own_job(process_environment)(kUsersRestoreVariable);
  std::error_code ignored;
  if (!fs::is_directory(told, ignored)) return told;
  if (const auto newest = newest_of_all(told, options.config.log)) return *newest;
  return is_same_place(told, options.series.directory) ? "" : told;
}

// Not only in the log, as that is off by default.
void announce_going_back(const std::optional<fs::path>& to) {
  const std::string line =
      fmt::format("holdfast: the job goes back to {}, as HOLDFAST_SNAPSHOT_EVERY allows: {}\n",
                  to ? quoted_path(*to) : "an empty store", what_is_missing(to));
  if (pollfd error{.fd = STDERR_FILENO, .events = POLLOUT};
      poll(&error, 1, 0) == 1 && error.revents == POLLOUT) {
    [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, line.data(), line.size());
  }
}

constexpr std::string_view kChainHasBroken = "the last store to save in HOLDFAST_RESTORE has died";

// The chooser looks after the others, and a series loses its newest snapshot only to a newer one.
void refuse_if_behind(const SeriesExtent& other, const RankConfig& config) {
  if (other.newest == 0 || newest_published(other.directory) >= other.newest) return;
  list_series(other.directory);  // Throws if this node cannot read it.
  throw SnapshotError(fmt::format(
      "rank {} sees {}, but rank {} on {:?} does not; check that all nodes have mounted that file "
      "system",
      other.rank.value, quoted_path(fs::path(other.directory) / series_name(other.newest)),
      config.programs_rank().value, config.site.node));
}

}  // namespace

OutsetChooser::OutsetChooser(const RankOptions& options, Tenancy& tenancy)
    : options_(options), tenancy_(tenancy) {
  std::error_code ignored;  // The rank that chooses tries again, and then reports it.
  if (options.series.saves_itself()) fs::create_directories(options.series.directory, ignored);
  if (options.restore.empty()) return;
  const fs::path named = options.restore;
  // If this node cannot tell, it has an unreadable snapshot, which agrees with a series too.
  std::error_code error;
  names_series_ =
      !exists(named / kManifestName, error) &&
      (fs::absolute(named) == options.series.directory || (!error && is_directory(named, ignored)));
  if (!names_series_) named_.emplace(options.restore);
}

void OutsetChooser::configure(RankConfig& config) const {
  config.has_series = options_.series.saves_itself();
  if (names_series_) config.snapshot_id = kNewestInSeries;
  if (named_) {
    config.snapshot_id = named_->is_unreadable() ? kUnreadSnapshot : named_->snapshot_id();
    config.first_generation = named_->first_generation();
  }
  config.has_snapshot = [this](const RestoreSource& source) {
    return find(source).problem().empty();
  };
  config.look_at_series = [this] { return look_at_series(); };
  config.choose_outset = [this](const OutsetQuestion& question) {
    try {
      return choose(question);
    } catch (const UnreadableSnapshot& error) {
      // Rank 0 is the first to save, so the job would run only to lose its work.
      if (options_.config.rank == 0 && options_.series.saves_itself() && !tenancy_.sees_claim()) {
        throw StartError(error.what());
      }
      throw CannotChoose(error.what());
    } catch (const SnapshotError& error) {
      throw StartError(error.what());
    }
  };
}

SeriesExtents OutsetChooser::look_at_series() const {
  const SeriesOptions& series = options_.series;
  const Rank self{options_.config.rank};
  std::error_code ignored;
  const fs::path restore = fs::absolute(options_.restore, ignored);
  const uint64_t newest = newest_published(restore);
  SeriesExtents seen{{series.directory, 0, self}, {restore, newest, self}};
  if (series.saves_itself()) {
    seen.series.newest = restore == series.directory ? newest : newest_published(series.directory);
  }
  const fs::path here = fs::current_path(ignored);
  for (SeriesExtent* each : {&seen.series, &seen.restore}) {
    each->from_here = fs::path(each->directory).lexically_relative(here);
  }
  return seen;
}

Outset OutsetChooser::choose(const OutsetQuestion& question) const {
  const auto& [dead, furthest, meeting] = question;
  const SeriesOptions& series = options_.series;
  refuse_if_job_is_ending(options_);
  refuse_if_behind(furthest.series, options_.config);
  Outset outset{.plan = {series, {.batch_job = options_.system_job}}};
  outset.plan.owner = options_.owner;
  outset.plan.numbering = options_.config.numbering;
  std::vector<Tenant> unsaved;
  if (series.saves_itself()) {
    // So that a job which could never save fails now, and not hours later.
    std::error_code error;
    fs::create_directories(series.directory, error);
    if (error) throw SnapshotError("create HOLDFAST_SNAPSHOT_DIR", series.directory, error);
    if (dead && takes_place_of(*dead)) refuse_to_hide_successor(options_, *dead);
    // The claim that follows removes the evidence, and a second try must find it too.
    unsaved = tenants_with_writes(series.directory, options_.system_job);
    if (carries_series_on(dead) && !may_go_back(options_) &&
        !std::ranges::all_of(unsaved,
                             [&](const auto& each) { return still_answers(each, options_); }))
      refuse_to_go_back(kChainHasBroken, newest_of_all(series.directory, {}));
    tenancy_.take(outset.plan, options_.config, meeting);
    // One that was closing has saved meanwhile.
    std::erase_if(unsaved, [&](const Tenant& tenant) {
      return has_sealed_snapshot(series.directory, tenant.claim);
    });
    if (!unsaved.empty()) note_unsaved_forerunner(outset.plan);
    claim_series(series.directory, options_.system_job);
  }
  refuse_if_behind(furthest.restore, options_.config);
  const RestoreSource source = choose_source(dead);
  check_for_lost_writes(source, dead, !unsaved.empty());
  if (!source.path.empty()) {
    if (dead && source.reason == Reason::kStoreDied) {
      outset.plan.replaces =
          dead->launch != 0 ? dead->launch
                            : read_origin(source.path).value_or(SnapshotOrigin{}).lineage.launch;
    }
    outset.plan.source = identify(source);
    outset.first_generation = outset.plan.source.first_generation;
    if (named_) refuse_side_store(source.path, options_);
    if (named_ && is_wrapped_resume(source.path, options_))
      refuse_to_hide_later_job(options_, source.path);
  }
  if (!series.directory.empty()) {
    trace_lineage(outset.plan.lineage, series.directory, outset.plan.source);
  }
  refuse_if_job_is_ending(options_);  // The choice may have taken long.
  return outset;
}

// Whether it takes whatever is newest in its own series, as each job of a chain does.
bool OutsetChooser::carries_series_on(const std::optional<DeadJob>& dead) const {
  return names_series_ && is_same_place(options_.restore, options_.series.directory) &&
         options_.launch_resume.empty() && !(dead && takes_place_of(*dead));
}

// A snapshot that the user has named is wanted, and `launch` has judged that of a requeue.
void OutsetChooser::check_for_lost_writes(const RestoreSource& source,
                                          const std::optional<DeadJob>& dead,
                                          bool follows_unsaved) const {
  const bool has_died = dead && source.reason == Reason::kStoreDied;
  if (has_died) {
    const SnapshotOrigin origin = read_origin(source.path).value_or(SnapshotOrigin{});
    const bool is_its_own =
        dead->launch != 0 ? origin.lineage.launch == dead->launch : !follows_unsaved;
    if (is_sealed(fs::path(source.path)) && is_its_own) return;
  } else if (!follows_unsaved || !carries_series_on(dead)) {
    return;
  }
  const auto to = source.path.empty() ? std::nullopt : std::optional<fs::path>(source.path);
  if (may_go_back(options_)) return announce_going_back(to);
  if (has_died) LauncherMarks(options_.config.dir).mark_lost(dead->launch);
  refuse_to_go_back(has_died ? "all ranks of the job have died" : kChainHasBroken, to);
}

RestoreSource OutsetChooser::identify(const RestoreSource& chosen) const {
  const Restore restore =
      named_ && chosen.path == options_.restore && chosen.reason == Reason::kNamed
          ? *named_
          : Restore(chosen.path);
  if (restore.is_unreadable()) throw UnreadableSnapshot(restore.problem());
  if (!restore.problem().empty()) throw SnapshotError(restore.problem());
  return {restore.snapshot_id(), fs::absolute(chosen.path),  chosen.reason,
          restore.last_reset(),  restore.first_generation(), restore.reset_ranges()};
}

RestoreSource OutsetChooser::choose_source(const std::optional<DeadJob>& dead) const {
  const std::string& resume = options_.launch_resume;
  if (dead && takes_place_of(*dead)) {
    if (std::string own = newest_own(*dead); !own.empty()) {
      if (dead->launch == 0 && !options_.owner && !has_died_here(own, options_)) {
        throw SnapshotError(fmt::format(
            "all ranks are restarts (HOLDFAST_RESTARTS), but no job is on record in {}, so {} may "
            "or may not be theirs; start the job anew, with HOLDFAST_RESTORE to resume from it",
            quoted_path(options_.config.dir), quoted_path(own)));
      }
      return {.path = std::move(own), .reason = Reason::kStoreDied};
    }
    if (dead->launch != 0) return {.path = source_of(*dead), .reason = Reason::kStoreDied};
  }
  // After a requeue the first store resumes, whatever the program names.
  if (!resume.empty() && !has_noted_open_store(options_.launch_notes)) {
    std::string own = resume_or_heir(options_);
    refuse_to_hide_later_job(options_, own);
    return {.path = std::move(own), .reason = Reason::kRequeued};
  }
  // A later one that names nothing gets what the user had set, as it would in any other run.
  if (!resume.empty() && options_.restore == resume)
    return {.path = as_the_user_told(options_), .reason = Reason::kRequeued};
  return {.path = as_told()};
}

// Restarted ranks may also have failed before their first `open`, or be at a later one.
bool OutsetChooser::takes_place_of(const DeadJob& dead) const {
  const LauncherMarks marks(options_.config.dir);
  if (dead.launch == 0) {
    std::error_code ignored;
    if (marks.is_unused() || fs::equivalent(options_.restore, options_.series.directory, ignored))
      return false;
    // A rank 0 in its first life may itself have closed the last store, and tidied up.
    const std::string own = dead.restarts == 0 ? newest_own(dead) : "";
    const std::optional<SnapshotOrigin> origin = own.empty() ? std::nullopt : read_origin(own);
    return !(origin && origin->sealed_in != 0 && marks.has_lived(origin->lineage.launch, 0));
  }
  return std::to_string(dead.launch) != options_.earlier_launch &&
         !(dead.has_finished && marks.has_lived(dead.launch, dead.restarts));
}

// The newest snapshot with this store's identity, or nothing. That is the dead store's if one
// is on record, or else its owner's. With neither, any of its batch job's run may be its own.
std::string OutsetChooser::newest_own(const DeadJob& dead) const {
  const auto is_own = [&](const SeriesEntry& entry) {
    if (dead.launch != 0) {
      return is_saved_by(entry, dead.launch) ||
             (dead.snapshot_id != 0 && Restore(entry.path).snapshot_id() == dead.snapshot_id);
    }
    if (const std::optional<StoreOwner>& own = options_.owner) {
      // A store that had to create its HOLDFAST_DIR did not count as the main one.
      return entry.owner && entry.owner->turn == own->turn &&
             (entry.owner->is_main || !own->is_main ||
              was_saved_from(entry.path, options_.config.dir));
    }
    return entry.origin && entry.origin->lineage.batch_job == options_.system_job;
  };
  if (options_.series.directory.empty()) return {};
  const auto newest = newest_in_series(options_.series.directory, {is_own, options_.config.log});
  refuse_newer_names(options_.series.directory, newest, [&](const fs::path& named) {
    const std::optional<SnapshotOrigin> origin = read_origin(named);
    return origin && origin->lineage.launch == dead.launch;
  });
  return newest.value_or("");
}

// The snapshot that a dead store was started from. Throws if there is none.
std::string OutsetChooser::source_of(const DeadJob& dead) const {
  if (dead.snapshot_id != 0) {
    for (const std::string& path : {options_.launch_resume, as_told()}) {
      if (!path.empty() && Restore(path).snapshot_id() == dead.snapshot_id) return path;
    }
  }
  LauncherMarks(options_.config.dir).mark_lost(dead.launch);
  throw SnapshotError(
      "all ranks of the job have died with their data, and it has saved no snapshot to resume "
      "from. A restarted rank (HOLDFAST_RESTARTS) starts no empty store: start the job anew, with "
      "HOLDFAST_SNAPSHOT_DIR and HOLDFAST_SNAPSHOT_EVERY");
}

// Empty if the job is to start empty.
std::string OutsetChooser::as_told() const {
  std::error_code ignored;
  if (!fs::is_directory(options_.restore, ignored)) return options_.restore;
  refuse_if_being_closed(options_.restore);
  // A series may have begun as a copy of one snapshot, which those in it then outdate.
  if (const auto newest = newest_of_all(options_.restore, options_.config.log)) {
    return *newest;
  }
  if (!names_series_) return options_.restore;
  return fs::equivalent(options_.restore, options_.series.directory, ignored) ? ""
                                                                              : options_.restore;
}

Restore OutsetChooser::find(const RestoreSource& source) const {
  if (named_ && named_->snapshot_id() == source.id) return *named_;
  if (named_ && named_->is_unreadable() && source.reason == Reason::kNamed) return *named_;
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
