# Two crashes cost a job all its data, though the leaver that writes needed had every key

Rank: 1. Status: partly fixed. Tests: `cases.snapshots.failed_ranks_leave_last_node_unsaved` (expected to fail), `cases.snapshots.two_crashes_beside_needed_leaver_lose_all`, `sim.Floor.LetsTheLeaverThatItNeedsRecoverAloneUnlessThatHadToGo`.

**Found by** a model testing [the floor](../only-recover-lowers-the-floor.md).

**How it showed.** Four of six ranks left, and one of them served on. The two at work were then killed. The leaver exited with no snapshot at all.
A third rank that had called `close` saved the job. 3d83c52e had saved it as it shrank, so it kept the older writes, and lost the later ones.

**Cause.** The two dead held most of the council. Recovery asked whether they could have run the job alone, and took any leaver for one that they might have let go.
So it wanted `--accept-old-values`, which the job never gives by itself.

**Fix.** No view lets a leaver go that the floor needs, unless that asks for it, and each leaver knows whether it has. If none of those that survive has asked, they count as staying.

**No store could do more** if one has asked, as after an error. The dead may then have let it go, and refused a write that its log still has. That is a third failure, and the last snapshot fails with an error.

**Reopened** with [bug 260](260-one-death-costs-last-snapshot.md): a save as soon as failed ranks stop the writes would cover this too.
