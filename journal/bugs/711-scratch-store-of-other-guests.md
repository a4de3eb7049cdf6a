# A guest that named its directory, or a forked worker, saved a scratch store in the job's series

Rank: 1. Status: fixed. Tests: `cases.series.scratch_of_guest_by_dir_saves_in_jobs_series`, `cases.series.forked_job_after_finished_one_is_private`.

**Found** by a model that tried to break the fix of [bug 600](600-guests-scratch-store-saves-in-jobs-series.md). The next job started from the scratch store. e3f1ec6 has it too.

**Cause.** `open` counted a guest only if its directory was `HOLDFAST_DIR`, and no store that a forked child had inherited.

**Fix.** One list has every store that was opened or attached, and a child keeps it. The first guest's `open` is now refused, and the worker's store is private.

**What went wrong first.** A model testing that fix had a driver fork its next job while it was still a guest of the last. That job counted as private, started empty and saved nothing.
So an attached or inherited store counts only while its record says that the job runs, and an inherited one only while its directory is `HOLDFAST_DIR`.

**Not chosen.** Keeping these in the list of ranks that the exit hands over. That one is read in signal handlers, so it has no lock and never drops an entry. Each entry keeps 2 KB of its session,
so a monitor that attaches every second would grow by 170 MB a day. `open` no longer reads that list.

**Test.** The first case fails before the fix, in both ways, and the second with the first fix alone.

**Cost.** A killed job's record does not say that it has ended. While a guest of it is open, and `HOLDFAST_DIR` still names it, a store in another directory is private, in a forked child too.
