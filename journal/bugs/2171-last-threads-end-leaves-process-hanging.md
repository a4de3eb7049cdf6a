# A program whose main thread ends by `pthread_exit` never exits while a store is open

Rank: 2. Status: fixed. Tests: `cases.processes.last_threads_end_leaves_process_hanging`.

**Found by** a model testing endings and series, as a lead.

**How it showed.** `main` starts a worker and calls `pthread_exit`. The worker ends, and the process stays, as a rank or as a guest.

**Cause.** POSIX has the end of the last thread call `exit(0)`. The library's threads never end.

**Fix.** Once a thread that opened a store has ended, a watcher compares the process's count of threads with the library's, twice a second. When only the library's are left it calls `exit(0)`. A thread counts as the library's only within its body, so a race delays the exit and does not cause one.
Waiting in the main thread's own destructor would need no watcher, but would hang a worker that joins the main thread.

**Test.** Ranks and guests, opened by either thread: all four hang at 1a94ae0c, and all exit with 0 now.

**Cost.** One more thread, only in programs whose opening thread ends first.
