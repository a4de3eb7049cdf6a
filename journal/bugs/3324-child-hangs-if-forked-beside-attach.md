# A child that is forked while another thread has just attached hangs in `exit`, `attach` or a call

Rank: 2. Status: fixed. Tests: `cases.processes.child_hangs_if_forked_beside_attach`.

**Found by** a model testing the clients in C and C++.

**How it showed.** Three threads of a rank each attached, made a get and closed, over and over. The main thread forked children that only called `exit(0)`. One of the first 31 hung (3 of 3 runs; none of 12,160 if the threads did not attach). With one such thread, 4 of 3,249 children hung, also in their own `attach` and in their own guest's first put. All waited for glibc's `__exit_funcs_lock`.

**Promise.** holdfast.h and docs/startup.md let a process with a store fork, and its child may attach.

**Cause.** Each `open` and `attach` resets `calls_since_open`, so `renew_exit_watch` in src/api/process_exit.cpp calls `on_exit` in 13 of the next 4,096 calls. glibc does not take that lock across a fork. `on_exit` sometimes allocates under it, and so waits for the very fork that holds malloc's locks. No fork handler of the library's keeps the two apart. At 1a94ae0c only `open` reset the count, and the case does not show it (0 of 1).

**Fix.** Calls add their exit handlers under a mutex that is held across a fork.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
