#pragma once

#include <span>

#include "command/batch/hosts/commands.h"

namespace holdfast::tools {

// What an agent tells each of its tasks: its number on the host, and the host.
inline constexpr const char* kSeatVariable = "HOLDFAST_LAUNCH_SEAT";
inline constexpr const char* kHostVariable = "HOLDFAST_LAUNCH_HOST";

// Returns the exit code. For a member's process it becomes the user's program instead.
// `words` are those after the ticket.
int run_ticket(const Ticket& ticket, std::span<const std::string> words);

// To the members' processes on this host, and their descendants, if `picks` their member and
// attempt.
void signal_members(const Noticeboard& board, int signal,
                    const std::function<bool(uint32_t, uint32_t)>& picks);

}  // namespace holdfast::tools
