#pragma once

#include <string>
#include <vector>

#include "testing/harness/load/machine_gauge.h"

// The parts of a chaos run that have a fixed amount of work, so that a faster store ends them
// sooner: opening, storing, each burst, filling, auditing and closing.
namespace holdfast::harness {

// What a thread that makes calls has done. For the rest of its time it made and checked values, or
// waited for a processor.
struct Effort {
  uint64_t bytes = 0;         // Of values that were written or read.
  core::Duration answered{};  // Waiting for tries that succeeded.
  core::Duration failed{};    // Waiting for tries that did not, and pausing after them.
  core::Duration paced{};     // With no call to make yet.

  void add(const Effort& other) {
    bytes += other.bytes;
    answered += other.answered;
    failed += other.failed;
    paced += other.paced;
  }
  HOLDFAST_FIELDS(bytes, answered, failed, paced)
};

// One rank's part in a stage.
struct StageNote {
  std::string stage;
  core::Rank rank;
  core::Duration begin{};  // Both since the Unix epoch.
  core::Duration end{};
  Effort effort;
  HOLDFAST_FIELDS(stage, rank, begin, end, effort)
};

struct MachineNote {
  uint32_t first_node = 0;
  std::vector<MachineReading> readings;
  std::vector<StageNote> stages;
  HOLDFAST_FIELDS(first_node, readings, stages)
};

inline constexpr std::string_view kStagesExtension = ".stages";

}  // namespace holdfast::harness
