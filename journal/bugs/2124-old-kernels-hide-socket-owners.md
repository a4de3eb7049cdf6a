# On older kernels, another user can still stall a rank, or hide a launch's local sockets

Rank: 2. Status: open. Tests: `cases.guards.other_user_hides_launch_on_old_kernel`.

**Found by** reading the fix of bug 2083.

**Cause.** Those kernels list sockets without their owners. A full backlog or a name that was taken first then still passes for absence, so a second `launch` may run beside the first. The case refuses netlink sockets to the processes, by a preloaded library.

**Rejected.** Taking a full backlog for presence: a stranger could then forge the sign that makes a node's tasks kill their ranks.

**Before 6.16,** so on most clusters, [bug 2405](2405-other-users-lingering-socket-stops-rank.md) remains as well. No case shows that on a newer kernel. Closing strangers' connections on a thread of their own would cure it, and has not been tried.
