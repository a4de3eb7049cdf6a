#pragma once

#include <fmt/format.h>

#include <cstdlib>

#include "client/config/launch_variables.h"
#include "client/policy/outset.h"
#include "command/batch/job_directory.h"
#include "command/batch/stage_list.h"
#include "node/directory/launcher_marks.h"
#include "snapshot/part_writer.h"
#include "snapshot/series_entries.h"

namespace holdfast::tools {

// Plays the lines of a batch script with no Slurm and no ranks. `launch`'s preparation and rank 0's
// choice of a snapshot are the real ones. Snapshots have no keys.
class FakeScript {
 public:
  using Variables = std::map<std::string, std::string>;

  struct Store {
    core::SavePlan plan;
    // The number of the snapshot that it began with, or 0 if it began empty.
    [[nodiscard]] uint64_t source() const {
      return core::series_number(std::filesystem::path(plan.source.path).filename().native())
          .value_or(0);
    }
  };

  explicit FakeScript(std::filesystem::path folder) : folder_(std::move(folder)) {}

  JobToken token{"first"};
  Variables exported;             // What the script sets for all its lines.
  std::vector<std::string> news;  // Of the last launch.

  void requeue() {
    leave(false);
    ++requeues_;
  }

  // The script is submitted again, and Slurm gives it the same ID.
  void submit_again() {
    leave(true);
    requeues_ = 0;
    ++submissions_;
  }

  // Neither the launch that runs nor any of its tasks gets time to tidy up.
  void lose_batch_node() { running_.reset(); }

  // The variables of a program that the script starts by itself, as with `srun`.
  [[nodiscard]] Variables step(Variables settings = {}) const {
    settings.insert(exported.begin(), exported.end());
    settings.insert({{"SLURM_JOB_ID", "1"},
                     {"SLURM_SUBMIT_DIR", folder_},
                     {"SLURM_RESTART_COUNT", std::to_string(requeues_)},
                     {"HOLDFAST_DIR", folder_ / "meet"},
                     {"HOLDFAST_SNAPSHOT_DIR", folder_ / "saved"}});
    return settings;
  }

  // Those of the ranks of a `holdfast launch`.
  Variables launch(Orders orders, const Variables& settings = {}) {
    leave(true);
    orders.submitted = fmt::format("{}.{}", submissions_, requeues_);
    Variables script = step(settings);
    const Exported in_environment(script);
    JobDirectory made = prepare_job_directory({"1", requeues_ + 1}, token, orders);
    news = made.news;
    stage_file_ = made.stage_file;
    running_ = made.exit;
    made.environment.merge(script);
    made.environment["HOLDFAST_RESTARTS"] = "0";
    return made.environment;
  }

  void succeed() {
    note_success(stage_file_);
    leave(true);
  }
  void fail() { leave(true); }

  // What a container passes on that is given only the manual's variables, and Slurm's.
  static Variables wrapped(Variables variables) {
    std::erase_if(variables,
                  [](const auto& each) { return each.first.starts_with("HOLDFAST_LAUNCH_"); });
    return variables;
  }

  // The same if the container also has a HOLDFAST_DIR of its own, so nothing names its launch.
  [[nodiscard]] Variables sealed(const Variables& variables) const {
    Variables passed = wrapped(variables);
    passed["HOLDFAST_DIR"] = folder_ / "container";
    return passed;
  }

  // `dir` is `open`'s option. `dead` is set if all ranks are restarts.
  Store open(const Variables& variables, const std::string& dir = "",
             const std::optional<core::DeadJob>& dead = {}) {
    const std::string path = dir.empty() ? variables.at("HOLDFAST_DIR") : (folder_ / dir).native();
    holdfast_options given = holdfast_default_options();
    given.dir = path.c_str();
    given.rank = 0;
    given.size = 1;
    const core::RankOptions options = core::rank_options(given, [&](const char* name) {
      return variables.contains(name) ? variables.at(name) : "";
    });
    std::filesystem::create_directories(path);
    core::Tenancy tenancy;
    const core::OutsetChooser chooser(options, tenancy);
    core::RankConfig config;
    chooser.configure(config);
    Store store{config.choose_outset({dead}).plan};
    store.plan.lineage.launch = (uint64_t{requeues_} << 32) + ++stores_;
    core::LauncherMarks(path).forget_unused();
    if (!options.launch_notes.empty()) {
      core::note_series(options.launch_notes, store.plan.lineage.launch,
                        store.plan.series.directory);
      if (store.plan.series.every > core::Duration{})
        core::note_periodic_saves(options.launch_notes);
      core::note_open_store(options.launch_notes);
    }
    return store;
  }

  // Returns the snapshot's number.
  static uint64_t save(const Store& store, bool is_last = false) {
    const std::filesystem::path series = store.plan.series.directory;
    const std::vector<core::SeriesEntry> entries = core::list_series(series);
    const uint64_t number = entries.empty() ? 1 : entries.front().number + 1;
    const std::filesystem::path snapshot = series / core::series_name(number);
    create_directories(snapshot);
    const bool by_jobs_saver = is_last || store.plan.series.every > core::Duration{};
    core::write_origin(snapshot, {store.plan.lineage, number, by_jobs_saver, is_last ? 1U : 0U});
    if (store.plan.tenant) core::write_tenant(snapshot, *store.plan.tenant);
    if (store.plan.owner) core::write_owner(snapshot, *store.plan.owner);
    core::write_manifest(snapshot, {{static_cast<uint32_t>(number)},
                                    {core::PartWriter(snapshot / "range-0").finish({}, {})}});
    return number;
  }

 private:
  class Exported {
   public:
    // NOLINTBEGIN(concurrency-mt-unsafe): `launch` reads its own variables, and no thread runs.
    explicit Exported(Variables variables) : variables_(std::move(variables)) {
      for (const auto& [name, value] : variables_) setenv(name.c_str(), value.c_str(), 1);
    }
    ~Exported() {
      for (const auto& each : variables_) unsetenv(each.first.c_str());
    }
    // NOLINTEND(concurrency-mt-unsafe)
    Exported(const Exported&) = delete;
    Exported& operator=(const Exported&) = delete;

   private:
    Variables variables_;
  };

  void leave(bool have_ranks_ended) {
    if (running_) record_exit(*running_, have_ranks_ended);
    running_.reset();
  }

  std::filesystem::path folder_;
  std::optional<ExitPlan> running_;
  uint32_t requeues_ = 0;
  uint32_t submissions_ = 0;
  uint64_t stores_ = 0;
  std::string stage_file_;
};

}  // namespace holdfast::tools
