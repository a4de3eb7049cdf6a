#pragma once

#include <sys/types.h>

#include <vector>

namespace holdfast::core {

struct Kin {
  pid_t id = 0;
  pid_t parent = 0;
  pid_t group = 0;
};

std::vector<Kin> all_processes();  // None if /proc cannot tell.
std::vector<pid_t> ancestors();    // Of this process, nearest first. Likewise.

}  // namespace holdfast::core
