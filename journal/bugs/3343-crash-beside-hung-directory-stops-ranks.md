# While the job's directory hangs, one crash stops healthy ranks, and their calls never return

Rank: 2. Status: fixed. Tests: `cases.recovery.crash_beside_hung_directory_stops_ranks`.

**Found by** a model testing the operator's tools. It came with 62819d93, and was never released.

**How it showed.** The file system of `HOLDFAST_DIR` hung, and one of six ranks on one machine was killed. Two healthy ranks then answered no call at all, and the puts of the others ended `Unknown`, for as long as the hang lasted. It showed in 3 of 3 runs of the case, and in 4 of 4 on a FUSE file system, but not in the control, nor at 1a94ae0c. The promises: no call blocks for over 2 s, and keys serve again within 30 s.

**Cause.** The stuck threads were in `stat` of `holdfast.marks`. `RecordKeeper::review` calls `LauncherMarks::job_name` on the rank's loop, and that resolves the path. It does so at each new view, in each rank that is first on its node and does not hold the name. On one machine those are all but one. On a real node it is the successor of a first rank that has died or is suspended. That one then falls silent too, and so on through the node: with eight hosts of three ranks, one kill or pause stopped both other ranks of its host.

**Fix.** The name is found once, as the rank opens.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
