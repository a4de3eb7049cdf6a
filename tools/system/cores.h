#pragma once

#include <sched.h>

#include <vector>

#include "tools/system/files.h"

namespace holdfast::tools {

// The cores that this thread may run on.
inline std::vector<int> allowed_cores() {
  cpu_set_t set;
  checked(sched_getaffinity(0, sizeof set, &set), "cannot list this process's cores");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

}  // namespace holdfast::tools
