#pragma once

#include "command/batch/roster.h"

namespace holdfast::tools {

// `holdfast launch` in a batch script: starts one step on all nodes, supervises it, and relays its
// output. `orders` has the user's part filled in. Returns the job's exit code.
int run_script(Orders orders);

}  // namespace holdfast::tools
