# exit(0) from a signal handler loses a background put in silence, if the thread was in a wait

Rank: 1. Status: fixed. Tests: `cases.checkpoints.exit_from_handler_drops_background_put`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** A model starts the put of its step, and waits for the next cycle's key or for the put itself. SIGTERM comes, and its handler calls exit(0). The process ends at once with 0 and no message, and the step is never whole. Had the signal come in sleep(), the exit would have waited. The case shows it for a guest in holdfast_wait, and for a rank in holdfast_checkpoints_wait. Neither thread is at work on a rank, which is the one exception in holdfast.h.
Promise: checkpoints.h, "So do ... an exit with 0; they print a failure to stderr, and the process then exits with 1".

**Cause,** at 1a94ae0c, confirmed by the fix: src/api/process_exit.cpp, finish_all_puts, returns without a word while the thread is inside a call. abandon_interrupted_call clears that only for ranks, and only for some of their waits. The other ranks are paused for a second, so that the put is surely under way. In the control the signal comes in sleep(). A put that is lost with a message or another exit code is no fault.

**Fix.** A guest's wait can be abandoned as a rank's could. A wait for puts sleeps on a futex (`Wakeups`), which keeps no trace of a thread that never returns. The exit watches the puts without taking their locks. If its thread may hold them up, it waits 5 s, says that they are lost, and exits with 1. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** Such an exit can take 5 s longer.
