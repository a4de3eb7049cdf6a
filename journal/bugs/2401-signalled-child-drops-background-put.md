# A child whose end is interrupted by sys.exit(0) drops its background put in silence

Rank: 1. Status: fixed. Tests: `cases.checkpoints.signalled_child_drops_background_put`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** A SIGTERM handler ran while a forked child of multiprocessing waited for its put. The step was missing, nothing was printed and the code was 0, in 2 of 2 runs. With the signal just before the child's return the step was saved, in 2 of 2.

**Cause.** The exception interrupts `close_implicitly` in `Store._at_exit`. `Session::close` leaves the verdict to the next way out, but the finalizer is spent and the child ends by `os._exit`.

**Fix.** The last close of a store first awaits its puts, in a wait that an interruption does not spoil. It goes on after a handler's `sys.exit(0)`, and leaves as after an error for any other exception.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** Ctrl-C there hands over for 5 s before the child ends.
