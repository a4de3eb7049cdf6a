#pragma once

#include <nlohmann/json_fwd.hpp>

#include "testing/harness/chaos/plan.h"
#include "testing/harness/chaos/timeline.h"

namespace holdfast::harness {

// What some machines did in a stage. In a job on one machine, its nodes stand for machines.
struct Work {
  uint32_t machines = 0;
  Effort effort;
  Duration rank_time{};  // From each rank's begin to its end, summed.
  MachineReading cores;  // Summed over the readings, until nine machines in ten had finished.
  uint32_t readings = 0;
  uint32_t struck = 0;  // Machines that had a fault during the stage.

  void add(const Work& other);
};

struct StageTime {
  std::string stage;
  Duration begin{};  // From the start of the load.
  // From the first rank's begin, until so many machines had finished.
  Duration half{};
  Duration nine_tenths{};
  Duration last{};
  Work all;
  Work tail;  // The tenth that finished last.
  uint32_t last_node = 0;
};

// What one machine had of its processors for a while.
struct MachineHealth {
  uint32_t first_node = 0;
  double stolen_share = 0;
  double speed = 0;  // Over the mean of all machines then, or 0 if there was no reading.
};

std::vector<StageTime> time_stages(const Timeline& timeline, const Plan& plan,
                                   const Script& script);
// The cores of all machines, between two times from the start of the load.
MachineReading cores_between(const Timeline& timeline, Duration begin, Duration end);
// Likewise, of the machine that has `node`.
MachineHealth health_between(const Timeline& timeline, core::NodeId node, Duration begin,
                             Duration end);

std::string to_text(const std::vector<StageTime>& stages);
std::string to_text(const MachineReading& cores);
void to_json(nlohmann::ordered_json& json, const StageTime& stage);
void to_json(nlohmann::ordered_json& json, const MachineReading& cores);

}  // namespace holdfast::harness
