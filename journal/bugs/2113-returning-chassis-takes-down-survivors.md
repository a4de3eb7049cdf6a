# When a chassis returns after a cut, the other chassis lose nearly all of their calls for 15 s

Rank: 2. Status: fixed. Tests: `cases.overload.returning_chassis_takes_down_survivors`, `cases.overload.one_of_three_chassis_returns_in_a_storm`, `sim.ReturningDomain.TakesItsTimeThroughAQueueInWhichNoDialIsAnsweredInTime`, `sim.ReturningDomain.IsSentItsCopiesWithinTheBudgetThoughNoRankIsOutAnyMore`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 160 ranks run on 32 nodes in four chassis. Each chassis has the same uplink, of 6,000 packets a second with a queue of 0.3 s, which the load keeps 60 to 75% full. One uplink is cut for 34 s, which the others ride out. From its return on, every node and link is healthy. In some runs nodes of the other chassis are then suspended for silence, and ranges become unavailable.
Breaks docs/guarantees.md (no storm takes down survivors), docs/api.md (calls keep a third of a link), and at times docs/recovery.md.
--control cuts nothing. --cut=SECONDS, --packets=N and --queue=MS change the figures above.

**Cause.** Two storms, one after the other. The first began before the return: 30 s into the cut, all 120 primaries began to rewrite blocks within one second. They rested only by the delay of small calls that were answered, and almost none was.
Then the chassis dialed at full speed, and returned after 2 s with most links still to be opened.

**Fix.** Rewrites and returns are paced by the queues that they meet. [paced-returns.md](../paced-returns.md) has the rules, and what each gained. All of the others' small calls are now served, and nobody healthy is suspended.

**Cost.** A rewrite that is not critical begins up to 50 ms later for each rank of the job, and 8 s at most. Through a full uplink, a rank that the job can do without returns up to 25 s later. Its own calls work meanwhile.

**With three chassis** the return still left the others none of their calls. Copies, polls of needs and link checks added up. They now share [one budget](../repair.md#the-return), which also replaces the pacing of rewrites above.
Three runs of three passed, and a fourth after the fix of bug 4043. Critical rewrites still keep to no pace.

**It still showed.** In a whole test run of 40235624, 7% of the others' calls were served in the worst 5 s, and two healthy nodes were suspended about 5 s after the return.
Ranks whose dials were too slow to be answered in time were not paced, and the last returns let all copies skip the budget. [return-storms.md](../return-storms.md) has the trace and the fixes.
