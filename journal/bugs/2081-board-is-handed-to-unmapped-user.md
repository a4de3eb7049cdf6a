# A rank that runs as `nobody` in a user namespace hands its board to any other local user

Rank: 2. Status: fixed. Tests: `cases.guards.board_is_handed_to_unmapped_user`, `runtime.SharedMemory.OnlyItsMakerCanChangeIt`.

**Found by** a model testing the guards against other users, at 1a94ae0c.

**How it showed.** The kernel shows every user who is not mapped into a namespace as `nobody` (65534). A rank has that id too if its container runs it as `nobody`, or maps no id at all. A process of another user, which cannot read the job's directory, then connects to the board's socket and is sent the board's memory. That holds keys and small values, and the descriptor is open for writing. The script only reads.
Promise: docs/startup.md (every connection proves the secret; guests and commands must be the job's user's).
With --control the ranks have id 1000 in their namespaces.

**Cause** (read; the control shows that the id decides): is_of_own_user in src/runtime/local_socket.cpp compares SO_PEERCRED's uid with geteuid(), and NodeBoards::hand_out asks for no other proof.

**Fix.** Asker and owner each send a token that is derived from the secret, and the memory is sealed against writing and resizing ([strangers](../strangers.md)). The ID that stands for unmapped users proves nothing anywhere. The case and its control exit with 0.

**Cost.** Before Linux 5.1 there is no such seal, so there are no boards, and gets go to their primaries.
