# A model that ended without `close` lost its last background put, and exited with 0

Rank: 1. Status: fixed. Test: `cases.checkpoints.orderly_end_drops_background_put`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** A C or Fortran member calls `start_put` for its last step, and then returns from its main program, leaves, or frees its store. The step is missing. A put that had failed went unreported too.
A Python guest that was local to a function printed the failure, but also exited with 0.

**Cause.** Only `close` waited for background puts and reported them. The manual said so, but a guest has no other reason to close. Python ignores an error in a finalizer.

**Fix.** Every orderly end waits (`Session::finish_background_puts`). Where no error can be returned, it goes to stderr and the exit code becomes 1, as for a failed last snapshot.
An end after an error still does not wait, and Ctrl-C ends the wait.

A child of `multiprocessing` that called `leave` still exited with 0, until [bug 2026](2026-child-that-leaves-exits-0-after-failed-put.md) was fixed. Changing the exit code needs glibc.
