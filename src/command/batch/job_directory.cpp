#include "command/batch/job_directory.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <thread>

#include "base/checksum.h"
#include "client/config/launch_variables.h"
#include "client/config/options.h"
#include "client/config/spelling.h"
#include "client/policy/tenancy.h"
#include "command/batch/earlier_runs.h"
#include "command/batch/scheduler.h"
#include "command/batch/unsaved_writes.h"
#include "command/system/files.h"
#include "command/system/say.h"
#include "node/directory/directory.h"
#include "node/directory/launcher_marks.h"
#include "node/directory/store_reports.h"
#include "snapshot/series.h"
#include "snapshot/writer.h"

namespace holdfast::tools {
namespace {

constexpr std::string_view kSeriesVariable = "HOLDFAST_SNAPSHOT_DIR";
constexpr core::Duration kLongestJobEnding = std::chrono::minutes(5);

// NFS may give our files another owner, such as `nobody`. A new file shows which.
bool is_owned_by_us(const std::filesystem::path& directory) {
  const std::optional<uint32_t> owner = owner_of(directory / ".");
  if (owner == geteuid() || owner == 0) return true;
  const std::filesystem::path probe = directory / (".holdfast.owner." + core::unique_suffix());
  create_file(probe);
  const bool is_ours = owner_of(probe) == owner;
  remove(probe);
  return is_ours;
}

// The owner of a directory can replace what is in it, such as the orders that the tasks run.
void make_own_directory(const std::filesystem::path& path) {
  std::error_code error;
  create_directories(path, error);
  if (error) {
    throw std::runtime_error(fmt::format(
        "cannot create {:?}: {}; submit the job from a directory that all nodes can write, or "
        "set HOLDFAST_DIR to one",
        path.native(), error.message()));
  }
  const bool is_foreign_link =
      is_symlink(path) && owner_of(path) != 0 && owner_of(path) != geteuid();
  if (!is_foreign_link && is_owned_by_us(path)) return;
  throw std::runtime_error(fmt::format(
      "{:?} belongs to user {}, not to this one ({}); set HOLDFAST_DIR to a directory of your own",
      path.native(), owner_of(is_foreign_link ? path : path / ".").value_or(0), geteuid()));
}

// If that store is only silent, the ranks' own start refuses it later.
void refuse_if_in_use(const std::filesystem::path& path, const core::JobRecord& record,
                      const core::BatchJob& job) {
  if (record.finished || record.superseded_by(job)) return;
  try {
    core::attach({.dir = path, .timeout = std::chrono::seconds(2)});
  } catch (const core::StartError&) {
    return;
  }
  const std::string id = record.identity ? record.identity->batch_job.id : "";
  throw std::runtime_error(fmt::format(
      "the store of {} still runs in {:?}; unset HOLDFAST_DIR before you submit, or give each job "
      "its own",
      id.empty() ? "another job" : "batch job " + id, path.native()));
}

// Slurm starts the next job of a chain while the last is completing, and its ranks may yet save. A
// job that runs is never waited for, or this one would take the series between two of its stages.
void await_ending_tenants(const std::filesystem::path& series, const core::BatchJob& job,
                          const Scheduler& scheduler) {
  const auto deadline = std::chrono::steady_clock::now() + kLongestJobEnding;
  for (const core::Tenant& tenant : core::tenants_of(series)) {
    const std::string& id = tenant.batch_job.id;
    if (id.empty() || id == job.id) continue;
    const auto is_ending = [&] {
      return std::chrono::steady_clock::now() < deadline && scheduler.is_ending(id) &&
             core::job_answers(core::where_to_ask(series, tenant));
    };
    if (!is_ending()) continue;
    say("Waiting for {} to end job {}, whose store still runs.\n", scheduler.name(), id);
    while (is_ending()) std::this_thread::sleep_for(std::chrono::seconds(2));
  }
}

// A launch requeues or cancels the whole job, so it must be the only one. The directory tells the
// jobs of two clusters apart. Another user may hold the name, and that must stop nothing.
core::Presence claim_for_launch(const std::string& run_name, const std::filesystem::path& home) {
  const std::string name =
      fmt::format("holdfast-script/{}/{:x}", run_name, core::hash_of(home.native()));
  core::Presence claim(name);
  if (claim.is_held()) return claim;
  std::this_thread::sleep_for(std::chrono::seconds(1));  // Its holder may have yet to listen.
  if (!core::PresenceWatch(name).exists()) return core::Presence(name);
  throw std::runtime_error(
      "another launch of this job still runs, and either may have to requeue or cancel the job; "
      "wait for it, or submit each as a job of its own");
}

// One that the next run finds, even if it has another HOLDFAST_DIR.
std::filesystem::path lasting_folder(std::filesystem::path folder,
                                     const std::filesystem::path& within) {
  try {
    make_own_directory(folder);
  } catch (const std::runtime_error&) {
    make_own_directory(folder = within);
  }
  return folder;
}

Invocation invocation_of(const Orders& orders, const std::string& series) {
  if (!orders.stage.empty()) return {.name = orders.stage};
  // A script that ends in `exec` can have only one such launch in a run, whatever its command.
  if (orders.is_script) return {.series = series};
  return {
      .series = series,
      .command = fmt::format("{:?} {}", std::filesystem::current_path().native(), orders.command)};
}

[[noreturn]] void refuse_to_go_back(const std::optional<std::filesystem::path>& snapshot) {
  const std::string state =
      snapshot ? fmt::format("{:?} may lack writes that were acknowledged", snapshot->native())
               : "this stage has no snapshot, and would lack writes that were acknowledged";
  throw std::runtime_error(
      fmt::format("the job has been requeued, but {}: {}; submit it again{}. {}", state,
                  core::what_is_missing(snapshot),
                  snapshot ? ", with that snapshot in HOLDFAST_RESTORE if it is wanted" : "",
                  core::kHowToGoBack));
}

void resume_after_requeue(const core::RunningLaunch& launch, const EarlierRuns& runs,
                          bool may_go_back, JobDirectory& made) {
  core::claim_series(made.series, launch.job);
  const std::optional<core::SeriesEntry> newest =
      runs.newest_snapshot(launch.is_chained, made.news);
  const auto path = newest ? std::optional(newest->path) : std::nullopt;
  core::refuse_newer_names(made.series, path, [&](const std::filesystem::path& named) {
    const std::optional<core::StoreOwner> owner = core::read_owner(named);
    return owner && owner->stage == launch.stage &&
           core::read_origin(named).value_or(core::SnapshotOrigin{}).lineage.batch_job.id ==
               launch.job.id;
  });
  const bool goes_back = !runs.has_every_write(newest, launch.is_chained);
  if (goes_back && !may_go_back && !runs.saved_periodically(newest)) refuse_to_go_back(path);
  if (path) {
    made.environment[core::kRestoreVariable] = *path;
    made.environment[core::kLaunchResumeVariable] = *path;
    // In a chain, every store is meant to carry on from the one before.
    if (!launch.is_chained) {
      made.environment[core::kResumedDirVariable] = runs.launch_directory_of(*path);
    }
    made.news.push_back(fmt::format("resuming from {:?}", path->native()));
  } else {
    made.news.push_back(
        fmt::format("the job has been requeued, but this stage has saved no snapshot in {:?}; it "
                    "starts from the beginning",
                    made.series));
  }
  if (!goes_back) return;
  made.news.push_back(core::what_is_missing(path));
  say("holdfast: the job goes back, as HOLDFAST_SNAPSHOT_EVERY allows: {}\n", made.news.back());
}

// So that nobody learns of it only at the requeue.
void note_lack_of_token(const Orders& orders, JobDirectory& made) {
  const std::string lack = fmt::format(
      "this job has no token, and so could not resume after a requeue. {}", kHowToGiveToken);
  if (orders.requeues) throw std::runtime_error("--requeue is given, but " + lack);
  made.news.push_back(lack);
}

}  // namespace

JobDirectory prepare_job_directory(const core::BatchJob& job, const JobToken& token,
                                   const Orders& orders) {
  namespace fs = std::filesystem;
  const core::Environment variable = core::of_own_job(core::process_environment);
  // The ranks would not notice a misspelt HOLDFAST_SNAPSHOT_DIR, as they are given the default.
  holdfast_options may_have_options = holdfast_default_options();
  may_have_options.topology = may_have_options.domain = may_have_options.restore = "any";
  may_have_options.copies = 1;
  core::refuse_misspelt_settings(may_have_options, environ);
  const std::string named = variable("HOLDFAST_DIR");
  const std::unique_ptr<Scheduler> scheduler = scheduler_for(orders);
  const fs::path home = scheduler->submit_directory();
  const fs::path parent = named.empty() ? home : fs::absolute(named);
  JobDirectory made{.run_name = run_name(job)};
  if (token.text.empty()) note_lack_of_token(orders, made);
  made.path = named.empty() ? parent / ("holdfast-" + made.run_name) : parent;
  make_own_directory(made.path);
  made.claim.emplace(claim_for_launch(made.run_name, home));
  const core::BatchJob store_job = core::batch_job_of(variable);
  made.store_job = store_job.id;
  if (const std::optional<core::JobRecord> record = core::Directory(made.path).read_job()) {
    refuse_if_in_use(made.path, *record, store_job);
    made.earlier_launch = record->launch().value;
  } else {
    core::LauncherMarks(made.path).mark_unused();
  }

  const fs::path within = parent / ("holdfast-" + job.id);
  const bool is_default = variable(kSeriesVariable.data()).empty();
  const core::SeriesOptions series = core::series_options([&](const char* name) {
    return name == kSeriesVariable && is_default ? (within / "snapshots").native() : variable(name);
  });
  if (is_default) make_own_directory(within);
  await_ending_tenants(series.directory, job, *scheduler);
  const bool saves_itself =
      !is_default || series.every > core::Duration{} || !variable("HOLDFAST_SNAPSHOT_KEEP").empty();
  made.lasting = lasting_folder(home / within.filename(), within);
  const std::string restore = variable(core::kRestoreVariable);
  const EarlierRuns runs(made.lasting, job, token,
                         invocation_of(orders, is_default ? "" : series.directory), orders,
                         EarlierRuns::Places{series.directory, restore, made.path});
  made.series = series.directory;
  made.first_run = runs.first_run();
  const bool may_go_back = series.every > core::Duration{};
  made.stage_file = runs.stage_file();
  made.exit = runs.plan_exit();
  core::RunningLaunch launch = runs.launch();
  launch.is_chained = core::is_same_place(restore, series.directory);
  made.environment = {{"HOLDFAST_DIR", made.path},
                      {core::kLaunchDirVariable, made.path},
                      {std::string(kSeriesVariable), saves_itself ? series.directory : ""},
                      {core::kLaunchSeriesVariable, series.directory},
                      {core::kLaunchNotesVariable, runs.notes()},
                      {core::kLaunchStageVariable, launch.stage},
                      {core::kLaunchTurnVariable, launch.turn},
                      {core::kLaunchResumeVariable, ""},
                      {core::kResumedDirVariable, ""},
                      {core::kUsersRestoreVariable, restore}};
  made.environment.merge(core::changes_for_own_job(core::process_environment));
  try {
    if (job.run > made.first_run) resume_after_requeue(launch, runs, may_go_back, made);
  } catch (const std::exception&) {
    runs.withdraw();
    record_exit(made.exit, true);
    throw;
  }
  core::LauncherMarks(made.path).mark_running(launch);
  core::ReportFolder(made.path, launch.turn).create();
  return made;
}

}  // namespace holdfast::tools
