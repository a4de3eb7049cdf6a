#pragma once

#include "command/batch/hosts/commands.h"

// MPI's launchers do not tell truly how a member has ended: one may exit with 0 when its processes
// have died of a signal, or wait for the rest when one has failed. So each process has a parent
// of ours, which tells that on the noticeboard.
namespace holdfast::tools {

// Is that parent. Returns the program's exit code.
int run_member_process(const Noticeboard& board, const Orders& orders, const Ticket& ticket);

// Runs MPI's launcher, which is to start at least `least` processes with that ticket. Returns 0
// only if it and all of them were seen to exit with 0, and another code as soon as one has failed.
int watch_member_processes(const Launch& launcher, const Ticket& ticket, uint32_t least,
                           core::Duration period);

// Whether that attempt has failed, or been followed by another.
bool is_outdated(const Roster& roster, uint32_t member, uint32_t attempt);

// To the members' processes on this host, and their descendants, if `picks` their member and
// attempt.
void signal_members(const Noticeboard& board, int signal,
                    const std::function<bool(uint32_t, uint32_t)>& picks);

}  // namespace holdfast::tools
