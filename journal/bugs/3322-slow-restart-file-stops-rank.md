# While `put_file` waits for the file system to open its file, the whole rank stands still

Rank: 2. Status: fixed. Tests: `cases.checkpoints.slow_restart_file_stops_rank`.

**Found by** a model testing the clients in C and C++.

**How it showed.** Five ranks each called `put_file` on a file whose `open` had to wait, as another process held a lease on it. After one `holdfast status`, no rank served: every get of a guest ended `Unavailable`, and gets in the ranks' other threads took 31 s, until the files were open (3 of 3 runs; 3 of 4 with no `status`, at other moments; 0 of 3 if the program waited in an `open` of its own). With one such rank, the job suspended it for silence, and its `put_file` ended `Unknown`. A model's ranks all save at the same step, so one stall of a shared file system stops the store.

**Promise.** holdfast.h: every plain call returns within 2 s.

**Cause.** `pack_restart_file` calls `open` inside the constructor of `Descriptor`, which holds the process's one lock on descriptors. The rank's loop then blocks as soon as it opens or closes any: a socket, or a file in /proc for its gauges. So would `fork`. `replace_restart_file` does the same for `get_file`, and `Guest::Guest` for the job's directory (both read). src/directory/directory.cpp avoids this with `adopt_opened`. 1a94ae0c has it too (1 of 1).

**Fix.** `Descriptor::of_file` adopts a file that was opened outside the lock, for restart files, a guest's directory and the job's files. Such a file is also closed outside the lock, as NFS writes it back then. No case shows that half.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** A child that is forked at that instant keeps the file open until it ends or calls `exec`.
