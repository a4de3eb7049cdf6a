# Once most ranks of most nodes have left, ranges stay short of a copy for good

Rank: 3. Status: fixed. Tests: `cases.leaving.shrunk_job_stays_degraded`.

**Found by** a model testing the core under a recorded load.

**How it showed.** In a recorded job of nine nodes with three ranks each, 4 of 9 random sets of leavers left 7 to 18 of the 27 ranges with three copies. The store was 2% full.
In the case, two ranks leave on each of six nodes. The empty job stayed `DEGRADED` in 4 of 4 runs, one of them for 70 s, and at 1a94ae0c. Both controls passed.
The manual says that a rank which leaves hands its copies over, and that repair makes missing ones.

**Cause.** `View::placement` spares a node that has under half of its ranks, and accepts any list that then meets the floor.
That is meant for a job with no more nodes than copies. Here six spared nodes could share the fourth copies, but only domains had a `can_stand_in`.

**Fix.** `can_stand_in` serves nodes too. If the ranks on depleted nodes come to two thirds of the nodes that a list lacks, they are spared only where that costs no copy.

**Cost.** Those ranks then hold more than they did at launch.

**Test.** The case fails before and passes after. It now waits up to 60 s in both forms.
