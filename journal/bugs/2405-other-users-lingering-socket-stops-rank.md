# Another user stops a rank by passing a lingering socket to its board's socket

Rank: 2. Status: fixed. Tests: `cases.guards.other_users_lingering_socket_stops_rank`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** A put was held for the whole linger time of 10 s in 2 of 2 runs, also at 1a94ae0c. Without `SO_LINGER` it took no time, in 2 of 2.

**Cause.** `NodeBoards::hand_out` takes descriptors before any proof, and their last close waits on the rank's thread. Closing the connection unread, as 1a94ae0c did, waits too.

**First fix.** Listeners had the kernel refuse passed descriptors (`SO_PASSRIGHTS`). That needs Linux 6.16, which few clusters have.

**Fix.** A message is read only if a peek shows the right token. Before it is closed, a local socket is shut for reading. If it then has unread bytes, or a connection in its backlog has, a thread of its own closes it (`ExposedSocket`).
That needs nothing new of the kernel, and replaces the first fix, so the case tests it on any.

**Cost.** While eight such closes are blocked, the rank hands out no board, and its node's gets go to their primaries.
