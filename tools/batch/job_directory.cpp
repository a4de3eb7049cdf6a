#include "tools/batch/job_directory.h"

#include <fmt/format.h>
#include <unistd.h>

#include "config/options.h"
#include "directory/directory.h"
#include "snapshot/series.h"
#include "snapshot/series_entries.h"
#include "snapshot/writer.h"
#include "tools/system/files.h"
#include "wire/codec.h"

namespace holdfast::tools {
namespace {

constexpr std::string_view kSeriesVariable = "HOLDFAST_SNAPSHOT_DIR";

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

// Returns where the job's runs have saved, latest first. The script may name a new directory in
// each run, so the list is kept in the directory of submission, if that can be written.
std::vector<std::string> remember_series(const core::BatchJob& job, const std::string& series) {
  const std::filesystem::path folder =
      std::filesystem::absolute(core::process_environment("SLURM_SUBMIT_DIR")) /
      ("holdfast-" + job.id);
  const std::filesystem::path list = folder / "series";
  std::vector<std::string> all;
  try {
    make_own_directory(folder);
  } catch (const std::runtime_error&) {
    return {series};
  }
  if (job.run > 1 && exists(list)) all = core::decode<decltype(all)>(read_file(list)).value_or(all);
  if (!all.empty() && all.front() == series) return all;
  std::erase(all, series);
  all.insert(all.begin(), series);
  try {
    write_file(folder / "series.new", core::encode(all));
    rename(folder / "series.new", list);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): most jobs never need it.
  }
  return all;
}

// The newest snapshot that an earlier run of the job has saved. The last release recorded no
// origins, and noted in `mark` which snapshot was there before the job.
std::optional<std::filesystem::path> newest_of(const core::BatchJob& job, const std::string& series,
                                               const std::filesystem::path& mark,
                                               std::vector<std::string>& news) {
  std::optional<uint64_t> before;
  if (exists(mark)) {
    before =
        core::series_number(std::filesystem::path(read_file(mark)).filename().native()).value_or(0);
  }
  const auto is_its_own = [&](const core::SeriesEntry& entry) {
    return entry.origin ? entry.origin->lineage.batch_job.id == job.id
                        : before && entry.number > *before;
  };
  return core::newest_in_series(
      series, {is_its_own, [&](std::string_view line) { news.emplace_back(line); }});
}

}  // namespace

JobDirectory prepare_job_directory(const core::BatchJob& job) {
  namespace fs = std::filesystem;
  const auto variable = core::process_environment;
  const std::string named = variable("HOLDFAST_DIR");
  const fs::path parent = fs::absolute(named.empty() ? variable("SLURM_SUBMIT_DIR") : named);
  JobDirectory made{.run_name = job.run > 1 ? fmt::format("{}.{}", job.id, job.run - 1) : job.id};
  made.path = named.empty() ? parent / ("holdfast-" + made.run_name) : parent;
  make_own_directory(made.path);
  const core::BatchJob store_job = core::batch_job_of(variable);
  made.store_job = store_job.id;
  if (const std::optional<core::JobRecord> record = core::Directory(made.path).read_job()) {
    refuse_if_in_use(made.path, *record, store_job);
    made.earlier_launch = record->launch().value;
  }

  const fs::path within = parent / ("holdfast-" + job.id);
  const bool is_default = variable(kSeriesVariable.data()).empty();
  const core::SeriesOptions series = core::series_options([&](const char* name) {
    return name == kSeriesVariable && is_default ? (within / "snapshots").native() : variable(name);
  });
  if (is_default) make_own_directory(within);
  const bool saves_itself =
      !is_default || series.every > core::Duration{} || !variable("HOLDFAST_SNAPSHOT_KEEP").empty();
  made.environment = {{"HOLDFAST_DIR", made.path},
                      {std::string(kSeriesVariable), saves_itself ? series.directory : ""},
                      {core::kLaunchSeriesVariable, series.directory},
                      {core::kLaunchResumeVariable, ""}};
  const std::vector<std::string> all_series = remember_series(job, series.directory);
  if (job.run == 1) return made;

  for (const std::string& each : all_series) {
    if (each == series.directory || fs::exists(each)) core::claim_series(each, job);
    const auto newest = newest_of(job, each, within / "earlier-snapshot", made.news);
    if (!newest) continue;
    made.environment["HOLDFAST_RESTORE"] = made.environment[core::kLaunchResumeVariable] = *newest;
    made.news.push_back(fmt::format("resuming from {:?}", newest->native()));
    return made;
  }
  made.news.push_back(fmt::format(
      "the job has been requeued, but has saved no snapshot in {:?}; it starts from the beginning",
      series.directory));
  return made;
}

}  // namespace holdfast::tools
