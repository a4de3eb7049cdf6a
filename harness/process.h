#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace holdfast::harness {

struct Launch {
  std::vector<std::string> command;
  std::map<std::string, std::string> environment;  // On top of our own.
  int network = -1;                                // A namespace to enter.
  int input = -1;                                  // /dev/null if none.
};

// Starts the leader of a new process group, which is killed when the calling thread ends. Throws
// std::system_error if the program cannot be run.
pid_t spawn(const Launch& launch);

// Feeds `input` to a program and waits for it. Throws std::runtime_error if it fails.
void run_tool(Launch launch, const std::string& input);

}  // namespace holdfast::harness
