#include "tools/batch/scheduler.h"

#include "tools/batch/slurm.h"

namespace holdfast::tools {

std::unique_ptr<Scheduler> scheduler_for(const Orders& orders) { return slurm_scheduler(orders); }

}  // namespace holdfast::tools
