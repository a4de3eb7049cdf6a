# When all others died, a rank that had left and still worked was killed if it was a restart

Rank: 1. Status: fixed. Tests: `cases.respawning.drained_restart_is_killed_at_work`, `cases.respawning.restarted_leaver_is_killed`.

**Found by** a model that tried to break the fix of [bug 750](750-living-leaver-blocks-resume.md). It is older than that fix.

**How it showed.** A rank that had once been restarted put "done", left, and went on to write its results. The others died, and `--respawn` killed it.
The job resumed from a snapshot that had "done", and exited with 0 without those results.

**Cause.** `DeadStoreWatch` took every restart that had opened the store for one that was stranded in it. Nothing told it that one had left.

**Fix.** A restart that has left in good order writes a mark, and is then let run to its end like a first process.
The mark names the launch and the incarnation, and counts only if the rank's newest `open` has noted the same. So one from an earlier life, or from a process that was replaced, holds nothing up.

**Test.** The case fails before the fix.

**Second fix.** The first marked only a `leave` in good order, so a drained restart that worked on was still killed. A rank now writes the mark itself when a view has let it go, whatever the reason, and `leave_after_error` writes it too.
A snapshot lists drained ranks among its leavers. `drained_restart_is_killed_at_work` fails before and passes after.

A restart that is still inside `leave` is a rank of the dead store, and is run again like the others. The marks need room in `HOLDFAST_DIR`, as do the launcher's own notes.

**Third fix.** That case still failed in 5 of 30 runs. `drain` ended once the council had released the rank, which itself heard of that some tens of milliseconds later, and only then left its mark.
If all others died in between, it never did. `drain` now also dials each released rank as a guest, and waits while one accepts. A rank stops accepting guests in the step that has its mark written.
The cases' wait for the mark, which had hidden the race, is gone again. Both passed 6 of 6 crowded runs.

**Cost.** A drain makes one more dial for each rank, and waits 1.5 s if one is silent.
