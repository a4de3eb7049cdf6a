# One crash while most ranks hand over stops every key, though the leavers still run

Rank: 2. Status: fixed. Tests: `cases.leaving.one_crash_beside_leavers_stops_all_keys`, `sim.Leavers.TakeTheCopiesOfACrashedRankIfNoOtherCan`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** Nine of twelve ranks called `leave`, and one of the other three was killed meanwhile. After 35 s eleven ranks answered, and keys were unavailable, in 4 of 4 runs and 0 of 3 controls. A random job of eight met it when a leaver was killed. The promise: five nodes in three domains carry on unaided, and a leaver serves on if no rank can take its copies.

**Cause.** No list could take on a leaver, and the floor still counts a dead rank among those that stay. So the job was treated as one of three nodes before the others had gone.

**Fix.** A list takes leavers on if the ranks that stay and are up cannot meet the floor. See [the decision](../leavers-hold-a-small-job.md). A second crash was [bug 2680](2680-two-crashes-beside-leavers.md), and leavers that were once suspended were [bug 2681](2681-once-paused-leavers-take-no-copies.md).

**Cost.** Those leavers serve on until the dead rank is restarted, `recover` names it, or the job closes.
