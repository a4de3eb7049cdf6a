#pragma once

#include "command/batch/allocation.h"

// `holdfast launch` without Slurm. A command of the site's starts one agent on each host, which
// does for the tasks what Slurm's daemon would. All that follows goes through the noticeboard.
namespace holdfast::tools {

// The exit code of a launch that has saved the job and ended it, so that it can run again.
inline constexpr int kRunAgain = 75;

std::unique_ptr<Scheduler> hosts_scheduler(Orders orders);
// Takes a run of the job that `orders` names. It changes this process's variables.
std::unique_ptr<Allocation> hosts_allocation(Orders& orders);

}  // namespace holdfast::tools
