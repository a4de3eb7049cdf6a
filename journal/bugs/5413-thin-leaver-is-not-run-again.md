# After a resume, a thin rank that had ended is not run again

Rank: 3. Status: open. Tests: `cases.thin.resume_does_not_run_thin_leaver_again`.

**Found by** a model reading the manual, which admits it.

**How it showed.** A thin rank put a key and left. All ranks died, and the job resumed from an older snapshot. `run` exits with 1 and says that the rank's writes may be missing ([bug 4522](4522-resume-hides-loss-of-thin-leavers-writes.md)). A storer would have been run again.
That a launcher could miss this altogether was [bug 5423](5423-thin-leaver-of-other-directory.md).

**Cause.** A launcher revives ended ranks only when a resume is stuck for want of them, and none waits for a thin rank.

**Fix.** None was tried. `run` and `launch` should restart each ended thin rank that the snapshot does not list among its leavers, before `ThinExits` tells the new store that it has exited. The marks could then go.

**Test.** The case is expected to fail. Its control, with a storer, passes.
