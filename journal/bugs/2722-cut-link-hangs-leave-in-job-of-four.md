# In a job of four nodes with one cut link, `leave` on the end that is up never returns

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_hangs_leave_in_job_of_four`, `sim.Faults/LastingCut.AnyOfFourRanksLeavesAndTheRestWorkOn`.

**Found by** a model testing the detours round bad links.

**How it showed.** `leave` had not returned after 31 s in 5 of 5 runs, nor after 45 s in two more, one of them with only large packets dropped. The suspended end left at once in 2 of 2 controls. Calls went on working. It also shows at 1a94ae0c, but not with five to seven nodes.

**Cause.** From the log, not traced. The hand-over needs the suspended end, which returns, but copies and rounds between it and the leaver take no detour. The council suspends it again, the ranges need it at once, and that repeats every 12 s.
The council counted the leaver among those that could take the node's place, and `Readmission::need` did not.

**Fix.** Both ask the same question, so the council suspends no node that would return at once. The link then carries its rounds by a hop, as in [2720](2720-cut-link-stops-job-of-three.md).

**Test.** The case passes. In the simulator each of four ranks leaves, with each pair's link bad in five ways. Without the fix a leaver never exits.

**Cost.** A slow node also stays, while leavers have no other to hand over to.
