#pragma once

#include "command/batch/noticeboard.h"

namespace holdfast::tools {

// A Flux job outlives its `flux run`, and the first that waits in the queue holds up all later
// ones. So a start that waits for cores, or for a drained host, must be cancelled. `flux` is that
// command.
void cancel_queued_starts(const std::string& flux, const Noticeboard& board, uint32_t member);

}  // namespace holdfast::tools
