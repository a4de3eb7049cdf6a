# Where the kernel does not list sockets, another user can hide a launch's local sockets

Rank: 2. Status: open. Tests: `cases.guards.other_user_hides_launch_on_old_kernel`, `cases.guards.other_user_hides_launch_without_socket_list`.

**Found by** reading the fix of bug 2083.

**Cause.** Kernels before 5.3 list sockets without their owners. A full backlog or a name that was taken first then still passed for absence, so a second `launch` could run beside the first.

**Fix.** For a socket of the wanted name whose owner is not listed, the descriptors of this user's processes are searched for its inode. The first case drops the request for owners, by a preloaded library.

**Open** where `sock_diag` is missing or forbidden, which is the second case.

**Rejected.** Taking a full backlog for presence: a stranger could then forge the sign that makes a node's tasks kill their ranks.
Reading `/proc/net/unix`: a socket's name may have a line break, so a stranger could forge a line in it.
