# Other users of a machine

| What | Who can reach it | What proves the other end | Bound on a stranger's cost | Test |
|---|---|---|---|---|
| A rank's TCP port | Anybody on the network | The secret, signed over both nonces and the connection's ends | Eight accepts a slice, 32 unproven sockets | `runtime.LinkPair.StrangersAreDroppedAndKeepNobodyOut`, `runtime.Hello.*` |
| A dead rank's port, which ranks, guests, commands and restarts dial | Any user of that machine | The same. A stranger cannot sign the answer, or use the hello elsewhere | The handshake's timeout | `cases.guards.dead_ranks_port_opens_job_to_other_user` |
| The rendezvous | Anybody; any local user before rank 0 listens | The same, with the source port | The same. Rank 0 fails if the port is taken | `cases.guards.rendezvous_port_opens_start_to_stranger` |
| A board's socket | Any user of the network namespace | A token of the secret, each way | Eight accepts in 10 ms | `cases.guards.board_is_handed_to_unmapped_user`, `other_user_stalls_rank_at_board_socket` |
| A board's memory | Ranks that were handed it | It has no name, and is sealed | | `runtime.SharedMemory.OnlyItsMakerCanChangeIt` |
| The names that `launch`, `run` and starting ranks hold | Any user of the network namespace | The owner's ID, unless that stands for unmapped users | Nothing is accepted | `runtime.Presence.*`, `cases.guards.other_user_hides_running_launch` |
| A gateway's memory, for `process_vm_readv` | Whoever may trace it | The kernel | | None of ours |
| `holdfast.job`, `holdfast.meeting` | The user: mode 0600 | The file's owner | | The guards' cases assert that another user cannot read the record |
| Notes, marks, events and snapshots | As the umask and their directory allow | Nothing more | | None |
| Libraries | Whoever can write to the build or the prefix | No relative search path | | `users.install` |

## The handshake

A stranger who was dialed could pass the three messages on to a live rank, and keep that connection.

| Option | Verdict |
|---|---|
| Dial the listed member, never "anyone" | Not enough alone. The rendezvous has no name to dial, and a rank that has restarted on its old port would count as a refusal, and so towards a dead job |
| Sign the dialed address | A stranger can hold the port first, and relay once the rank has it ([bug 2120](bugs/2120-stranger-relays-rendezvous.md)). And 127.0.0.1 is every machine's |
| Sign both ends, always | Shuts out guests behind source translation, as in a container |
| Sign every frame | Also stops those on the path, but hashes every byte again |
| **Sign both ends, and the network stack of a local dial. Excuse the source if the hello names the listener, and else have it dial again by name** | A member has had its port for as long as its name was known |

Containers that share a network but fake different boot IDs can no longer dial each other locally.

## Local names

Nobody accepts on these sockets, so a stranger's connections fill the backlog for good. Lock files would need a local directory that a stranger can take as well, and a thread that accepts can be outrun.
`sock_diag` lists each socket's name and owner without a connection, which also finds a name that had to be taken with a suffix. Kernels before 5.3 omit the owner ([bug 2124](bugs/2124-old-kernels-hide-socket-owners.md)), so watchers still connect first.
