# `launch` trusted abstract sockets of any user

Rank: 2. Status: fixed. Tests: `runtime.Presence.AnotherUsersDoesNotCount`.

**Found by** reading the code.

**Cause.** A node's tasks signal each other by holding names among the host's abstract sockets. The names are predictable and any user can bind one, and one of them makes the tasks kill their ranks.

**Fix.** A holder listens, and a watcher connects once and checks its user with `SO_PEERCRED` (`runtime/presence`).

**Cost.** A watcher keeps one descriptor for each name that is held. Another user who takes a name first can still keep it from being signalled. Those signals only hasten a start, or report a killed task or an eviction.
