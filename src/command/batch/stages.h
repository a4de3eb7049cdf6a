#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "wire/batch_job.h"

// A stage is one `holdfast launch` of a batch script. After a requeue a launch carries on only the
// stage that was called just as it is. Likeness proves nothing, as a script may skip or add stages.
namespace holdfast::tools {

// What tells a stage from the others: its name if it has one, or else the rest.
struct Invocation {
  std::string name;
  std::string series;   // Empty for the default, which moves with HOLDFAST_DIR.
  std::string command;  // With the working directory.
  bool operator==(const Invocation&) const = default;
  HOLDFAST_FIELDS(name, series, command)
};

// Where one run of a stage has saved.
struct RunPlaces {
  std::string series;  // That the script named, or the default.
  std::string notes;   // The file in which its stores noted their own; see core::note_series.
  uint32_t run = 0;
  uint64_t newest_before = 0;  // The number of the series' newest snapshot when it began.
  uint32_t turn = 0;           // How many launches that run had begun before.
  std::vector<std::string> command;
  bool has_members = false;
  HOLDFAST_FIELDS(series, notes, run, newest_before, turn, command, has_members)
};

struct Stage {
  std::string file;  // Sorts in the order in which the stages first ran.
  uint32_t last_run = 0;
  Invocation invocation;
  bool has_ended = false;       // It succeeded, or the script went on to another.
  std::vector<RunPlaces> runs;  // Latest first.
  std::string submitted;        // When Slurm queued its last run, if that is known.
  uint32_t tries = 0;           // How many of `runs` are at the same work: all since it last ended.
  HOLDFAST_FIELDS(file, last_run, invocation, has_ended, runs, submitted, tries)
};

// What snapshots record of a stage of that batch job, and of one run of it.
std::string key_of(const Invocation& invocation, const std::string& job);
bool is_key_of_unnamed(std::string_view key);
std::string turn_name(const RunPlaces& run);
// The HOLDFAST_DIR that `launch` gave its ranks.
std::filesystem::path directory_of(const RunPlaces& run);

// JOBID, or JOBID.N after N requeues.
std::string run_name(const core::BatchJob& job);

// Each series in which the stage may have saved, latest first.
std::vector<std::string> series_of(const Stage& stage);

// The index of the stage that a launch in `run` carries on. Nothing if it begins a new one.
std::optional<size_t> find_stage(std::span<const Stage> stages, const Invocation& invocation,
                                 uint32_t run);

// The stages that a launch which begins a new one might be meant to carry on, latest first.
std::vector<size_t> doubtful_stages(std::span<const Stage> stages, const Invocation& invocation,
                                    uint32_t run);

}  // namespace holdfast::tools
