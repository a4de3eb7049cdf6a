# `launch` trusted abstract sockets of any user

Rank: 2. Status: fixed. Tests: `runtime.Presence.AnotherUsersDoesNotCount`, `runtime.Presence.IsHeldByOneProcessThoughAnotherUserTookTheNameFirst`.

**Found by** reading the code.

**Cause.** A node's tasks signal each other by holding names among the host's abstract sockets. The names are predictable and any user can bind one, and one of them makes the tasks kill their ranks.

**Fix.** A holder listens, and a watcher connects once and checks its user with `SO_PEERCRED` (`runtime/presence`).

**Cost.** A watcher keeps one descriptor for each name that is held.

**Second fix.** Another user who took a name first could still keep it from being signalled. The holder now takes it with a random suffix, and watchers find that in the kernel's list of sockets ([strangers](../strangers.md)). Older kernels are [bug 2124](2124-old-kernels-hide-socket-owners.md).
