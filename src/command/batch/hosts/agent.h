#pragma once

#include <span>

#include "command/batch/hosts/commands.h"

namespace holdfast::tools {

// What an agent tells each of its tasks: its number on the host, and the host.
inline constexpr const char* kSeatVariable = "HOLDFAST_LAUNCH_SEAT";
inline constexpr const char* kHostVariable = "HOLDFAST_LAUNCH_HOST";

// Returns the exit code. `words` are those after the ticket.
int run_ticket(const Ticket& ticket, std::span<const std::string> words);

}  // namespace holdfast::tools
