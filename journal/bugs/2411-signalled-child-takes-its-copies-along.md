# A child rank whose end is interrupted by sys.exit(0) takes its copies along

Rank: 1. Status: fixed. Tests: `cases.leaving.signalled_child_takes_its_copies_along`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** Five of six ranks were forked children that waited to close when their SIGTERM handlers ran. All exited with 0, and no key could be read, in 2 of 2 runs. Ranks that were not children served on, in 2 of 2.

**Cause.** As in bug 2401: `Store._at_exit` is interrupted, its finalizer is spent, and the child ends by `os._exit`.

**Fix.** As for bug 2401: the close goes on, so the rank hands its copies over before it exits.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** None known.
