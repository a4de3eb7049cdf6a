#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"

// A stage is one `holdfast launch` of a batch script. After a requeue the script may skip stages,
// or give them new folders and arguments, so neither order nor command says which one a launch is.
namespace holdfast::tools {

// How a script called `holdfast launch`.
struct Invocation {
  std::string series;
  bool names_series = false;     // Otherwise that is the default.
  uint64_t command = 0;          // A hash, with the working directory.
  std::string program;           // Without folders, and with its script if it has one.
  std::vector<uint64_t> traits;  // Sorted hashes of each word in those, and in the variables.
  bool operator==(const Invocation&) const = default;
  HOLDFAST_FIELDS(series, names_series, command, program, traits)
};

// `variables` are NAME=VALUE.
Invocation describe_invocation(std::string series, bool names_series,
                               std::span<const std::string> command, const std::string& directory,
                               std::span<const std::string> variables);

// Where one run of a stage has saved.
struct RunPlaces {
  std::string series;  // That the script named, or the default.
  std::string notes;   // The file in which its stores noted their own; see core::note_series.
  uint32_t run = 0;
  HOLDFAST_FIELDS(series, notes, run)
};

struct Stage {
  std::string name;  // Sorts in the order in which the stages first ran.
  uint32_t last_run = 0;
  Invocation invocation;        // In that run.
  bool has_ended = false;       // It succeeded, or the script went on to another.
  std::vector<RunPlaces> runs;  // Latest first.
  HOLDFAST_FIELDS(name, last_run, invocation, has_ended, runs)
};

// The index of the stage that a launch in `run` carries on. Nothing if it begins a new one.
std::optional<size_t> find_stage(std::span<const Stage> stages, const Invocation& invocation,
                                 uint32_t run);

}  // namespace holdfast::tools
