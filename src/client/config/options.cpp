#include "client/config/options.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/user_input.h"
#include "client/config/launch_variables.h"
#include "client/config/memory.h"
#include "client/config/prefix_limits.h"
#include "client/config/site.h"
#include "client/config/sources.h"
#include "client/config/store_owner.h"
#include "client/config/storers.h"
#include "node/bootstrap/memory_shares.h"
#include "snapshot/series_entries.h"

namespace holdfast::core {
namespace {

constexpr uint32_t kMostRequeues = 1 << 30;
constexpr uint32_t kMostSnapshotsKept = 1'000'000;
constexpr Duration kOpenTimeout = std::chrono::seconds(300);

std::string directory(const holdfast_options& options, const Sources& sources) {
  const Setting dir = sources.text("dir", options.dir);
  if (!dir.given() && options.all_gather == nullptr) {
    throw std::invalid_argument(
        "HOLDFAST_DIR is not set; set it to a directory that all ranks can read, or start the "
        "program with `holdfast run`");
  }
  return dir.text;
}

void read_place(const holdfast_options& options, const Sources& sources, const Launcher* launcher,
                RankConfig& config) {
  Setting rank = sources.number("rank", options.rank, -1);
  Setting size = sources.number("size", options.size);
  if (launcher != nullptr && !rank.given()) rank = sources.variable(launcher->rank);
  if (launcher != nullptr && !size.given()) size = sources.variable(launcher->size);
  if (!size.given() && sources.variable("PALS_RANKID").given()) {
    throw std::invalid_argument(
        "PALS does not say how many ranks it started; set HOLDFAST_SIZE to mpiexec's -n");
  }
  if (!rank.given() || !size.given()) {
    throw std::invalid_argument(
        fmt::format("{} is not set, and neither Slurm, Open MPI, PMI, PALS, Flux nor torchrun "
                    "started this process; "
                    "set HOLDFAST_RANK and HOLDFAST_SIZE, or use a launcher or `holdfast run`",
                    rank.given() ? size.source : rank.source));
  }
  config.size = size.as_number(1, kMaxRanks);
  config.rank = rank.as_number(0, kMaxRanks);
  if (config.rank >= config.size) {
    rank.refuse(fmt::format("a rank must be below the size, and {} is {}", size.source, size.text));
  }
}

// The outermost system's ID, as one allocation may start a job's ranks in several steps.
BatchJob read_system_job(const Sources& sources) {
  if (const Setting job = sources.variable("SLURM_JOB_ID"); job.given()) {
    const Setting restarts = sources.variable("SLURM_RESTART_COUNT");
    return {job.as_name(), 1 + (restarts.given() ? restarts.as_number(0, kMostRequeues) : 0)};
  }
  if (const Setting both = sources.variable(kLaunchRunVariable); both.given()) {
    const size_t colon = both.text.find(':');
    return {Setting{both.source, both.text.substr(colon + 1)}.as_name(),
            static_cast<uint32_t>(
                Setting{both.source, both.text.substr(0, colon)}.as_number(1, kMostRequeues))};
  }
  if (const Setting job = sources.variable("LSB_JOBID"); job.given()) {
    // The elements of an LSF array share their ID.
    const std::string index = sources.variable("LSB_JOBINDEX").as_name();
    return {index.empty() || index == "0" ? job.as_name()
                                          : fmt::format("{}[{}]", job.as_name(), index)};
  }
  for (const char* name : {"PBS_JOBID", "FLUX_ENCLOSING_ID", "FLUX_JOB_ID"}) {
    if (const Setting job = sources.variable(name); job.given()) return {job.as_name()};
  }
  return {};
}

BatchJob read_batch_job(const Sources& sources) {
  const Setting job = sources.text("job", nullptr);
  if (!job.given()) return read_system_job(sources);
  return {job.text == kNoBatchJob ? "" : job.as_name()};
}

// What the launcher says is about the store in its own directory, and not about another.
bool is_launchers_store(const std::string& dir, const Sources& sources) {
  std::error_code ignored;
  return std::filesystem::equivalent(dir, sources.variable("HOLDFAST_DIR").text, ignored);
}

// One of another size in another directory, which some ranks open beside the job's.
bool is_private_store(const RankConfig& config, const Sources& sources) {
  const Setting size = sources.variable("HOLDFAST_SIZE");
  const bool has_other_ranks = sources.variable("HOLDFAST_MEMBER").given() ||
                               (size.given() && size.text != std::to_string(config.size));
  return has_other_ranks && !is_launchers_store(config.dir, sources);
}

// Nothing for a store that is not the one which the launcher restarts this process for.
std::optional<uint32_t> read_restarts(const RankConfig& config, const Sources& sources) {
  const Setting restarts = sources.variable("HOLDFAST_RESTARTS");
  if (!restarts.given() || is_private_store(config, sources) ||
      sources.variable("HOLDFAST_MEMBER").given()) {
    return std::nullopt;
  }
  return restarts.as_number(0, kMostRequeues);
}

void read_budgets(const holdfast_options& options, const Sources& sources, RankConfig& config) {
  if (const Setting copies = sources.number("copies", options.copies); copies.given()) {
    config.copies = copies.as_number(kMinCopies, kMaxCopies);
  }
  if (const Setting links = sources.number("links", options.links); links.given()) {
    config.settings.link_budget = links.as_number(1, kMaxRanks);
    config.settings.spare_links = 0;
  }
  if (const Setting memory = sources.text("memory", options.memory); memory.given()) {
    config.settings.memory_budget = memory.as_bytes(kLeastMemory);
  } else {
    config.has_default_budget = true;
  }
  config.settings.limits = prefix_limits_in(sources.text("limits", nullptr));
}

std::function<bool()> interrupted_of(const holdfast_options& options) {
  if (options.interrupted == nullptr) return {};
  return [options] { return options.interrupted(options.context) != 0; };
}

// Nothing rejoins a store that has no directory, so two such are different stores.
bool is_elsewhere(const OpenStore& other, const std::string& dir) {
  return dir.empty() || !is_same_place(other.dir, dir);
}

// As against a series. One that is named by its number may have been pruned.
bool names_snapshot(const std::filesystem::path& path, std::string_view file) {
  std::error_code ignored;
  return series_number((path / "").lexically_normal().parent_path().filename().native()) ||
         exists(path / file, ignored);
}

// Also through links whose target has been pruned, at which weakly_canonical stops.
std::filesystem::path final_target_of(std::filesystem::path path) {
  constexpr int kMostLinks = 40;
  std::error_code error;
  for (int links = 0; links < kMostLinks; ++links) {
    path = weakly_canonical(path, error);
    if (!path.has_filename()) path = path.parent_path();
    const std::filesystem::path target = read_symlink(path, error);
    if (error) break;
    path = path.parent_path() / target;
  }
  return path;
}

bool names_restore(const holdfast_options& options) {
  return options.restore != nullptr && *options.restore != '\0';
}

// Drops what a private store has only inherited. `jobs` is empty if that store is not known.
void leave_series_to_job(RankOptions& read, const holdfast_options& options, const Sources& sources,
                         const OpenStore& jobs) {
  const auto is_jobs = [&](const std::string& path) {
    return !path.empty() && (is_same_place(path, sources.variable(kLaunchResumeVariable).text) ||
                             is_same_place(path, sources.variable(kLaunchSeriesVariable).text) ||
                             is_same_place(path, jobs.series));
  };
  read.leaves_series_to_job = read.series.saves_itself() && is_jobs(read.series.directory);
  if (read.leaves_series_to_job) {
    read.series = {};
    read.config.restarts.reset();  // It has nothing to resume from when the job does.
  }
  if (names_restore(options) || is_same_place(read.restore, read.series.directory)) return;
  if (jobs.restore_variable && jobs.restore_variable != read.restore) return;
  const bool is_inherited =
      jobs.restore_variable || read.restore == sources.variable(kUsersRestoreVariable).text;
  const auto is_in_jobs = [&](const std::filesystem::path& snapshot) {
    // Another series may be a folder in the job's.
    return is_jobs((snapshot / "..").lexically_normal()) &&
           names_snapshot(snapshot, is_inherited ? kManifestName : kOriginName);
  };
  if (is_jobs(read.restore) || is_in_jobs(read.restore) ||
      is_in_jobs(final_target_of(read.restore))) {
    read.restore.clear();
  }
}

// Whether a requeued job's snapshot is known to be of a store in another directory than this one's.
bool is_resume_for_another(const RankOptions& read, const Sources& sources) {
  const auto is_in = [&](const char* variable) {
    return is_same_place(read.config.dir, sources.variable(variable).text);
  };
  // A store that does not save itself records no directory, so a wrapper may have moved it.
  return sources.variable(kResumedDirVariable).given() && !is_in(kResumedDirVariable) &&
         !is_in(kLaunchDirVariable) && (read.series.saves_itself() || !is_in("HOLDFAST_DIR"));
}

// A series has one store at a time, or each would resume from what the other has saved.
void choose_series(RankOptions& read, const holdfast_options& options, const Sources& sources,
                   std::span<const OpenStore> others) {
  std::error_code ignored;
  const std::string dir = std::filesystem::absolute(read.config.dir, ignored);
  const auto jobs = std::ranges::find_if(
      others, [&](const OpenStore& other) { return other.is_jobs && is_elsewhere(other, dir); });
  const Setting series = sources.variable(kLaunchSeriesVariable);
  const Setting resume = sources.variable(kLaunchResumeVariable);
  // It starts as in the first run. If it loaded the job's snapshot, it would also prune it.
  const bool is_side_store = is_resume_for_another(read, sources);
  if (is_side_store && !names_restore(options) && read.restore == resume.text) {
    read.restore = sources.variable(kUsersRestoreVariable).text;
    read.notes_of_resume_passed_over = sources.variable(kLaunchNotesVariable).text;
  }
  const bool is_jobs =
      !is_side_store && jobs == others.end() && is_launchers_store(read.config.dir, sources);
  if (jobs != others.end()) {
    leave_series_to_job(read, options, sources, *jobs);
  } else if (series.given() && is_private_store(read.config, sources)) {
    leave_series_to_job(read, options, sources, {});
  } else if (is_jobs && (series.given() || resume.given())) {
    if (read.series.directory.empty()) read.series = {.directory = series.text, .at_close = false};
    read.launch_resume = resume.text;
    read.launch_notes = sources.variable(kLaunchNotesVariable).text;
  }
  if (read.owner) read.owner->is_main = is_jobs;
  read.itself = {dir, read.series.saves_itself() ? read.series.directory : "", is_jobs,
                 sources.variable(kRestoreVariable).text};
  for (const OpenStore& other : others) {
    if (other.series.empty() || !is_same_place(other.series, read.itself.series) ||
        !is_elsewhere(other, dir))
      continue;
    const std::string store = other.dir.empty() ? "a store with no HOLDFAST_DIR"
                                                : fmt::format("the store in {:?}", other.dir);
    throw std::invalid_argument(
        fmt::format("{} is open and saves in {:?} already; give each store its own "
                    "HOLDFAST_SNAPSHOT_DIR, or open the job's store first, in HOLDFAST_DIR, or "
                    "close the other if its job has died",
                    store, other.series));
  }
}

// This comes last, as all else compares the size with the launcher's.
void choose_storers(RankOptions& read, const Sources& sources) {
  RankConfig& config = read.config;
  if (is_private_store(config, sources)) return;
  if (config.all_gather) {
    read.storers_to_place = read_storers(sources, config.size);
  } else {
    config.renumber(read_numbering(sources, config.size));
  }
}

}  // namespace

AllGather all_gather_of(const holdfast_options& options) {
  if (options.all_gather == nullptr) return {};
  return [options](const void* mine, void* all, size_t bytes) {
    if (options.all_gather(options.context, mine, all, bytes) != 0) {
      throw StartError("the ranks' all-gather failed; check that every rank calls open");
    }
  };
}

RankOptions rank_options(const holdfast_options& options, const Environment& environment,
                         std::span<const OpenStore> others) {
  const Environment own = of_own_job(environment);
  const Sources sources(own);
  const Launcher* launcher = find_launcher(environment);
  RankConfig config;
  config.dir = directory(options, sources);
  config.rendezvous = sources.text("rendezvous", nullptr).text;
  config.secret = sources.text("secret", nullptr).text;
  config.all_gather = all_gather_of(options);
  config.interrupted = interrupted_of(options);
  read_place(options, sources, launcher, config);
  config.batch_job = read_batch_job(sources);
  config.site = read_site(options, sources, launcher);
  config.node_is_default = !sources.text("node", options.node).given();
  config.address = sources.text("address", options.address).as_name();
  if (const Setting ports = sources.text("ports", options.ports); ports.given()) {
    config.ports = ports.as_ports();
  }
  read_budgets(options, sources, config);
  config.memory_limits = memory_limits(environment);
  const Setting timeout = sources.number("timeout", options.timeout);
  config.open_timeout = timeout.given() ? timeout.as_seconds() : kOpenTimeout;
  config.restarts = read_restarts(config, sources);
  config.turn = turn_in(config.dir, environment);
  RankOptions read{std::move(config), sources.text("restore", options.restore).text,
                   sources.text("log", options.log).as_choice({"stderr", "off"}) == 0,
                   series_options(environment), read_system_job(sources)};
  read.earlier_launch = sources.variable(kEarlierLaunchVariable).text;
  read.owner = find_store_owner(own, read.system_job, own("HOLDFAST_DIR"));
  choose_series(read, options, sources, others);
  choose_storers(read, sources);
  return read;
}

BatchJob batch_job_of(const Environment& environment) {
  return read_batch_job(Sources(environment));
}

BatchJob system_job_of(const Environment& environment) {
  return read_system_job(Sources(environment));
}

bool is_jobs_directory(const std::string& dir, const Environment& environment) {
  return is_launchers_store(dir, Sources(environment));
}

SeriesOptions series_options(const Environment& environment) {
  const Sources sources(environment);
  const Setting directory = sources.text("snapshot_dir", nullptr);
  const Setting every = sources.text("snapshot_every", nullptr);
  const Setting keep = sources.text("snapshot_keep", nullptr);
  if (!directory.given()) {
    if (!every.given() && !keep.given()) return {};
    (every.given() ? every : keep).refuse("set HOLDFAST_SNAPSHOT_DIR too, to say where to save");
  }
  SeriesOptions series{std::filesystem::absolute(directory.text)};
  if (every.given()) series.every = every.as_seconds();
  if (keep.given()) series.keep = keep.as_number(1, kMostSnapshotsKept);
  return series;
}

Duration retry_for_of(const holdfast_options& options, const Environment& environment) {
  if (options.retry_for == HOLDFAST_NO_RETRY) return {};
  const Sources sources(environment);
  const Setting setting = sources.number("retry_for", options.retry_for);
  double seconds = 0;
  if (setting.given() && (!absl::SimpleAtod(setting.text, &seconds) || !(seconds >= 0))) {
    setting.refuse("give 0 or more seconds");
  }
  return duration_of(seconds).value_or(Duration{});
}

GuestConfig guest_options(const holdfast_options& options, const Environment& environment) {
  const Sources sources(environment);
  GuestConfig config;
  config.dir = directory({.dir = options.dir}, sources);
  const Setting node = sources.text("node", options.node);
  config.node = node.given() ? node.as_name() : host_name();
  config.awaits_start = true;
  config.follows_job = true;
  config.turn = turn_in(config.dir, environment);
  if (const std::optional<MemberStart> start = start_of_member(config.dir, environment)) {
    config.life = start->life;
    config.launch = start->launch;
  }
  config.interrupted = interrupted_of(options);
  if (const Setting timeout = sources.number("timeout", options.timeout); timeout.given()) {
    config.timeout = timeout.as_seconds();
  }
  return config;
}

}  // namespace holdfast::core
