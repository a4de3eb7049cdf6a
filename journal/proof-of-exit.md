# What proves that a rank has exited

A rank's copies are given up only once it is gone, and a refused connection does not prove that. The proof was that its address could be bound on this machine.
But addresses move with containers and virtual machines, so a spare took a cut-off rank for exited. In the other direction, any program on a dead rank's port passed for the rank.

| Option | Verdict |
|---|---|
| Compare the boot ID, which the view had | Containers share it, and each has its own ports |
| The process ID and its start time | Not visible across PID namespaces, and a process outlives its rank |
| A failed handshake shows that the listener is a stranger | A silent stranger looks like a paused rank |
| A local socket that each rank holds | Absent before it is made, and wherever it cannot be |
| **The listening socket's inode, with a hash of the boot ID and the network namespace** | The kernel answers for both mistakes, and sends nothing |

`has_closed` in `runtime/socket_table` is true only in that namespace, and only if the port is free or `sock_diag` shows another inode there. The ID travels in the roster, joins, restart notes and the job's record.
A namespace's number is reused only after its last socket has closed, so a reused one still gives a true answer.

**Cost.** A reboot changes the boot ID, and cannot be told from another machine. Its ranks' restarts are let in as any spare's are, so they wait for `recover` if they held a last copy. Without `/proc` nothing is proved.
