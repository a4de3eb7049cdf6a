# After 5% of the nodes die, a burst of one block a rank stores next to nothing for over 30 s

Rank: 2. Status: open. Tests: `cases.overload.burst_beside_repair_starves_blocks`, `sim.BusyProcessors.ABlockKeepsItsPlaceInTheNodesLineBetweenItsTries`, `sim.SlowWriter.GoesOnWithItsScatterBetweenTwoTries`, `sim.BusyProcessors.ABurstCodesEachBlockOnce`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 240 ranks on 40 nodes share two cores, which their small calls keep about half busy. Two nodes are killed, and each survivor rewrites one block of 4 to 8 MiB, repeating its put until it succeeds. Before the small calls began, the same blocks were stored in about 10 s, by 24 ranks at a time.
Breaks docs/guarantees.md (every key is writable within 30 s) and docs/guarantees.md (retries make no storm).
--control leaves out the deaths and the burst, and --no-deaths only the deaths.

**Cause**, profiled and read, but not traced: some 14,000 tries fail, and keep the cores full. A quarter of the time goes on copying, hashing, coding and page faults, and the rest on messages and the loop. Nothing bounds the blocks under way across nodes: NodeTurns::must_wait leaves every node a turn, and a repeat neither rests (CallGate::permit_pulled) nor pauses (BlockWindow::take). The deaths are not needed.

**Traced.** The 38 nodes send about 50 tries a second, so each has under a second. A coder drops its scatter when a try ends, and keepers then lose about 500 fragments a second.
The node's turn passes to another rank at once, and the next try codes the block again. So no block ever ends. Another 250 tries a second copy their value only to wait for a turn. Copying is 13% of the profile.

**Tried, and not kept.** A scatter went on for 2 s after its put had failed, and the repeat took it over. A rank kept its node's turn between tries, for up to ten. One run each, on two cores of a busy machine:

| | The cores were busy before the burst | Blocks stored, of 228 | Failed tries |
|---|---|---|---|
| Without, twice | 48%, 71% | 0, 0 | 17,455; 15,254 |
| With it | 84% | 228 in 66 s, but one call took 3.1 s | 9,629 |
| Only for puts that are already repeats, and on later code | 99% | 28 | 15,144 |

The last two ran without the case's check for spare processor time. The first form made `sim.SlowPair.LeavesAPlaceForAHealthyWriter` fail: a slow writer that does not repeat kept its link full for nothing.
The last run differs in three ways: that limit, busier cores, and the keyed hash that each repeat now costs. Which of them matters is not known, and the simulator's tests had no time to run.

**Fix.** That attempt still copied every block for every try. Now a scatter and its node's turn outlast a failed try, and callers wait for both before they copy again.
[bursts-on-busy-processors.md](../bursts-on-busy-processors.md) has the rules, and what each gained.
The case stored none of 228 blocks in 73 s before, and 37,411 small calls failed. In three runs it now stored all in 18, 37 and 23 s, and 18, 215 and 35 small calls failed. The 37 s pass only as the case leaves out each caller's own wait for a processor.
Two more runs could not be set up, as other programs kept the cores busy. Each of the other three tests fails with its rule taken out.

**Cost.** On busy processors, a block's put that follows a failed one may end `Unavailable` without being tried. Bursts from guests, and from callers that never repeat, were not measured.

**Open,** as one of those runs still kept a key unwritable for over 30 s.
In three runs beside other tests the cores were over 85% busy even before the burst, which the case now counts as its fault. The keepers' checks of their fragments, in 240 ranks on two cores, took about a quarter of a core, by the figures of [bug 3060](3060-scrub-never-rests.md). The case has not been run since that was fixed.

**Since then,** [uploads and the node's line](../uploads.md) have replaced that fix. The case passed six runs of six, two of them on the final code.
