# Once ranks had left, one death cost the job its last snapshot, though others held every key

Rank: 1. Status: partly fixed. Tests: `cases.snapshots.failed_ranks_leave_last_node_unsaved` (expected to fail), `cases.snapshots.shrunken_job_is_never_saved`, `cases.snapshots.one_death_after_leaves_loses_last_snapshot`, `cases.snapshots.one_kill_beside_leavers_loses_last_snapshot`, `sim.LastSave.NeedsOnlyOneHolderOfEachRange`, `cases.snapshots.death_of_only_rank_left_loses_writes`, `cases.snapshots.two_crashes_beside_leavers_lose_last_snapshot`, `sim.Leavers.KeepTheLastSnapshotThroughTheCrashOfTheLastTwoRanks`, `sim.Leavers.ThatHaveGoneCouldNotHaveWrittenWithTheDead`, `cases.snapshots.death_of_only_rank_left_loses_later_writes`, `cases.leaving.failed_ranks_lower_the_floor`, `cases.leaving.shrunken_job_hides_why_writes_fail`, `cases.leaving.sigterm_to_needed_server_lowers_the_floor`, `sim.Floor.KeepsTheFewestLeaversHoweverCloseTogetherTheyLeave`, `sim.Floor.RefusesWritesOnceRanksHadToGoUntilARecovery`.

**Found by** a model testing snapshots, in 11 of 128 runs, and again by a model testing the operator's tools.

**How it showed.** Ranks closed or left at random within a second, and one was killed at about the end. `close` failed, at once or after two minutes. If all had left, all exited with 0.
Of 90 such jobs, 35 ended unsaved although a rank outlived the kill. After the fix none of 120 did.

**Cause.** There were three.

- A cut needs every range to serve, and so to have three nodes. When only three stayed, or all others were leavers, nobody could take the dead rank's copy.
- When two ranks stayed, one death took the council's majority. The roll call then ended the job without trying to save it.
- Leavers gave their seats up while they waited for the save, so the council shrank when it was needed most.

**Fix.** A sealed job stores nothing, so the floor protects nothing. A primary that cannot fill its list asks for a thin one, as it does when no rank has room.
It drops dead holders at once, and silent ones after 30 s, with the usual note for `recover`.
A complete roll call proves that every rank has finished or exited. Its last rank now runs the recovery that an operator would (`api/autosaver`), and the job ends unsaved only if that is refused.
Leavers keep their seats while the view is sealed.

The simulator's test fails if either the thin list or the last rank's recovery is taken out.

**What was tried or considered.** Letting leavers take copies, the finder's guess, does nothing for a job that is down to two nodes. Reading one holder's table without changing the list
would have to merge its uncommitted entries into the cut. The first recovery declared every leaver dead, and failed in 1 of 120 runs, as one still answered. Such a rank now votes.

The thin list dropped silent holders for good, which was [bug 2003](2003-last-snapshot-forgets-paused-holders.md). The last snapshot now changes no list.

**Cost.** A job that has shrunk to one rank still loses all since its newest snapshot with that rank. So does one whose dead could have run it alone; `close` says so.

**Second fix.** A job that saves itself now also does so 5 s after it has shrunk to two nodes, or to one, unless it is ending. `shrunken_job_is_never_saved` fails before and passes after. It costs those saves.

**A wider form.** A model testing the operator's tools saw two crashes beside leavers cost the whole last snapshot in 4 of 302 jobs, with up to eight ranks still running.
The floor and the council followed the leavers down within milliseconds. In one job all copies had moved to the rank that then died. In three the council had lost its majority.
Recovery was also refused for no reason, as it counted ranks that had left among the dead that could have written.

**Third fix.** See [the decision](../leavers-hold-a-small-job.md).

- In a job that saves itself, a leaver whose node is among the last five waits 5 s before it confirms its departure. Until then it counts for the floor, and may sit on the council.
- If fewer than three nodes stay, it also waits until a save that began after its `leave` is whole or has failed, for at most 30 s. That save is now made even if the saver has called `close`.
- Ranks that have left do not count among the dead that could have written.

`two_crashes_beside_leavers_lose_last_snapshot` and `death_of_only_rank_left_loses_writes` fail before and pass after. The finder's driver then lost nothing in 273 jobs.

**Cost.** In such a job, `leave` and an exit take 5 s longer, and the time of that save, unless the job ends meanwhile.

**That left** the writes that a job of one or two nodes acknowledged after that save, a death before a slow save was whole, and ranks that had left with an error.

**Tried for the rest.** Leavers stayed for as long as fewer than three nodes would be left. In a job of three, two ranks left, and the third put a key 35 s later and was killed. One run each:

| | The key is in a snapshot | Both `leave` calls had returned after 35 s |
|---|---|---|
| As it is | No | Yes |
| Leavers stay | Yes | No |

`killed_leaver_strands_other_leavers` then failed, and neither case named `death_of_only_rank_left` had ended after 110 s. So it turns the loss into a hang of any program that waits for a leaver, and was not kept.

**Fourth fix.** [Only `recover` lowers the floor](../only-recover-lowers-the-floor.md). That try had hung because it held failed ranks too. The leavers that writes need now serve on until the job closes.
A rank that has to go does so, and writes are then refused. So no write is acknowledged on under three nodes unasked, and the save after shrinking and its wait are deleted.

`death_of_only_rank_left_loses_later_writes` and `failed_ranks_lower_the_floor` fail before and pass after.

**No store could do more.** A job that two ranks have left after errors has its data on one node. If that dies too, no process is left, and only a write to disk before each acknowledgement would keep the data.
P1 covers two failures, and counts such an exit as one.

**Reopened.** The two failed ranks have stopped all writes, so a save at that moment would have every one. The job makes none, and the last node's death then loses them. Only a sealed store can be saved below the floor, and `recover` must be able to lift that seal. That has not been tried.
