#pragma once

#include "command/launcher/job.h"
#include "command/launcher/own_stores.h"
#include "command/system/interrupts.h"

namespace holdfast::tools {

// Passes the signal on, and returns once the ranks may be killed. They get a moment to act on it,
// and then the time that their last snapshot takes, unless another signal comes.
void stop_job(Job& job, const OwnStores& own, Interrupts& interrupts, int signal);

}  // namespace holdfast::tools
