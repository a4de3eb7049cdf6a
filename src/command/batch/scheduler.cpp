#include "command/batch/scheduler.h"

#include "command/batch/hosts/hosts.h"
#include "command/batch/slurm.h"

namespace holdfast::tools {

std::unique_ptr<Scheduler> scheduler_for(const Orders& orders) {
  return orders.is_under_slurm() ? slurm_scheduler(orders) : hosts_scheduler(orders);
}

}  // namespace holdfast::tools
