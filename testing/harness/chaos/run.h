#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "testing/harness/chaos/plan.h"
#include "testing/harness/chaos/timeline.h"

namespace holdfast::harness {

// This machine's part in a chaos run.
struct Machine {
  std::vector<std::string> worker;  // The command that runs a Worker; its directory is appended.
  uint32_t first_node = 0;
  uint32_t nodes = 0;  // 0 if the whole job is here.
  bool own_network = true;
  std::map<std::string, std::string> environment;
  std::function<void(const std::string& line)> progress;
};

struct Evidence {
  History history;
  Timeline timeline;
};

// Starts the machine's workers, applies their faults on time, and gathers what they saw. Throws
// std::runtime_error if the load never began, or on Ctrl-C.
Evidence run_chaos(const Plan& plan, const Machine& machine);

}  // namespace holdfast::harness
