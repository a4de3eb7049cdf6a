# Python ranks that waited in the close at exit died of a signal that their program handled

Rank: 1. Status: fixed. Tests: `cases.processes.python_exit_drops_signal_handlers_and_keys`.

**Found** by a model testing the clients. One SIGUSR1, as Slurm sends before the time limit, killed seven of eight ranks, and the keys with them.

**Cause.** That close runs in C's `exit`, to learn the status. By then Python has put every signal that it handled back to its default.

**Fix.** Python's exit handler sets those signals to be ignored, which the interpreter leaves as it is. Doing so later, from C, would leave a gap while modules
are torn down.

**Test.** The case fails on e3f1ec6 and passes now.

**Cost.** The handlers themselves cannot run any more. So a SIGTERM that the program handled by exiting no longer ends such a rank before the job closes.
