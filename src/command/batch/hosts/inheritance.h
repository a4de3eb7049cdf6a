#pragma once

#include "command/batch/scheduler.h"

// A process on another host starts as a child of the script would. It has the script's variables,
// umask and limits, and from its host only the variables that describe that host.
namespace holdfast::tools {

// Whether the script's value of that variable would be wrong on another host.
bool is_bound_to_host(std::string_view name);

// The script calls the first, and each process that a remote command starts calls the second.
void note_umask_and_limits(HostOrders& orders);
void take_umask_and_limits(const HostOrders& orders);

Variables present_variables();
void replace_variables(
    const Variables& variables);  // All of this process's. Start no thread first.

// What a host's processes get, if its remote command has given `of_host`.
Variables variables_on_host(const HostOrders& orders, const Variables& of_host);

// The same for a member's process, which also needs what MPI's launcher has added. That is what it
// was `given`, less what it has from its host, or as a copy from the host of that launcher.
Variables variables_under_mpi(const HostOrders& orders, const Variables& given,
                              const Variables& of_host, const Variables& of_launchers_host);

// An agent leaves what it was started with for the members' processes. Hosts have their own names
// here, which need not be those of the user's list.
void leave_host_variables(const Noticeboard& board);
Variables read_host_variables(const Noticeboard& board, const std::string& host);

}  // namespace holdfast::tools
