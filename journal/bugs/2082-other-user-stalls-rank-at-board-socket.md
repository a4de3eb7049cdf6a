# Another local user stalls a rank by connecting to its board's socket again and again

Rank: 2. Status: fixed. Tests: `cases.guards.other_user_stalls_rank_at_board_socket`.

**Found by** a model testing the guards against other users, at 1a94ae0c.

**How it showed.** The visitor sends nothing and is handed nothing. But the rank's one thread does nothing else while connections are waiting, so its own calls outlast 2 s, and the job suspends it. The rank has a core that the visitor does not use.
Promise: docs/guarantees.md (every call ends within 2 s) and docs/startup.md (only the job's user takes part).
With --control the same visitor connects as fast to a socket of its own.

**Cause**: NodeBoards::hand_out in src/rank/node_boards.cpp accepts until the queue is empty, with no bound, and checks the user only then. Listener::on_work accepts eight connections a slice.

**Fix.** The socket accepts at most eight connections in 10 ms. Once its backlog is full, the kernel makes the visitor wait. The case and its control exit with 0.

**Cost.** A node's ranks take some tens of milliseconds longer to exchange boards. While a visitor fills the backlog, a restarted rank may lack that board, and its gets go to their primaries.
