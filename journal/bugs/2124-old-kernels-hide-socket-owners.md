# Before Linux 5.3, another user can still hide a launch's local sockets

Rank: 3. Status: open. Tests: `cases.guards.other_user_hides_launch_on_old_kernel`.

**Found by** reading the fix of bug 2083.

**Cause.** Those kernels list sockets without their owners. A full backlog or a name that was taken first then still passes for absence, so a second `launch` may run beside the first. The case refuses netlink sockets to the processes, by a preloaded library.

**Rejected.** Taking a full backlog for presence: a stranger could then forge the sign that makes a node's tasks kill their ranks.
