# Another user stops a rank by passing a lingering socket to its board's socket

Rank: 2. Status: open. Tests: `cases.guards.other_users_lingering_socket_stops_rank`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** A put was held for the whole linger time of 10 s in 2 of 2 runs, also at 1a94ae0c. Without `SO_LINGER` it took no time, in 2 of 2.

**Cause.** `NodeBoards::hand_out` takes descriptors before any proof, and their last close waits on the rank's thread. Closing the connection unread, as 1a94ae0c did, waits too.

**Fix.** Every local listener has the kernel refuse passed descriptors (`SO_PASSRIGHTS`). Kernels before 6.16 lack that, which is [bug 2124](2124-old-kernels-hide-socket-owners.md).

**Cost.** None.
