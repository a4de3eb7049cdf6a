# A guest that named its directory, or a forked worker, saved a scratch store in the job's series

Rank: 1. Status: fixed. Tests: `cases.snapshots.scratch_of_guest_by_dir_saves_in_jobs_series`.

**Found** by a model that tried to break the fix of [bug 600](600-guests-scratch-store-saves-in-jobs-series.md). The next job started from the scratch store. e3f1ec6 has it too.

**Cause.** `open` counted a guest only if its directory was `HOLDFAST_DIR`, and no store that a forked child had inherited.

**Fix.** One list has every store that was opened or attached, and a child keeps it. The first guest's `open` is now refused, and the worker's store is private.

**Not chosen.** Keeping these in the list of ranks that the exit hands over. That one is read in signal handlers, so it has no lock and never drops an entry. Each entry keeps 2 KB of its session,
so a monitor that attaches every second would grow by 170 MB a day. `open` no longer reads that list.

**Test.** The case fails before the fix, in both ways.

**Cost.** A forked child does not learn that its parent has closed a store, and goes on leaving that series alone.
